"""Writes that a promise requires the log to refuse."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster_processes import run_command
from fault_cluster import make_put
from known_issues import check_promise, mark_known_issue

MEMORY_LIMIT_MIB = 150


def test_write_just_after_the_loss_of_the_majority_is_refused(make_cluster):
    cluster = make_cluster(3, uses_proxy=False)
    cluster.start_and_wait(range(3))
    leader = cluster.find_leader(0)
    cluster.put_link(leader, 1)
    for node in cluster.members - {leader}:
        cluster.pause_node(node)
    status, body = cluster.send_updates(leader, make_put(2, 2, 3, 1))
    assert status == 503, body
    for node in cluster.members - {leader}:
        cluster.resume_node(node)
    cluster.put_link(leader, 3)
    assert cluster.fetch_json(leader, "/v1/links/2")["link"] is None


@mark_known_issue("the silent members may have stored the entry", is_strict=False)
def test_write_in_progress_at_the_loss_of_the_majority_is_refused(make_cluster, tmp_path):
    cluster = make_cluster(3, uses_proxy=False)
    flag_file = tmp_path / "hang"
    for node in cluster.members:
        cluster.set_library_faults(node, HANG_WRITE_FLAG_FILE=flag_file)
    cluster.start_and_wait(cluster.members)
    leader = cluster.find_leader(0)
    flag_file.touch()
    with ThreadPoolExecutor() as executor:
        response = executor.submit(cluster.send_updates, leader, make_put(1, 1, 2, 1))
        time.sleep(1)
        for node in cluster.members - {leader}:
            cluster.pause_node(node)
    status, body = response.result()
    assert status != 200, body
    check_promise(status == 503, f"status={status} body={body}")


@mark_known_issue("the epoch of one request needs more than the margin", is_strict=False)
def test_ordinary_import_stays_within_a_small_memory_limit(make_cluster, tmp_path):
    generation = run_command("generate", "random", "--sites", 150_000, "--output-dir", tmp_path)
    assert generation.returncode == 0, generation.stderr
    cluster = make_cluster(1, ["--memory-limit", f"{MEMORY_LIMIT_MIB}MiB"], uses_proxy=False)
    cluster.start_and_wait([0])
    cluster.run_command("import", tmp_path / "graph.csv", "--no-bulk", "--timeout", 2)
    status = Path(f"/proc/{cluster.processes[0].pid}/status").read_text()
    peak_mib = int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1024
    check_promise(peak_mib <= MEMORY_LIMIT_MIB, f"peak_mib={peak_mib}")

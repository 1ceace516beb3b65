"""Writes that the log admits although a promise says that it refuses them."""

import re
from pathlib import Path

import pytest
from cluster_processes import run_command
from fault_cluster import make_put

MEMORY_LIMIT_MIB = 150


class BrokenPromiseError(Exception):
    """Unlike an AssertionError, it is no failure of a test's setup."""


# Not strict: a leader that has noticed the pause refuses the write.
@pytest.mark.xfail(raises=BrokenPromiseError, strict=False, reason="504 instead of a refusal")
def test_write_just_after_the_loss_of_the_majority_is_refused(make_cluster):
    cluster = make_cluster(3, uses_proxy=False)
    cluster.start_and_wait(range(3))
    leader = cluster.find_leader(0)
    cluster.put_link(leader, 1)
    for node in cluster.members - {leader}:
        cluster.pause_node(node)
    status, body = cluster.send_updates(leader, make_put(2, 2, 3, 1))
    assert status != 200
    if status != 503:
        raise BrokenPromiseError(f"status={status} body={body}")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False, reason="the backlog is not charged")
def test_ordinary_import_stays_within_a_small_memory_limit(make_cluster, tmp_path):
    generation = run_command("generate", "random", "--sites", 150_000, "--output-dir", tmp_path)
    assert generation.returncode == 0, generation.stderr
    cluster = make_cluster(1, ["--memory-limit", f"{MEMORY_LIMIT_MIB}MiB"], uses_proxy=False)
    cluster.start_and_wait([0])
    cluster.run_command("import", tmp_path / "graph.csv", "--no-bulk", "--timeout", 2)
    status = Path(f"/proc/{cluster.processes[0].pid}/status").read_text()
    peak_mib = int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1024
    if peak_mib > MEMORY_LIMIT_MIB:
        raise BrokenPromiseError(f"peak_mib={peak_mib}")

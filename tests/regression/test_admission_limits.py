"""Writes that a promise requires the log to refuse."""

import http.client
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import pytest
from cluster_processes import run_command
from fault_cluster import make_put, wait_for_result
from known_issues import check_promise, mark_known_issue

MEMORY_LIMIT_MIB = 150
SMALL_FOREST_NODE_FLAGS = {
    0: ["--role", "log+forest+shard", "--memory-limit", "4GiB"],
    1: ["--role", "forest", "--memory-limit", "60MiB"],
}


def read_peak_mib(cluster, node=0):
    status = Path(f"/proc/{cluster.processes[node].pid}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1024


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


def test_ordinary_import_stays_within_a_small_memory_limit(make_cluster, tmp_path):
    generation = run_command("generate", "random", "--sites", 150_000, "--output-dir", tmp_path)
    assert generation.returncode == 0, generation.stderr
    cluster = make_cluster(1, ["--memory-limit", f"{MEMORY_LIMIT_MIB}MiB"], uses_proxy=False)
    cluster.start_and_wait([0])
    # Without --batch-rows, the command halves its batches until the node refuses every put.
    flags = ["--no-bulk", "--batch-rows", 100_000, "--timeout", 2]
    result = cluster.run_command("import", tmp_path / "graph.csv", *flags)
    assert "memory" in result.stderr, result.stderr
    assert cluster.fetch_json(0)["version"] >= 100_000
    cluster.put_link(0, 1)
    assert read_peak_mib(cluster) <= MEMORY_LIMIT_MIB


def format_puts(put_count):
    """Returns a CSV body of parallel links, whose random costs do not compress."""
    generator = random.Random(1)
    rows = (f"{link_id},1,2,{generator.getrandbits(20)}\n" for link_id in range(put_count))
    return "link_id,site_a,site_b,cost\n" + "".join(rows)


def test_sequential_writer_waits_for_the_memory_reports(make_cluster):
    cluster = make_cluster(1, ["--memory-limit", f"{MEMORY_LIMIT_MIB}MiB"], uses_proxy=False)
    cluster.start_and_wait([0])
    body = format_puts(50_000)
    for index in range(10):
        status, reply = cluster.send_request(0, "/v1/updates", body)
        check_promise(status != 429, f"reply={reply}")
        assert (status, reply.get("version")) == (200, 50_000 * (index + 1)), reply


def fill_cluster_and_reprice(cluster, tmp_path, link_count, site_id_bits, refusal_pattern):
    generator = random.Random(1)

    def write_csv(name, header, row_count, format_row):
        rows = (format_row(index, generator.getrandbits) for index in range(row_count))
        (tmp_path / name).write_text(header + "\n" + "\n".join(rows) + "\n")
        return tmp_path / name

    graph_file = write_csv(
        "graph.csv",
        "link_id,site_a,site_b,cost",
        link_count,
        lambda index, draw: f"{index},{draw(site_id_bits)},{draw(site_id_bits)},{draw(20)}",
    )

    def is_import_refused():
        """The timeout can expire while earlier requests wait. A rerun then resumes."""
        errors = cluster.run_command("import", graph_file, "--timeout", 5).stderr
        if "other requests hold the free memory" in errors:
            return None
        assert re.search(f"{refusal_pattern}|await their epoch", errors), errors
        return re.search(refusal_pattern, errors)

    wait_for_result(is_import_refused, f"the import ends with {refusal_pattern!r}")
    updates_file = write_csv(
        "updates.csv",
        "op,link_id,site_a,site_b,cost",
        2_000_000,
        lambda _, draw: f"reprice,{draw(20)},,,{draw(20)}",
    )
    result = cluster.run_command("apply", updates_file)
    assert result.returncode == 0, result.stderr


def test_reprices_on_a_full_node_stay_within_its_memory_limit(make_cluster, tmp_path):
    limit_mib = 768
    cluster = make_cluster(1, ["--memory-limit", f"{limit_mib}MiB"], uses_proxy=False)
    cluster.start_and_wait([0])
    fill_cluster_and_reprice(
        cluster, tmp_path, link_count=3_000_000, site_id_bits=21, refusal_pattern="memory"
    )
    assert read_peak_mib(cluster) <= limit_mib


def test_reprices_on_a_full_shard_node_stay_within_its_memory_limit(make_cluster, tmp_path):
    limit_mib = 512
    cluster = make_cluster(2, uses_proxy=False)
    cluster.node_flags = {
        0: ["--role", "log+forest", "--memory-limit", "8GiB"],
        1: ["--role", "shard", "--memory-limit", f"{limit_mib}MiB"],
    }
    cluster.start_and_wait(cluster.members)
    # A bulk run that has used up the memory budget for pending puts is refused as a backlog.
    refusal_pattern = "of its memory|await their epoch"
    fill_cluster_and_reprice(
        cluster, tmp_path, link_count=5_500_000, site_id_bits=23, refusal_pattern=refusal_pattern
    )
    assert read_peak_mib(cluster, node=1) <= limit_mib


def test_reported_peak_memory_excludes_that_of_the_parent_process(make_cluster):
    parent_memory = b"x" * (200 << 20)
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    services = cluster.fetch_json(0, "/v1/status")["services"]
    peak_bytes = max(service["metrics"].get("peak_resident_bytes", 0) for service in services)
    assert 0 < peak_bytes < len(parent_memory)


def start_with_paused_small_forest_node(make_cluster):
    cluster = make_cluster(2, uses_proxy=False)
    cluster.node_flags = SMALL_FOREST_NODE_FLAGS
    cluster.start_and_wait(cluster.members)
    cluster.wait_until_settled()
    cluster.pause_node(1)
    wait_for_result(
        lambda: "unreachable" in str(cluster.fetch_json(0, "/v1/status")), "it is silent"
    )
    return cluster


@pytest.mark.parametrize("mode", ["--bulk", "--no-bulk"])
def test_small_forest_node_stays_within_its_limit_after_a_long_pause(make_cluster, tmp_path, mode):
    rows = (f"{each},{2 * each},{2 * each + 1},1\n" for each in range(400_000))
    (tmp_path / "graph.csv").write_text("link_id,site_a,site_b,cost\n" + "".join(rows))
    cluster = start_with_paused_small_forest_node(make_cluster)
    result = cluster.run_command("import", tmp_path / "graph.csv", "--batch-rows", 5000, mode)
    assert result.returncode == 0, result.stderr
    cluster.resume_node(1)

    log_path = cluster.directory / "node-1.log"
    wait_for_result(lambda: "do not fit into" in log_path.read_text(), "node 1 stops its replica")
    wait_for_result(
        lambda: "forest service of node 1" in str(cluster.fetch_json(0, "/v1/status")["problems"]),
        "the status names node 1",
    )
    assert read_peak_mib(cluster, 1) <= 60
    cluster.put_link(1, 400_000)
    assert cluster.fetch_json(1)["link_count"] >= 400_000

    cluster.kill_nodes([1])
    cluster.node_flags = {**cluster.node_flags, 1: ["--role", "forest", "--memory-limit", "4GiB"]}
    cluster.start_nodes([1])

    def has_caught_up():
        services = cluster.fetch_json(0, "/v1/status")["services"]
        return sum(each["metrics"].get("sites", 0) >= 800_000 for each in services) == 2

    wait_for_result(has_caught_up, "both forest replicas have all sites")


def test_silent_forest_node_with_less_memory_limits_the_puts(make_cluster):
    cluster = start_with_paused_small_forest_node(make_cluster)
    # At 1,000 bytes each, the puts of seven requests exceed the memory of node 1.
    for first_id in range(0, 70_000, 10_000):
        puts = [
            make_put(each, 2 * each, 2 * each + 1, 1) for each in range(first_id, first_id + 10_000)
        ]
        status, body = cluster.send_updates(0, *puts)
        if status != 200:
            break
    assert status == 429, body
    cluster.resume_node(1)
    cluster.put_link(0, 100_000)


def test_small_forest_node_that_reports_no_progress_limits_the_puts_only_briefly(make_cluster):
    cluster = make_cluster(2, ["--replacement-timeout", 3600])
    cluster.node_flags = SMALL_FOREST_NODE_FLAGS
    cluster.start_and_wait(cluster.members)
    cluster.wait_until_settled()
    # Node 1 receives the replies to its reports, but no updates.
    cluster.add_partition([0], [1], mode="drop_large", is_one_way=True)
    body = format_puts(10_000)
    for status in (429, 200):
        wait_for_result(
            lambda status=status: cluster.send_request(0, "/v1/updates", body)[0] == status,
            f"a put gets status {status}",
        )


def test_request_bodies_stay_within_a_small_memory_limit(make_cluster):
    cluster = make_cluster(1, ["--memory-limit", f"{MEMORY_LIMIT_MIB}MiB"], uses_proxy=False)
    cluster.start_and_wait([0])
    body = b" " * (30 << 20)
    with ExitStack() as stack:
        for _ in range(6):
            connection = http.client.HTTPConnection("127.0.0.1", cluster.get_http_port(0))
            stack.enter_context(closing(connection))
            # The node buffers the body while it waits for the last byte.
            with suppress(ConnectionError):  # It refuses those that do not fit.
                connection.request("POST", "/v1/updates", body, {"Content-Length": len(body) + 1})
        peak_mib = read_peak_mib(cluster)
    assert peak_mib <= MEMORY_LIMIT_MIB


def test_largest_reprice_requests_stay_within_a_small_memory_limit(make_cluster, tmp_path):
    limit_mib = 200
    cluster = make_cluster(1, ["--memory-limit", f"{limit_mib}MiB"], uses_proxy=False)
    cluster.start_and_wait([0])
    # The graph is a path, so all links are tree links. The import ends at the memory limit.
    rows = "".join(f"{index},{index},{index + 1},1\n" for index in range(1_500_000))
    (tmp_path / "graph.csv").write_text("link_id,site_a,site_b,cost\n" + rows)
    result = cluster.run_command("import", tmp_path / "graph.csv", "--timeout", 5)
    link_count = cluster.fetch_json(0)["link_count"]
    assert link_count > 0, result.stderr
    generator = random.Random(1)

    def send_reprices(update_count):
        updates = [
            {"op": "reprice", "link_id": link_id, "cost": str(generator.getrandbits(20))}
            for link_id in generator.choices(range(link_count), k=update_count)
        ]
        return cluster.send_updates(0, *updates)

    status, reply = send_reprices(100_000)
    assert (status, reply["error"]["code"]) == (503, "memory_full"), reply
    max_count = int(re.search(r"has the memory for (\d+) at once", reply["error"]["message"])[1])
    # The reserve for an epoch holds that many, whatever the free memory.
    assert max_count >= 34_000
    for _ in range(24):
        status, reply = send_reprices(34_000)
        assert status == 200, reply
    peak_mib = read_peak_mib(cluster)
    assert peak_mib <= limit_mib

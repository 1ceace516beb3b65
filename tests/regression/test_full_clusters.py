"""Node replacement, restore and error messages in a cluster whose memory or log disk is full."""

import random
import struct
import time
from pathlib import Path

import pytest
from fault_cluster import make_put, wait_for_result
from test_admission_limits import read_peak_mib

BINARY_HEADERS = {"Content-Type": "application/vnd.spantree.updates"}
ENCODED_COST = 1 + 22 * 9 * 10**16
BATCH_SIZE = 10_000


def start_cluster(make_cluster, shard_limits, spare_limits=()):
    """Node 0 has the log and the forest, and the other nodes have the slots."""
    limits = [*shard_limits, *spare_limits]
    flags = ["--slots", 4, "--replacement-timeout", 3]
    cluster = make_cluster(1 + len(shard_limits), flags, 1 + len(limits), uses_proxy=False)
    cluster.node_flags[0] = ["--role", "log+forest"]
    for node, limit in enumerate(limits, 1):
        cluster.node_flags[node] = ["--role", "shard", "--memory-limit", limit]
    cluster.start_and_wait(cluster.members)
    return cluster


def put_links(cluster, max_link_count, first_link_id=0):
    """Stops at the first memory_full error. Returns the number of acknowledged links."""
    generator = random.Random(1)
    for first_id in range(first_link_id, max_link_count, BATCH_SIZE):
        body = b"".join(
            struct.pack("<BQqQQ", 0, link_id, ENCODED_COST, link_id % 999, generator.getrandbits(9))
            for link_id in range(first_id, first_id + BATCH_SIZE)
        )

        def send_batch():
            status, reply = cluster.send_request(0, "/v1/updates", body, headers=BINARY_HEADERS)
            return (status == 200 or "memory_full" in str(reply)) and status

        if wait_for_result(send_batch, f"link {first_id} is accepted or refused") != 200:
            return first_id
    return max_link_count


@pytest.mark.parametrize("is_dead", [False, True])
def test_equal_node_replaces_a_full_shard_node(make_cluster, is_dead):
    cluster = start_cluster(make_cluster, ["200MiB"] * 3, spare_limits=["200MiB"])
    assert put_links(cluster, 3_000_000) < 3_000_000
    cluster.kill_nodes([3] if is_dead else [])
    cluster.start_and_wait([4])
    result = cluster.run_command("nodes", "remove", "--wait", cluster.get_address(3), nodes=[0])
    assert result.returncode == 0, result.stderr
    assert cluster.wait_until_settled([0, 1, 2, 4])[4]["slots"] == 4


def test_next_leader_completes_the_removal_of_a_full_leader(make_cluster):
    cluster = make_cluster(3, ["--slots", 12, "--memory-limit", "300MiB"], 4, uses_proxy=False)
    cluster.start_and_wait(range(3))
    assert put_links(cluster, 3_000_000) < 3_000_000
    cluster.start_and_wait([3])
    cluster.wait_until_settled(range(4))
    leader = cluster.find_leader(0)
    result = cluster.run_command("nodes", "remove", cluster.get_address(leader))
    assert result.returncode == 0, result.stderr
    table = cluster.wait_until_settled(set(range(4)) - {leader})
    assert [entry["slots"] for entry in table.values()] == [12] * 3


def test_proven_capacity_survives_a_restart_of_all_log_members(make_cluster):
    cluster = make_cluster(3, ["--slots", 12, "--memory-limit", "300MiB"], 4, uses_proxy=False)
    cluster.start_and_wait(range(3))
    put_links(cluster, 3_000_000)
    cluster.start_and_wait([3])
    cluster.wait_until_settled(range(4))
    cluster.kill_nodes(range(4))
    cluster.start_and_wait(range(4))
    cluster.wait_until_settled(range(4))
    result = cluster.run_command("nodes", "remove", cluster.get_address(0))
    assert result.returncode == 0, result.stderr


def test_node_above_its_memory_limit_proves_no_capacity(make_cluster):
    cluster = start_cluster(make_cluster, ["1GiB"] * 3, spare_limits=["100MiB"])
    assert put_links(cluster, 2_000_000) == 2_000_000
    for limit in ("100MiB", "1GiB"):
        cluster.kill_nodes([1])
        cluster.node_flags[1][-1] = limit
        cluster.start_and_wait([1])
        time.sleep(2)  # The leader records the loads once per report interval.
    cluster.start_and_wait([4])
    result = cluster.run_command("nodes", "remove", cluster.get_address(3), nodes=[0])
    assert result.returncode == 1
    assert "add a node first" in result.stderr


def test_restore_resumes_after_the_remedy_for_memory_full(make_cluster, tmp_path):
    link_count = 1_000_000
    source = start_cluster(make_cluster, ["1GiB"])
    assert put_links(source, link_count) == link_count
    expected_cost = source.fetch_json(0)["total_cost"]
    assert source.run_command("backup", tmp_path / "backup").returncode == 0
    source.kill_nodes([0, 1])

    target = start_cluster(make_cluster, ["100MiB"])
    result = target.run_command("restore", tmp_path / "backup", "--timeout", 10)
    assert result.returncode == 1
    assert "restart that node with more memory" in result.stderr
    target.kill_nodes([1])
    target.node_flags[1][-1] = "1GiB"
    target.start_and_wait([1])
    result = target.run_command("restore", tmp_path / "backup")
    assert result.returncode == 0, result.stderr
    assert target.fetch_json(0)["total_cost"] == expected_cost
    assert target.fetch_json(0, f"/v1/links/{link_count - 1}")["link"] is not None


def restore_disjoint_links_into_equal_node(make_cluster, directory: Path, link_count: int) -> None:
    path = directory / "graph.csv"
    rows = (f"{index},{2 * index},{2 * index + 1},1\n" for index in range(link_count))
    path.write_text("link_id,site_a,site_b,cost\n" + "".join(rows))
    flags = ["--memory-limit", "400MiB"]
    source = make_cluster(1, uses_proxy=False)
    source.start_and_wait([0])
    # With `flags`, the import would stop at a count that depends on the timing of the reports.
    assert source.run_command("import", path, "--bulk").returncode == 0
    source.kill_nodes([0])
    source.node_flags[0] = flags
    source.start_and_wait([0])
    assert source.run_command("backup", directory / "backup").returncode == 0
    source.kill_nodes([0])

    target = make_cluster(1, flags, uses_proxy=False)
    target.start_and_wait([0])
    result = target.run_command("restore", directory / "backup", "--timeout", 15)
    assert result.returncode == 0, result.stderr
    assert target.fetch_json(0)["link_count"] == link_count
    assert read_peak_mib(target) <= 400


def test_backup_of_a_full_node_fits_into_an_equal_node(make_cluster, tmp_path) -> None:
    restore_disjoint_links_into_equal_node(make_cluster, tmp_path, 530_000)


def test_backup_of_a_node_without_its_reserves_fits_into_an_equal_node(
    make_cluster, tmp_path
) -> None:
    restore_disjoint_links_into_equal_node(make_cluster, tmp_path, 800_000)


def test_errors_name_a_log_disk_that_cannot_store_a_vote(make_cluster):
    cluster = make_cluster(3, uses_proxy=False)
    cluster.start_and_wait(range(3))
    cluster.put_link(0, 1)
    cluster.kill_nodes(range(3))
    for node in range(3):
        cluster.set_library_faults(node, CAPACITY_BYTES=0)
    cluster.start_nodes(range(3))
    expected_text = "is full, so its log cannot store a vote"
    wait_for_result(
        lambda: expected_text in str(cluster.send_updates(0, make_put(2, 1, 2, 1))),
        "the error of a write names the full disk",
    )
    wait_for_result(
        lambda: expected_text in str(cluster.send_request(0, "/healthz")),
        "/healthz names the full disk",
    )

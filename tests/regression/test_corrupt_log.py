"""A read of a corrupt log record only fails, and the log is then truncated past the record."""

import pytest
from fault_cluster import make_put, wait_for_result

LINK_COUNT = 150_000
LINKS_PER_WRITE = 10_000
# A member keeps one segment of records in memory. No scrub and no periodic checkpoint runs.
FLAGS = ["--segment-size", "1MiB", "--checkpoint-interval", 600]


def write_links(cluster, node):
    session = cluster.fetch_json(node, "/v1/sessions", {})["session"]
    for sequence, start in enumerate(range(0, LINK_COUNT, LINKS_PER_WRITE), 1):
        link_ids = range(start, start + LINKS_PER_WRITE)
        updates = [
            make_put(each, each, each * 7919 % 50_021, each**3 % 10**9) for each in link_ids
        ]
        body = {"session": session, "sequence": sequence, "updates": updates}
        cluster.fetch_json(node, "/v1/updates", body)


def corrupt_old_record(cluster, node):
    segments = cluster.get_data_directory(node).glob("log/segment-*")
    with open(min(path for path in segments if path.stat().st_size > 1 << 20), "r+b") as file:
        file.seek(50_000)
        value = file.read(1)[0]
        file.seek(50_000)
        file.write(bytes([value ^ 1]))


def count_links(cluster, node):
    return cluster.fetch_json(node, "/v1/links")["csv"].count("\n") - 1


def wait_for_truncation(cluster, node):
    text = "the log is truncated past its corrupt records"
    wait_for_result(lambda: text in cluster.read_log(node), text)


@pytest.fixture
def damaged_cluster(make_cluster):
    cluster = make_cluster(1, FLAGS, max_node_count=3, uses_proxy=False)
    cluster.start_and_wait([0])
    write_links(cluster, 0)
    corrupt_old_record(cluster, 0)
    return cluster


def test_backup_of_the_only_member_has_all_links(damaged_cluster, make_cluster, tmp_path):
    backup = damaged_cluster.run_command("backup", tmp_path / "backup")
    assert backup.returncode == 0, backup.stderr
    wait_for_truncation(damaged_cluster, 0)
    damaged_cluster.kill_nodes([0])
    damaged_cluster.start_and_wait([0])
    assert count_links(damaged_cluster, 0) == LINK_COUNT

    restored = make_cluster(1, uses_proxy=False)
    restored.start_and_wait([0])
    assert restored.run_command("restore", tmp_path / "backup").returncode == 0
    assert count_links(restored, 0) == LINK_COUNT


def test_nodes_join_the_only_member(damaged_cluster):
    damaged_cluster.start_and_wait([1, 2])
    wait_for_truncation(damaged_cluster, 0)
    damaged_cluster.wait_until_settled(range(3))
    damaged_cluster.kill_nodes([0])
    assert count_links(damaged_cluster, 1) == LINK_COUNT


def test_follower_stays_in_the_majority(make_cluster):
    cluster = make_cluster(5, FLAGS, uses_proxy=False)
    roles = ["log"] * 3 + ["forest", "shard"]
    cluster.node_flags = {node: ["--role", role] for node, role in enumerate(roles)}
    cluster.start_and_wait(range(5))
    cluster.kill_nodes([min({0, 1, 2} - {cluster.find_leader(3)})])
    write_links(cluster, 3)
    (follower,) = {0, 1, 2} & set(cluster.processes) - {cluster.find_leader(3)}
    corrupt_old_record(cluster, follower)

    def restart_readers():
        cluster.kill_nodes([3, 4])
        cluster.start_and_wait([3, 4])
        return "is corrupt" in cluster.read_log(follower)

    wait_for_result(restart_readers, "a reader has asked the follower")
    cluster.put_link(3, LINK_COUNT)
    assert count_links(cluster, 3) == LINK_COUNT + 1

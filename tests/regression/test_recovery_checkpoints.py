"""A recovery keeps the checkpoints that it needs, and reuses no version of an earlier one."""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_processes import PREVIOUS_RELEASE_BINARY, run_command
from fault_cluster import make_put, wait_for_result
from known_issues import check_promise, mark_known_issue
from previous_release import needs_previous_release
from test_backup_commands import run_proxy, start_with_link

LINK_COUNT = 50
FLAGS = ["--checkpoint-interval", 0.5]
# Above the number that the clock gives until 2033.
FUTURE_BASE_VERSION = 10**15


def write_links_and_wait_for_truncation(cluster):
    updates = [make_put(index, index, index + 1, 2) for index in range(LINK_COUNT)]
    version = cluster.fetch_json(0, "/v1/updates", {"updates": updates})["version"]
    wait_for_result(
        lambda: cluster.fetch_json(0, "/v1/status")["truncated_version"] == version,
        f"the log is truncated at version {version}",
    )
    return version


def read_segments(log_directory):
    """A truncation can delete a segment after it is listed."""
    try:
        return b"".join(path.read_bytes() for path in log_directory.glob("segment-*"))
    except FileNotFoundError:
        return b""


def check_links_and_write(cluster, node):
    assert cluster.fetch_json(node)["total_cost"] == str(2 * LINK_COUNT)
    assert cluster.list_link_ids(node, range(LINK_COUNT)) == list(range(LINK_COUNT))
    cluster.put_link(node, LINK_COUNT, cost=1)
    assert cluster.fetch_json(node)["total_cost"] == str(2 * LINK_COUNT + 1)


@pytest.mark.parametrize("node_count", [1, 3])
def test_recovery_continues_checkpoints_of_unreadable_logs(make_cluster, node_count):
    nodes = list(range(node_count))
    cluster = make_cluster(node_count, FLAGS, uses_proxy=False)
    cluster.start_and_wait(nodes)
    version = write_links_and_wait_for_truncation(cluster)
    paths = [cluster.get_data_directory(node) / "log/snapshot" for node in nodes]
    wait_for_result(lambda: all(path.exists() for path in paths), "each log has a snapshot")
    cluster.kill_nodes(nodes, signal.SIGTERM)
    for path in paths:
        path.write_bytes(b"damaged")

    report = cluster.recover_nodes(nodes)
    check_links_and_write(cluster, 0)
    assert f"the links of version {version} are kept" in report
    assert "SITE NAMES AND OFFSETS ARE LOST" in report
    assert all(path.with_suffix(".diverged").read_bytes() == b"damaged" for path in paths)
    assert cluster.send_request(0, f"/v1/tree?min_version={version + 1}")[0] == 410

    cluster.kill_nodes(nodes)
    cluster.start_and_wait(nodes)
    assert cluster.fetch_json(nodes[-1])["total_cost"] == str(2 * LINK_COUNT + 1)


def test_recovery_continues_checkpoints_after_the_end_of_a_lagging_log(make_cluster):
    shard_node = 3
    cluster = make_cluster(4, FLAGS, uses_proxy=False)
    for node in range(4):
        cluster.node_flags[node] = ["--role", "forest+shard" if node == shard_node else "log"]
    cluster.start_and_wait(range(4))
    cluster.wait_until_settled()
    lagging_node = max({1, 2} - {cluster.find_leader(0)})
    cluster.kill_nodes([lagging_node])
    version = write_links_and_wait_for_truncation(cluster)
    cluster.kill_nodes(range(4))

    report = cluster.recover_nodes([lagging_node, shard_node])
    check_links_and_write(cluster, lagging_node)
    assert f"the links of version {version} are kept" in report


def recover_log_without_delta(make_cluster, is_previous_release, restarts_leader=False):
    """Returns the exported links. Release 0.2.0 can run the nodes, but never the recovery."""
    shard_node = 3
    cluster = make_cluster(4, FLAGS, uses_proxy=False)
    if is_previous_release:
        cluster.binary = str(PREVIOUS_RELEASE_BINARY)
    for node in range(4):
        cluster.node_flags[node] = ["--role", "forest+shard" if node == shard_node else "log"]
    cluster.start_and_wait(range(4))
    cluster.wait_until_settled()
    write_links_and_wait_for_truncation(cluster)
    leader = cluster.find_leader(0)
    member = max({1, 2} - {leader})
    log_directory = cluster.get_data_directory(member) / "log"
    session = cluster.fetch_json(0, "/v1/sessions", {})["session"]
    cluster.pause_node(shard_node)
    target = f"/v1/updates?names=true&session={session}&sequence=1"
    body = {"updates": [make_put(LINK_COUNT, "Bonn", "Kiel", 3)]}
    with ThreadPoolExecutor() as executor:
        write = executor.submit(cluster.send_request, 0, target, body)
        wait_for_result(
            lambda: b"Kiel" in read_segments(log_directory), f"node {member} has the write"
        )
        cluster.kill_nodes([member])
        if restarts_leader:
            cluster.kill_processes([leader])
            cluster.start_nodes([leader])
        cluster.resume_node(shard_node)
        write.result()

    def retry_write():
        status, reply = cluster.send_request(0, target, body)
        return status == 200 and reply["version"]

    version = wait_for_result(retry_write, "the write is acknowledged")
    wait_for_result(
        lambda: cluster.fetch_json(0, "/v1/status")["truncated_version"] == version,
        f"the log is truncated at version {version}",
    )
    cluster.kill_nodes(range(4))

    cluster.recover_nodes([member, shard_node])
    tree = cluster.fetch_json(shard_node, f"/v1/tree?min_version={version}")
    assert tree["total_cost"] == str(2 * LINK_COUNT + 3)
    result = cluster.run_command("export", "--graph", nodes=[shard_node])
    assert result.returncode == 0, result.stderr
    return result.stdout


@pytest.mark.parametrize(
    "is_previous_release", [False, pytest.param(True, marks=needs_previous_release)]
)
def test_recovery_keeps_a_write_whose_delta_the_log_lacks(make_cluster, is_previous_release):
    assert "Bonn" in recover_log_without_delta(make_cluster, is_previous_release)


# It passes if a later entry has recorded the write's commit before the member stops.
@mark_known_issue("no file records which entries an election has kept", is_strict=False)
@needs_previous_release
def test_recovery_keeps_site_names_that_a_later_leader_has_committed(make_cluster):
    links = recover_log_without_delta(make_cluster, is_previous_release=True, restarts_leader=True)
    check_promise("Bonn" in links, "the site name is lost, although the surviving log has it")


def test_site_names_return_with_the_next_write_that_uses_them(make_cluster):
    cluster = make_cluster(1, FLAGS, uses_proxy=False)
    cluster.start_and_wait([0])
    body = {"updates": [make_put(LINK_COUNT, "Bonn", "Kiel", 3)]}
    cluster.fetch_json(0, "/v1/updates?names=true", body)
    write_links_and_wait_for_truncation(cluster)
    path = cluster.get_data_directory(0) / "log/snapshot"
    wait_for_result(path.exists, "the log has a snapshot")
    cluster.kill_nodes([0], signal.SIGTERM)
    path.write_bytes(b"damaged")
    cluster.recover_nodes([0])

    def export_links():
        result = cluster.run_command("export", "--graph")
        assert result.returncode == 0, result.stderr
        return result.stdout

    assert f"\n{LINK_COUNT}," in export_links() and "Bonn" not in export_links()
    cluster.fetch_json(
        0, "/v1/updates?names=true", {"updates": [make_put(LINK_COUNT + 1, "Bonn", "Ulm", 3)]}
    )
    assert export_links().count("Bonn") == 2


def test_recovery_cancels_a_drain_that_too_few_nodes_can_finish(make_cluster, tmp_path):
    shard_nodes = range(1, 5)
    cluster = make_cluster(5, [*FLAGS, "--slots", 1], uses_proxy=False)
    cluster.node_flags[0] = ["--role", "log+forest"]
    for node in shard_nodes:
        cluster.node_flags[node] = ["--role", "shard"]
        cluster.set_library_faults(node, KILL_AT_CHECKPOINT_FLAG_FILE=tmp_path / f"kill-{node}")
    cluster.start_and_wait(range(5))
    write_links_and_wait_for_truncation(cluster)
    table = cluster.wait_until_settled()
    holders = [node for node in shard_nodes if table[node]["slots"]]
    (target,) = set(shard_nodes) - set(holders)
    # The drain cannot end, since its target exits before it has the slot.
    (tmp_path / f"kill-{target}").touch()
    result = cluster.run_command("nodes", "drain", cluster.get_address(holders[0]), nodes=[0])
    assert result.returncode == 0, result.stderr
    cluster.kill_nodes(range(5))

    survivors = [0, *holders[:2]]
    report = cluster.recover_nodes(survivors)
    cluster.wait_until_settled(survivors)
    assert "its drain or removal is cancelled" in report
    check_links_and_write(cluster, 0)


def test_versions_ahead_of_the_clock_are_not_reused(make_cluster, tmp_path):
    source, cluster, restored = (make_cluster(1, uses_proxy=False) for _ in range(3))
    for each in (source, cluster, restored):
        each.start_and_wait([0])
    source.put_link(0, 1)
    for each, *arguments in (
        (source, "backup", tmp_path / "first"),
        (cluster, "restore", tmp_path / "first", "--base-version", FUTURE_BASE_VERSION),
        (cluster, "backup", tmp_path / "second"),
    ):
        result = each.run_command(*arguments)
        assert result.returncode == 0, result.stderr
    cluster.kill_nodes([0])
    shutil.copytree(cluster.get_data_directory(0), tmp_path / "copy")

    lost_versions = []
    for link_id in (2, 3):
        cluster.kill_nodes([0])
        cluster.replace_disk(0, tmp_path / "copy")
        cluster.recover_nodes([0])
        lost_versions.append(cluster.put_link(0, link_id))
    assert lost_versions[0] < lost_versions[1]
    assert cluster.send_request(0, f"/v1/tree?min_version={lost_versions[0]}")[0] == 410

    assert restored.run_command("restore", tmp_path / "second").returncode == 0
    assert restored.send_request(0, f"/v1/tree?min_version={lost_versions[1]}")[0] == 410


def test_restore_ends_only_when_the_cluster_is_available(make_cluster, tmp_path):
    assert start_with_link(make_cluster, 5).run_command("backup", tmp_path / "b").returncode == 0
    target = make_cluster(1, uses_proxy=False)
    target.start_and_wait([0])
    delayed_replies = []

    def delay_availability(reply):
        if b'"available":true' not in reply or len(delayed_replies) == 3:
            return reply
        delayed_replies.append(reply)
        return reply.replace(b'"available":true', b'"available":false')

    with run_proxy(lambda _: target.get_http_port(0), delay_availability) as endpoint:
        result = run_command("restore", tmp_path / "b", "--endpoints", endpoint)
    assert result.returncode == 0, result.stderr
    assert len(delayed_replies) == 3

"""Clusters whose data directories have all been copied, and whose log has then been forced."""

import shutil
import signal

import pytest
from fault_cluster import FaultCluster, poll_until, wait_for_result
from known_issues import check_promise, mark_known_issue


def start_cluster_with_one_link(make_cluster, node_count: int = 3) -> FaultCluster:
    cluster = make_cluster(node_count, uses_proxy=False)
    cluster.start_and_wait(cluster.members)
    cluster.put_link(0, 1)
    return cluster


def replace_directories_by_copies(cluster: FaultCluster) -> None:
    cluster.kill_nodes(cluster.members, signal.SIGTERM)
    for node in cluster.members:
        copy_directory = cluster.copy_disk(node, "copy")
        cluster.replace_disk(node, copy_directory)
        shutil.rmtree(copy_directory)


def start_with_forced_recovery(cluster: FaultCluster, forced_node: int = 0) -> None:
    cluster.start_nodes(cluster.members - {forced_node})
    cluster.start_nodes([forced_node], ["--force-log-recovery"])


def is_read_answered(cluster: FaultCluster, timeout_s: float) -> bool:
    return bool(poll_until(lambda: cluster.send_request(0, "/v1/tree")[0] == 200, timeout_s))


def wait_until_error_names_the_flag(cluster: FaultCluster, node: int = 0) -> None:
    wait_for_result(
        lambda: "--force-log-recovery" in str(cluster.send_request(node, "/v1/tree")),
        f"the error of node {node} names --force-log-recovery",
    )


def test_copies_that_ran_before_a_forced_recovery_do_not_restart_the_log(make_cluster) -> None:
    cluster = start_cluster_with_one_link(make_cluster)
    replace_directories_by_copies(cluster)
    cluster.start_nodes(cluster.members)
    wait_until_error_names_the_flag(cluster)
    cluster.kill_nodes(cluster.members, signal.SIGTERM)
    for node in (1, 2):
        directory = cluster.get_data_directory(node)
        shutil.copytree(directory.rename(cluster.directory / f"started-{node}"), directory)
    start_with_forced_recovery(cluster)
    cluster.put_link(0, 2)
    later_copy = cluster.copy_disk(0, "later-copy")
    cluster.put_link(0, 3)
    cluster.kill_nodes(cluster.members)

    cluster.replace_disk(0, later_copy)
    for node in (1, 2):
        cluster.replace_disk(node)
        (cluster.directory / f"started-{node}").rename(cluster.get_data_directory(node))
    cluster.start_nodes(cluster.members)
    assert not is_read_answered(cluster, timeout_s=6), "the log has restarted without link 3"
    wait_until_error_names_the_flag(cluster)


@mark_known_issue("a leader confirms the copies only after its first commit", is_strict=False)
@pytest.mark.parametrize("node_count, keeps_flag", [(1, False), (3, False), (3, True), (5, False)])
def test_forced_recovery_of_a_moved_cluster_survives_a_crash(
    make_cluster, node_count: int, keeps_flag: bool
) -> None:
    cluster = start_cluster_with_one_link(make_cluster, node_count)
    table = cluster.wait_until_settled()
    forced_node = min(node for node, entry in table.items() if entry["log_member"])
    cluster.kill_nodes(cluster.members)
    replace_directories_by_copies(cluster)
    start_with_forced_recovery(cluster, forced_node)
    version = cluster.put_link(forced_node, 2)
    cluster.kill_nodes(cluster.members)

    cluster.start_nodes([forced_node], ["--force-log-recovery"] if keeps_flag else [])
    cluster.start_nodes(cluster.members)
    has_restarted = is_read_answered(cluster, timeout_s=6)
    if not has_restarted:
        wait_until_error_names_the_flag(cluster)
        if keeps_flag:  # Only a start without the used flag makes it effective again.
            cluster.kill_nodes([forced_node], signal.SIGTERM)
            cluster.start_nodes([forced_node])
            wait_until_error_names_the_flag(cluster, forced_node)
        cluster.kill_nodes([forced_node], signal.SIGTERM)
        start_with_forced_recovery(cluster, forced_node)
    assert cluster.fetch_json(0, f"/v1/tree?min_version={version}")["link_count"] == 2
    next_version = cluster.put_link(0, 3)
    assert next_version > version
    check_promise(has_restarted, "the log has needed a second forced recovery")
    assert next_version < version + 1_000_000, "a second recovery has skipped versions"

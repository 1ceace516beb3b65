"""Clusters whose data directories have all been copied, and then recovered."""

import shutil
import signal

import pytest
from fault_cluster import FaultCluster, poll_until, wait_for_result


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


def is_read_answered(cluster: FaultCluster, timeout_s: float) -> bool:
    return bool(poll_until(lambda: cluster.send_request(0, "/v1/tree")[0] == 200, timeout_s))


def wait_until_error_names_the_command(cluster: FaultCluster, node: int = 0) -> None:
    wait_for_result(
        lambda: "spantree recover" in str(cluster.send_request(node, "/v1/tree")),
        f"the error of node {node} names spantree recover",
    )


def test_copies_that_ran_before_a_forced_recovery_do_not_restart_the_log(make_cluster) -> None:
    cluster = start_cluster_with_one_link(make_cluster)
    replace_directories_by_copies(cluster)
    cluster.start_nodes(cluster.members)
    wait_until_error_names_the_command(cluster)
    cluster.kill_nodes(cluster.members, signal.SIGTERM)
    for node in (1, 2):
        directory = cluster.get_data_directory(node)
        shutil.copytree(directory.rename(cluster.directory / f"started-{node}"), directory)
    cluster.recover_nodes(cluster.members)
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
    for node in (1, 2):
        cluster.wait_for_recovery_refusal(node)


@pytest.mark.parametrize(
    "node_count, repeats_apply", [(1, False), (3, False), (3, True), (5, False)]
)
def test_forced_recovery_of_a_moved_cluster_survives_a_crash(
    make_cluster, node_count: int, repeats_apply: bool
) -> None:
    cluster = start_cluster_with_one_link(make_cluster, node_count)
    cluster.wait_until_settled()
    cluster.kill_nodes(cluster.members)
    replace_directories_by_copies(cluster)
    cluster.recover_nodes(cluster.members, waits=False)
    version = cluster.put_link(0, 2)
    cluster.kill_nodes(cluster.members)

    for node in cluster.members if repeats_apply else ():
        assert cluster.apply_plan(node).returncode == 0
    cluster.start_nodes(cluster.members)
    assert is_read_answered(cluster, timeout_s=6), "the log needs a second recovery"
    assert cluster.fetch_json(0, f"/v1/tree?min_version={version}")["link_count"] == 2
    assert version < cluster.put_link(0, 3) < version + 1_000_000


def test_cluster_moves_to_other_addresses(make_cluster) -> None:
    original, moved = start_cluster_with_one_link(make_cluster), make_cluster(3, uses_proxy=False)
    version = original.put_link(0, 2)
    original.kill_nodes(original.members)
    flags = []
    for node in original.members:
        moved.replace_disk(node, original.get_data_directory(node))
        flags += ["--new-address", f"{original.get_address(node)}={moved.get_address(node)}"]
    moved.is_founded = True
    assert "show no loss" in moved.recover_nodes(moved.members, *flags)
    assert moved.fetch_json(2, f"/v1/tree?min_version={version}")["link_count"] == 2
    moved.wait_until_settled()
    moved.rejoin_node(1)
    moved.kill_nodes([0])
    moved.put_link(1, 3)
    assert moved.fetch_json(2)["link_count"] == 3

"""The log continues after restarts although some of its members stay down."""

import signal

import pytest
from fault_cluster import wait_for_result

RESUMPTION_MESSAGE = "the log matches its resume token"
DEPOSIT_MESSAGE = "keeps its resume token"


def start_cluster(make_cluster, node_count, flags=(), zone_count=None):
    """The cluster has link 1."""
    cluster = make_cluster(node_count, flags, uses_proxy=False)
    if zone_count:
        cluster.node_flags = {node: ["--zone", node % zone_count] for node in cluster.members}
    cluster.start_and_wait(cluster.members)
    cluster.wait_until_settled()
    cluster.put_link(0, 1)
    return cluster


def assert_accepts_writes(cluster, node, link_id=2):
    cluster.put_link(node, link_id)
    assert cluster.list_link_ids(node, range(1, link_id + 1)) == list(range(1, link_id + 1))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_writes_continue_if_a_member_restarts_while_another_is_down(make_cluster, signal_number):
    cluster = start_cluster(make_cluster, 3)
    cluster.kill_nodes([0])
    assert_accepts_writes(cluster, 2)
    cluster.kill_processes([1], signal_number)
    cluster.start_nodes([1])
    assert_accepts_writes(cluster, 2, link_id=3)
    assert RESUMPTION_MESSAGE in cluster.read_log(1)


@pytest.mark.parametrize("reboots_leader", [False, True])
def test_writes_continue_if_a_member_reboots_while_another_is_down(make_cluster, reboots_leader):
    cluster = start_cluster(make_cluster, 3)
    cluster.kill_nodes([0])
    assert_accepts_writes(cluster, 2)
    leader = cluster.find_leader(2)
    [node] = {leader} if reboots_leader else {1, 2} - {leader}
    cluster.kill_nodes([node], signal.SIGTERM)
    assert DEPOSIT_MESSAGE in cluster.read_log(node)
    cluster.start_nodes([node])
    assert_accepts_writes(cluster, 2, link_id=3)


def test_writes_continue_if_a_member_reboots_while_a_zone_is_down(make_cluster):
    cluster = start_cluster(make_cluster, 9, zone_count=3)
    members = cluster.get_log_members()
    zones = [set(range(zone, 9, 3)) for zone in range(3)]
    lost_zone = max(zones, key=lambda zone: len(zone & members))
    assert len(members - lost_zone) == len(members) // 2 + 1
    cluster.kill_nodes(lost_zone)
    gateway, node, *_ = members - lost_zone
    assert_accepts_writes(cluster, gateway)
    cluster.kill_nodes([node], signal.SIGTERM)
    cluster.start_nodes([node])
    assert_accepts_writes(cluster, gateway, link_id=3)
    assert RESUMPTION_MESSAGE in cluster.read_log(node)


@pytest.mark.parametrize("node_count, zone_count", [(5, None), (9, 3)])
def test_cluster_restarts_after_a_power_loss_with_one_member_absent(
    make_cluster, node_count, zone_count
):
    cluster = start_cluster(make_cluster, node_count, zone_count=zone_count)
    running_nodes = cluster.members - {cluster.find_leader(0)}
    cluster.kill_nodes(cluster.members)
    cluster.start_nodes(running_nodes)
    assert_accepts_writes(cluster, min(running_nodes))
    assert not any(RESUMPTION_MESSAGE in cluster.read_log(node) for node in running_nodes)


def test_two_zones_restart_after_a_power_loss_once_the_third_is_replaced(make_cluster):
    cluster = start_cluster(make_cluster, 9, ["--replacement-timeout", 2], zone_count=3)
    running_nodes = cluster.members - {2, 5, 8}
    cluster.kill_nodes([2, 5, 8])
    wait_for_result(
        lambda: cluster.get_log_members() == running_nodes
        and cluster.fetch_json(0, "/v1/status")["healthy"],
        "the lost zone is replaced",
    )
    assert_accepts_writes(cluster, 0)
    cluster.kill_nodes(running_nodes)
    cluster.start_nodes(running_nodes)
    assert_accepts_writes(cluster, 0, link_id=3)
    assert not any(RESUMPTION_MESSAGE in cluster.read_log(node) for node in running_nodes)

"""The log continues after restarts although one of its members stays down."""

import signal

import pytest
from fault_cluster import make_put, wait_for_result


def wait_for_write(cluster, node):
    update = make_put(2, 2, 3, 1)
    wait_for_result(lambda: cluster.send_updates(node, update)[0] == 200, "a write is acknowledged")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_writes_continue_if_a_member_restarts_while_another_is_down(make_cluster, signal_number):
    cluster = make_cluster(3, uses_proxy=False)
    cluster.start_and_wait(cluster.members)
    cluster.wait_until_settled()
    cluster.kill_nodes([0])
    cluster.put_link(2, 1)
    cluster.kill_nodes([1], signal_number)
    cluster.start_nodes([1])
    wait_for_write(cluster, 2)
    assert cluster.fetch_json(2, "/v1/tree/links/1")["in_tree"]


def test_five_nodes_restart_after_a_power_loss_with_one_absent(make_cluster):
    cluster = make_cluster(5, uses_proxy=False)
    cluster.start_and_wait(cluster.members)
    cluster.wait_until_settled()
    cluster.put_link(2, 1)
    cluster.cut_power(cluster.members)
    cluster.start_nodes(cluster.members - {0})
    wait_for_write(cluster, 2)
    assert cluster.fetch_json(2, "/v1/tree/links/1")["in_tree"]

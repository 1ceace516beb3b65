"""A removed node counts toward the majority for a member change until its removal is stored."""

import itertools
import signal
import socket

import pytest
from fault_cluster import poll_until, wait_for_result


@pytest.mark.parametrize("is_killed", [False, True])
def test_only_a_node_that_misses_its_removal_delays_a_new_log_majority(make_cluster, is_killed):
    """If node 5 can start, it passes the first map's census with nodes 0, 4 and a disk image."""
    cluster = make_cluster(6, max_node_count=8, uses_proxy=False)
    cluster.node_flags = {node: ["--role", "gateway"] for node in (3, 4, 5)}
    cluster.start_and_wait(range(6))
    table = cluster.wait_until_settled()
    cluster.kill_nodes([0, 4])
    cluster.put_link(1, 1)
    assert not poll_until(cluster.list_exited_nodes, 2)  # The leader gets a report of node 5.
    if is_killed:
        cluster.kill_nodes([5])
    cluster.fetch_json(1, f"/v1/admin/nodes/remove?nodes={table[5]['id']}", {})
    if not is_killed:
        assert wait_for_result(cluster.list_exited_nodes, "node 5 exits") == {5: 3}

    cluster.start_nodes([6, 7])
    wait_for_result(lambda: {6, 7} <= set(cluster.list_nodes() or ()), "nodes 6 and 7 have joined")
    cluster.fetch_json(1, f"/v1/admin/nodes/drain?nodes={table[0]['id']},{table[2]['id']}", {})

    def has_new_majority():
        return cluster.get_log_members() == {1, 6, 7}

    if is_killed:
        assert not poll_until(has_new_majority, 8)
        cluster.start_nodes([4])
    wait_for_result(has_new_majority, "nodes 6 and 7 have replaced two log members")
    assert cluster.fetch_json(6)["link_count"] == 1


def test_cluster_grows_after_the_removal_of_the_dead_node_of_two(make_cluster):
    cluster = make_cluster(2, max_node_count=4, uses_proxy=False)
    cluster.node_flags = {1: ["--role", "gateway"]}
    cluster.start_and_wait(range(2))
    removed_id = cluster.wait_until_settled()[1]["id"]
    cluster.put_link(0, 1)
    cluster.kill_nodes([1])
    result = cluster.run_command("nodes", "remove", "--wait", removed_id, nodes=[0])
    assert result.returncode == 0, result.stderr

    cluster.start_and_wait([2, 3])
    wait_for_result(lambda: cluster.get_log_members() == {0, 2, 3}, "the log has three members")
    cluster.kill_nodes([0])
    cluster.put_link(2, 2)


def test_removal_of_half_of_the_nodes_while_down_names_the_remedy(make_cluster):
    cluster = make_cluster(4, uses_proxy=False)
    cluster.node_flags = {node: ["--role", "gateway"] for node in (1, 2, 3)}
    cluster.start_and_wait(range(4))
    table = cluster.wait_until_settled()
    removed_ids = sorted(table[node]["id"] for node in (1, 2))
    cluster.kill_nodes([1, 2])
    result = cluster.run_command("nodes", "remove", "--wait", *removed_ids, nodes=[0])
    assert result.returncode == 0, result.stderr
    assert f"start the removed nodes {removed_ids[0]}, {removed_ids[1]} " in result.stderr
    assert "spantree recover" in result.stderr

    cluster.start_nodes([1])
    assert wait_for_result(cluster.list_exited_nodes, "node 1 exits") == {1: 3}
    wait_for_result(
        lambda: "warning" not in cluster.fetch_json(0, "/v1/admin/nodes"),
        "node 1 has confirmed its removal",
    )


def test_node_that_crashed_after_storing_its_removal_confirms_it_at_its_next_start(make_cluster):
    cluster = make_cluster(4, uses_proxy=False)
    cluster.node_flags = {node: ["--role", "gateway"] for node in (1, 2, 3)}
    cluster.start_and_wait(range(4))
    table = cluster.wait_until_settled()
    cluster.kill_nodes([1, 2])
    result = cluster.run_command("nodes", "remove", "--wait", table[1]["id"], table[2]["id"])
    assert "start the removed nodes" in result.stderr

    # One of these crashes directly follows the rename that stores the removal.
    for rename_count in itertools.count(1):
        cluster.set_library_faults(1, KILL_AFTER_RENAME_COUNT=rename_count)
        cluster.start_nodes([1])
        exit_status = wait_for_result(cluster.list_exited_nodes, "node 1 exits")[1]
        cluster.kill_nodes([1])
        if exit_status != -signal.SIGKILL:
            break

    def is_removal_confirmed():
        """Under load, one start can end before the leader has received its confirmation."""
        cluster.start_nodes([1])
        assert wait_for_result(cluster.list_exited_nodes, "node 1 exits") == {1: 3}
        cluster.kill_nodes([1])
        return "warning" not in cluster.fetch_json(0, "/v1/admin/nodes")

    assert poll_until(is_removal_confirmed, 30)

    # The exit status does not depend on the peer port.
    with socket.create_server(("127.0.0.1", cluster.get_peer_port(1))):
        assert is_removal_confirmed()


@pytest.mark.parametrize("is_confirmed_before_election", [True, False])
def test_growth_after_removal_and_election_does_not_wait_for_a_dead_gateway(
    make_cluster, is_confirmed_before_election
):
    """While the removed nodes count, no new node becomes established without the dead node 4."""
    removed_nodes = (5, 6, 7)
    paused_nodes = () if is_confirmed_before_election else removed_nodes
    cluster = make_cluster(8, max_node_count=11, uses_proxy=False)
    # Three log members, so that the removal itself causes no election by shrinking the log.
    cluster.node_flags = {node: ["--role", "gateway"] for node in (3, 4, *removed_nodes)}
    cluster.start_and_wait(range(8))
    cluster.wait_until_settled()
    cluster.kill_nodes([4])
    cluster.put_link(0, 1)
    leader = cluster.find_leader(0)
    for node in paused_nodes:
        cluster.pause_node(node)
    addresses = map(cluster.get_address, removed_nodes)
    result = cluster.run_command("nodes", "remove", "--wait", *addresses, nodes=[0])
    assert result.returncode == 0, result.stderr
    cluster.kill_nodes([leader])
    cluster.start_and_wait([leader])
    for node in paused_nodes:
        cluster.resume_node(node)
    expected_statuses = dict.fromkeys(removed_nodes, 3)
    wait_for_result(lambda: cluster.list_exited_nodes() == expected_statuses, "nodes 5 to 7 exit")

    cluster.seeds = [0, 1, 2]
    cluster.start_and_wait([8, 9, 10])
    running_nodes = {0, 1, 2, 3, 8, 9, 10}
    assert poll_until(lambda: len(cluster.get_log_members()) == 6, 120)
    cluster.put_link(0, 2)
    cluster.kill_nodes(running_nodes, signal.SIGTERM)
    cluster.start_and_wait(running_nodes)
    assert cluster.fetch_json(0)["link_count"] == 2

"""A delayed request to change a node does not undo a later one."""

import socket

import pytest
from fault_cluster import wait_for_result


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(4, ["--log-members", 3], uses_proxy=False)
    cluster.start_and_wait(range(4))
    return cluster


def get_follower_and_spare_id(cluster):
    table = cluster.wait_until_settled()
    follower = min(cluster.get_log_members() - {cluster.find_leader(0)})
    return follower, next(entry["id"] for entry in table.values() if not entry["log_member"])


def change_node(cluster, node, target):
    return cluster.fetch_json(node, f"/v1/admin/nodes/{target}", "")


def send_until_final(cluster, target):
    def try_request():
        status, body = cluster.send_request(0, f"/v1/admin/nodes/{target}", "")
        return 200 <= status < 500 and (status, body)

    return wait_for_result(try_request, f"{target} has a final response")


def get_state(cluster, node_id):
    nodes = cluster.fetch_json(0, "/v1/admin/nodes")["nodes"]
    return next(entry["state"] for entry in nodes if entry["id"] == node_id)


def test_request_in_a_paused_node_does_not_repeat_a_cancelled_drain(cluster):
    follower, node_id = get_follower_and_spare_id(cluster)
    other_node = min(cluster.members - {follower})
    cluster.pause_node(follower)
    with socket.create_connection(("127.0.0.1", cluster.get_http_port(follower))) as connection:
        header = f"POST /v1/admin/nodes/drain?nodes={node_id} HTTP/1.1\r\nHost: localhost\r\n"
        connection.sendall(f"{header}Content-Length: 0\r\n\r\n".encode())
        # The node sees a client that has given up, and the test still sees the response.
        connection.shutdown(socket.SHUT_WR)
        change_node(cluster, other_node, f"set-role?nodes={node_id}&role=auto")
        cluster.resume_node(follower)
        assert connection.recv(12) == b"HTTP/1.1 503"
    assert get_state(cluster, node_id) == "active"


@pytest.mark.parametrize("is_first_copy_applied", [True, False])
def test_copy_with_an_old_revision_does_not_repeat_a_cancelled_drain(
    cluster, is_first_copy_applied
):
    _, node_id = get_follower_and_spare_id(cluster)
    revision = cluster.fetch_json(0, "/v1/admin/nodes")["revision"]
    drain = f"drain?nodes={node_id}&revision={revision}"
    for _ in range(2 * is_first_copy_applied):
        change_node(cluster, 0, drain)
        assert get_state(cluster, node_id) != "active"
    change_node(cluster, 0, f"set-role?nodes={node_id}&role=auto")

    status, body = send_until_final(cluster, drain)
    assert (status, body["error"]["code"]) == (409, "conflict")
    assert get_state(cluster, node_id) == "active"
    assert send_until_final(cluster, f"drain?nodes={node_id}&revision={2**60}")[0] == 400
    change_node(cluster, 0, f"drain?nodes={node_id}")
    assert get_state(cluster, node_id) != "active"


def test_repeated_drain_cancels_a_delayed_role_change(cluster):
    _, node_id = get_follower_and_spare_id(cluster)
    change_node(cluster, 0, f"drain?nodes={node_id}")
    cluster.wait_until_settled()

    # A request that got 504 carries this revision, and can reach the leader after the next one.
    revision = cluster.fetch_json(0, "/v1/admin/nodes")["revision"]
    change_node(cluster, 0, f"drain?nodes={node_id}")
    status, _ = send_until_final(cluster, f"set-role?nodes={node_id}&role=auto&revision={revision}")
    assert status == 409
    assert get_state(cluster, node_id) == "drained"


def test_drain_completes_while_it_is_repeated(cluster):
    _, node_id = get_follower_and_spare_id(cluster)

    def repeat_drain():
        nodes = change_node(cluster, 0, f"drain?nodes={node_id}")["nodes"]
        return any(entry["id"] == node_id and entry["state"] == "drained" for entry in nodes)

    wait_for_result(repeat_drain, f"node {node_id} is drained")

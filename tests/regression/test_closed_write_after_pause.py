"""A node drops a write whose client has disconnected while the node was paused."""

import json
import re
import socket
import time

import pytest
from fault_cluster import make_put


def encode_request(target, body):
    header = f"POST {target} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n"
    return (header + body).encode()


# The larger body exceeds the receive buffer, so its end arrives only after the pause.
@pytest.mark.parametrize("padding_bytes", [0, 500_000])
def test_write_in_the_socket_of_a_paused_node_is_dropped(make_cluster, padding_bytes):
    cluster = make_cluster(3, uses_proxy=False)
    cluster.start_and_wait(range(3))
    leader = cluster.find_leader(0)
    gateway = min(cluster.members - {leader})
    body = " " * padding_bytes + json.dumps({"updates": [make_put(1, 1, 2, 1)]})
    cluster.pause_node(gateway)
    address = "127.0.0.1", cluster.get_http_port(gateway)
    with socket.create_connection(address, timeout=30) as connection:
        connection.sendall(encode_request("/v1/updates", body))
        # The node cannot tell this from a close, and the test still sees the response.
        connection.shutdown(socket.SHUT_WR)
        cluster.put_link(leader, 1, cost=2)
        time.sleep(0.5)
        cluster.resume_node(gateway)
        assert connection.recv(12) == b"HTTP/1.1 503"
    assert cluster.fetch_json(leader, "/v1/links/1")["link"]["cost"] == "2"


# The last write reaches the node's socket only after the node has read the preceding requests.
@pytest.mark.parametrize("first_status", [b"503", b"404"], ids=["write", "other_request"])
def test_write_that_is_pipelined_behind_a_large_request_is_dropped(make_cluster, first_status):
    cluster = make_cluster(3, uses_proxy=False)
    cluster.start_and_wait(range(3))
    leader = cluster.find_leader(0)
    gateway = min(cluster.members - {leader})
    first_target = "/v1/updates" if first_status == b"503" else "/v1/absent"
    first_body = " " * 300_000 + json.dumps({"updates": [make_put(2, 3, 4, 1)]})
    last_body = json.dumps({"updates": [make_put(1, 1, 2, 1)]})
    cluster.pause_node(gateway)
    address = "127.0.0.1", cluster.get_http_port(gateway)
    with socket.create_connection(address, timeout=30) as connection:
        connection.sendall(
            encode_request(first_target, first_body) + encode_request("/v1/updates", last_body)
        )
        connection.shutdown(socket.SHUT_WR)
        cluster.put_link(leader, 1, cost=2)
        time.sleep(0.5)
        cluster.resume_node(gateway)
        with connection.makefile("rb") as responses:
            assert re.findall(rb"HTTP/1.1 (\d+)", responses.read()) == [first_status, b"503"]
    assert cluster.fetch_json(leader, "/v1/links/1")["link"]["cost"] == "2"

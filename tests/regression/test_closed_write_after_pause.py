"""A node drops a write whose client has disconnected while the node was paused."""

import json
import socket
import time

import pytest
from fault_cluster import make_put


# The larger body exceeds the receive buffer, so its end arrives only after the pause.
@pytest.mark.parametrize("padding_bytes", [0, 500_000])
def test_write_in_the_socket_of_a_paused_node_is_dropped(make_cluster, padding_bytes):
    cluster = make_cluster(3, uses_proxy=False)
    cluster.start_and_wait(range(3))
    leader = cluster.find_leader(0)
    gateway = min(cluster.members - {leader})
    body = " " * padding_bytes + json.dumps({"updates": [make_put(1, 1, 2, 1)]})
    header = f"POST /v1/updates HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n"
    cluster.pause_node(gateway)
    address = "127.0.0.1", cluster.get_http_port(gateway)
    with socket.create_connection(address, timeout=30) as connection:
        connection.sendall((header + body).encode())
        # The node cannot tell this from a close, and the test still sees the response.
        connection.shutdown(socket.SHUT_WR)
        cluster.put_link(leader, 1, cost=2)
        time.sleep(0.5)
        cluster.resume_node(gateway)
        assert connection.recv(12) == b"HTTP/1.1 503"
    assert cluster.fetch_json(leader, "/v1/links/1")["link"]["cost"] == "2"

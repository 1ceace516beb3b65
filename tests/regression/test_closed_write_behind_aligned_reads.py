"""An abandoned write is pipelined behind GET requests that each fill one read of the socket."""

import json
import socket
import time

import pytest
from fault_cluster import make_put


@pytest.mark.parametrize("request_bytes", [4095, 4096])
def test_write_behind_requests_without_a_body_is_dropped(make_cluster, request_bytes):
    cluster = make_cluster(3, uses_proxy=False)
    cluster.start_and_wait(range(3))
    leader = cluster.find_leader(0)
    gateway = min(cluster.members - {leader})
    read = "GET /v1/tree HTTP/1.1\r\nHost: localhost\r\nX-Padding: ".ljust(request_bytes - 4, "a")
    body = json.dumps({"updates": [make_put(1, 1, 2, 1)]})
    write = f"POST /v1/updates HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n"
    cluster.pause_node(gateway)
    address = "127.0.0.1", cluster.get_http_port(gateway)
    with socket.create_connection(address, timeout=30) as connection:
        connection.sendall((f"{read}\r\n\r\n" * 100 + write + body).encode())
        connection.shutdown(socket.SHUT_WR)
        cluster.put_link(leader, 1, cost=2)
        time.sleep(0.5)
        cluster.resume_node(gateway)
        with connection.makefile("rb") as responses:
            assert responses.read().count(b"HTTP/1.1 ") == 101
    cost = cluster.fetch_json(leader, "/v1/links/1")["link"]["cost"]
    assert cost == "2", f"the abandoned write has overwritten cost=2 with cost={cost}"

"""An abandoned write waits behind the closed receive window of a paused node that serves TLS."""

import http.client
import json
import socket
import ssl
import time
from contextlib import closing, suppress

import pytest
from authorities import get_credential_flags, initialize_authority, read_token
from cluster_processes import TIMEOUT_S, run_command
from fault_cluster import make_put, wait_for_result
from known_issues import check_promise, mark_known_issue

GATEWAY = 1
KNOWN_ISSUE = mark_known_issue("the first TLS read reopens the receive window", is_strict=False)


@pytest.mark.parametrize("padding_bytes", [0, pytest.param(200_000, marks=KNOWN_ISSUE)])
def test_abandoned_write_over_tls_is_dropped(make_cluster, tmp_path, padding_bytes):
    authority = initialize_authority(tmp_path / "authority")
    cluster = make_cluster(2, ["--security-dir", authority / "hosts/localhost"], uses_proxy=False)
    cluster.node_flags = {0: ["--role", "log+forest+shard"], GATEWAY: ["--role", "gateway"]}
    cluster.start_nodes(range(2))
    client_flags = ["--endpoints", f"localhost:{cluster.get_http_port(0)}"]
    client_flags += get_credential_flags(authority, "admin")
    assert run_command("cluster", "init", *client_flags).returncode == 0
    context = ssl.create_default_context(cafile=authority / "ca.crt")
    headers = {"Authorization": f"Bearer {read_token(authority, 'admin')}"}

    def open_connection(node):
        port = cluster.get_http_port(node)
        return http.client.HTTPSConnection("localhost", port, timeout=TIMEOUT_S, context=context)

    def fetch_json(node, target, body=None):
        def try_request():
            with closing(open_connection(node)) as connection, suppress(OSError):
                connection.request("POST" if body else "GET", target, body, headers)
                response = connection.getresponse()
                return response.status == 200 and json.load(response)

        return wait_for_result(try_request, f"node {node} answers {target}")

    def format_write(cost):
        return json.dumps({"updates": [make_put(1, 1, 2, cost)]})

    fetch_json(GATEWAY, "/v1/tree")
    with closing(open_connection(GATEWAY)) as connection:
        connection.request("GET", "/livez")
        connection.getresponse().read()
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
        cluster.pause_node(GATEWAY)
        connection.request("POST", "/v1/updates", format_write(1) + " " * padding_bytes, headers)
        socket.socket.shutdown(connection.sock, socket.SHUT_WR)  # SSLSocket's would end TLS.
        fetch_json(0, "/v1/updates", format_write(2))
        time.sleep(0.5)
        cluster.resume_node(GATEWAY)
        connection.getresponse().read()
    cost = fetch_json(0, "/v1/links/1")["link"]["cost"]
    check_promise(cost == "2", f"the abandoned write has overwritten cost=2 with cost={cost}")

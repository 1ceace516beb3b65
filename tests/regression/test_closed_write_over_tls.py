"""An abandoned write waits behind the closed receive window of a paused node that serves TLS."""

import http.client
import json
import re
import socket
import ssl
import time
from contextlib import ExitStack, closing, suppress

import pytest
from authorities import get_credential_flags, initialize_authority, read_token
from cluster_processes import TIMEOUT_S, run_command
from fault_cluster import make_put, wait_for_result
from known_issues import check_promise, mark_known_issue

GATEWAY = 1


class TlsClient:
    """Sends the last flight of its handshake only together with the first request."""

    def __init__(self, connection: socket.socket, context: ssl.SSLContext) -> None:
        self.connection = connection
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.session = context.wrap_bio(self.incoming, self.outgoing, server_hostname="localhost")
        while True:
            with suppress(ssl.SSLWantReadError):
                self.session.do_handshake()
                return
            connection.sendall(self.outgoing.read())
            assert self.receive_ciphertext(), "the node closed the connection in the handshake"

    def receive_ciphertext(self) -> int:
        return self.incoming.write(self.connection.recv(1 << 16))

    def send_requests(self, requests: str) -> None:
        self.session.write(requests.encode())
        # Writes of this size leave a remainder of the window, which the kernel fills 250 ms later.
        while ciphertext := self.outgoing.read(50_000):
            self.connection.sendall(ciphertext)

    def send_close_notify(self) -> None:
        """Leaves the socket open, as asyncio does until the peer answers."""
        with suppress(ssl.SSLWantReadError):
            self.session.unwrap()
        self.connection.sendall(self.outgoing.read())

    def receive_statuses(self, response_count: int) -> list[bytes]:
        responses = b""
        while len(statuses := re.findall(rb"HTTP/1.1 (\d{3})", responses)) < response_count:
            try:
                plaintext = self.session.read(1 << 16)
                assert plaintext, f"close_notify after {statuses=}"
                responses += plaintext
            except ssl.SSLWantReadError:
                assert self.receive_ciphertext(), f"end of stream after {statuses=}"
        return statuses


def format_read(padding_bytes: int) -> str:
    return f"GET /livez HTTP/1.1\r\nHost: localhost\r\nPadding: x{'x' * padding_bytes}\r\n\r\n"


def format_post(body: str, headers: dict[str, str]) -> str:
    request = f"POST /v1/updates HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n"
    return request + f"Authorization: {headers['Authorization']}\r\n\r\n{body}"


def start_tls_cluster(make_cluster, tmp_path):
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

    return cluster, context, headers, fetch_json


# 200,000 bytes exceed the receive buffer, so their end arrives only after the pause.
@pytest.mark.parametrize(
    ("pauses_in_handshake", "read_count", "padding_bytes", "sends_fin"),
    [
        pytest.param(False, 0, 0, True, id="small"),
        pytest.param(False, 0, 200_000, True, id="large"),
        pytest.param(True, 0, 200_000, True, id="behind_handshake"),
        pytest.param(False, 50, 0, True, id="behind_reads"),
        pytest.param(False, 0, 0, False, id="small_with_close_notify"),
        pytest.param(False, 0, 200_000, False, id="large_with_close_notify"),
    ],
)
def test_abandoned_write_over_tls_is_dropped(
    make_cluster, tmp_path, pauses_in_handshake, read_count, padding_bytes, sends_fin
):
    cluster, context, headers, fetch_json = start_tls_cluster(make_cluster, tmp_path)

    def format_write(cost):
        return json.dumps({"updates": [make_put(1, 1, 2, cost)]})

    fetch_json(GATEWAY, "/v1/tree")
    body = format_write(1) + " " * padding_bytes
    write = format_post(body, headers)
    address = "127.0.0.1", cluster.get_http_port(GATEWAY)
    with socket.create_connection(address, timeout=TIMEOUT_S) as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
        client = TlsClient(connection, context)
        if not pauses_in_handshake:
            client.send_requests(format_read(0))
            assert client.receive_statuses(1) == [b"200"]
        cluster.pause_node(GATEWAY)
        client.send_requests(format_read(4000) * read_count + write)
        if sends_fin:
            connection.shutdown(socket.SHUT_WR)
        else:
            client.send_close_notify()
        fetch_json(0, "/v1/updates", format_write(2))
        time.sleep(0.5)
        cluster.resume_node(GATEWAY)
        statuses = client.receive_statuses(read_count + 1)
    cost = fetch_json(0, "/v1/links/1")["link"]["cost"]
    assert cost == "2", f"the abandoned write has overwritten cost=2 with cost={cost}"
    assert statuses == [b"200"] * read_count + [b"503"]


@pytest.mark.parametrize(
    "pipelined_count",
    [0, 1, pytest.param(2000, marks=mark_known_issue("the read buffer is full", is_strict=False))],
)
def test_queued_write_is_dropped_after_close_notify_during_a_pause(
    make_cluster, tmp_path, pipelined_count
):
    """After the pause, the thread that sends the writes races the one that decrypts the alerts."""
    cluster, context, headers, fetch_json = start_tls_cluster(make_cluster, tmp_path)
    address = "127.0.0.1", cluster.get_http_port(GATEWAY)
    link_ids = range(100)

    def format_write(link_ids, cost):
        return json.dumps({"updates": [make_put(each, each, each + 1, cost) for each in link_ids]})

    for _ in range(5):
        fetch_json(GATEWAY, "/v1/tree")
        with ExitStack() as connections:
            clients = []
            for _ in link_ids:
                connection = connections.enter_context(socket.create_connection(address, TIMEOUT_S))
                clients.append(client := TlsClient(connection, context))
                client.send_requests(format_read(0))
                client.receive_statuses(1)
            cluster.pause_node(0)  # The writes wait for their majority check.
            for link_id, client in zip(link_ids, clients):
                write = format_post(format_write([link_id], 1), headers)
                client.send_requests(write + format_read(0) * pipelined_count)
            time.sleep(0.08)
            cluster.pause_node(GATEWAY)
            cluster.resume_node(0)
            for client in reversed(clients):
                client.send_close_notify()
            fetch_json(0, "/v1/updates", format_write(link_ids, 2))
            time.sleep(0.5)
            cluster.resume_node(GATEWAY)
            for client in clients:
                client.receive_statuses(1)
        total_cost = fetch_json(0, "/v1/tree")["total_cost"]
        check_promise(total_cost == str(2 * len(link_ids)), f"{total_cost=}")

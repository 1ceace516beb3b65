"""At the limit of anonymous TLS connections, clients with tokens and health checks get through."""

import contextlib
import http.client
import socket
import ssl
import time

from authorities import get_credential_flags, initialize_authority, read_token
from cluster_processes import TIMEOUT_S, run_command

ANONYMOUS_LIMIT = 64  # One connection per MiB of the memory limit.


class TlsNode:
    def __init__(self, make_cluster, tmp_path):
        authority = initialize_authority(tmp_path / "authority")
        flags = ["--security-dir", authority / "hosts/localhost"]
        flags += ["--memory-limit", f"{ANONYMOUS_LIMIT}MiB"]
        cluster = make_cluster(1, flags, uses_proxy=False)
        cluster.start_nodes([0])
        self.port = cluster.get_http_port(0)
        client_flags = ["--endpoints", f"localhost:{self.port}"]
        client_flags += get_credential_flags(authority, "admin")
        assert run_command("cluster", "init", *client_flags).returncode == 0
        assert run_command("total", *client_flags).returncode == 0
        self.context = ssl.create_default_context(cafile=authority / "ca.crt")
        self.token = read_token(authority, "read")

    def open_socket(self):
        stream = socket.create_connection(("127.0.0.1", self.port), TIMEOUT_S)
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return stream

    def send_request(self, stack, stream, target):
        """Returns True for status 200. The connection stays open until `stack` exits."""
        request = f"GET {target} HTTP/1.1\r\nAuthorization: Bearer {self.token}\r\n\r\n"
        with contextlib.suppress(OSError):
            stream = self.context.wrap_socket(stream, server_hostname="localhost")
            stack.enter_context(stream).sendall(request.encode())
            return stream.recv(4096).startswith(b"HTTP/1.1 200")
        return False


def test_idle_anonymous_connections_delay_no_health_check(make_cluster, tmp_path):
    node = TlsNode(make_cluster, tmp_path)
    with contextlib.ExitStack() as stack:
        for _ in range(ANONYMOUS_LIMIT):
            assert node.send_request(stack, node.open_socket(), "/livez")
        start_time = time.monotonic()
        assert node.send_request(stack, node.open_socket(), "/healthz")
        delay_s = time.monotonic() - start_time
    assert delay_s < 3


def test_client_sends_its_token_after_checking_the_cluster_id(make_cluster, tmp_path):
    node = TlsNode(make_cluster, tmp_path)
    with contextlib.ExitStack() as stack:
        client = http.client.HTTPSConnection("localhost", node.port, context=node.context)
        stack.callback(client.close)
        client.request("GET", "/v1/cluster-id")
        client.getresponse().read()
        for _ in range(ANONYMOUS_LIMIT + 4):
            assert node.send_request(stack, node.open_socket(), "/livez")
        client.request("GET", "/v1/tree", headers={"Authorization": f"Bearer {node.token}"})
        assert client.getresponse().status == 200


def test_repeated_bursts_of_clients_are_served(make_cluster, tmp_path):
    node = TlsNode(make_cluster, tmp_path)
    first_time = time.monotonic()
    failure_counts = []
    for start_time_s in (0, 3, 6):
        time.sleep(max(first_time + start_time_s - time.monotonic(), 0))
        with contextlib.ExitStack() as stack:
            streams = [node.open_socket() for _ in range(ANONYMOUS_LIMIT + 16)]
            time.sleep(0.2)  # The round trip of the clients' handshakes.
            results = [node.send_request(stack, stream, "/v1/tree") for stream in streams]
        failure_counts.append(results.count(False))
    assert failure_counts == [0, 0, 0]

"""Connections without a token cannot keep clients or health checks out."""

import asyncio
import contextlib
import http.client
import socket
import ssl

import pytest
from authorities import get_credential_flags, initialize_authority, read_token
from cluster_processes import TIMEOUT_S, run_command
from fault_cluster import wait_for_result
from test_admission_limits import read_peak_mib

DESCRIPTOR_LIMIT = 400  # The node then allows 200 connections.
FLOOD_CONNECTION_COUNT = 450
FLOOD_REQUESTS = {
    "silent": b"",
    "incomplete_header": b"GET /livez HTTP/1.1\r\n",
    "public_route": b"GET /livez HTTP/1.1\r\n\r\n",
}


@pytest.mark.parametrize("flood_kind", FLOOD_REQUESTS)
@pytest.mark.parametrize("address_count", [1, 3, 225])
@pytest.mark.parametrize("uses_tls", [False, True])
def test_clients_get_through_a_flood(make_cluster, tmp_path, uses_tls, address_count, flood_kind):
    """The first address of the flood is that of the clients, as behind a proxy."""
    authority = initialize_authority(tmp_path / "authority")
    context = ssl.create_default_context(cafile=authority / "ca.crt") if uses_tls else None
    flags = ["--security-dir", authority / "hosts/localhost"] if uses_tls else []
    cluster = make_cluster(1, flags, uses_proxy=False)
    cluster.command_prefixes[0] = ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}"]
    cluster.start_nodes([0])
    port = cluster.get_http_port(0)
    client_flags = ["--endpoints", f"localhost:{port}"]
    client_flags += get_credential_flags(authority, "admin") if uses_tls else []
    assert run_command("cluster", "init", *client_flags).returncode == 0
    headers = {"Authorization": f"Bearer {read_token(authority, 'write')}"}
    stack = contextlib.ExitStack()

    def open_socket(source_host, starts_tls):
        stream = socket.create_connection(("127.0.0.1", port), TIMEOUT_S, (source_host, 0))
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if starts_tls:
            stream = context.wrap_socket(stream, server_hostname="localhost")
        return stack.enter_context(stream)

    def open_client():
        client = http.client.HTTPConnection("localhost", port)
        client.sock = open_socket("127.0.0.1", uses_tls)
        return client

    def get_status(client, target, body=None, headers={}):
        client.request("POST" if body else "GET", target, body, headers)
        with client.getresponse() as response:
            response.read()
            return response.status

    with stack:
        wait_for_result(lambda: get_status(open_client(), "/healthz") == 200, "the node is healthy")
        earlier_client = open_client()
        assert get_status(earlier_client, "/v1/tree", headers=headers) == 200
        request = FLOOD_REQUESTS[flood_kind]
        for index in range(FLOOD_CONNECTION_COUNT):
            with contextlib.suppress(OSError):
                stream = open_socket(f"127.0.0.{1 + index % address_count}", uses_tls and request)
                stream.sendall(request)
                if flood_kind == "public_route":
                    stream.recv(4096)

        assert get_status(open_client(), "/livez") == 200
        assert get_status(open_client(), "/v1/updates", "op,link_id\ndelete,1\n", headers) == 200
        # A stream also needs one of the readers' connections.
        assert get_status(open_client(), "/v1/tree/links", headers=headers) == 200
        assert get_status(earlier_client, "/v1/tree", headers=headers) == 200


def test_tls_handshakes_stay_within_the_memory_limit(make_cluster, tmp_path):
    limit_mib = 64
    authority = initialize_authority(tmp_path / "authority")
    flags = ["--security-dir", authority / "hosts/localhost", "--memory-limit", f"{limit_mib}MiB"]
    cluster = make_cluster(1, flags, uses_proxy=False)
    cluster.start_nodes([0])
    port = cluster.get_http_port(0)
    client_flags = ["--endpoints", f"localhost:{port}", *get_credential_flags(authority, "admin")]
    assert run_command("cluster", "init", *client_flags).returncode == 0
    assert run_command("total", *client_flags).returncode == 0
    with contextlib.ExitStack() as stack:
        for _ in range(950):
            stack.enter_context(socket.create_connection(("127.0.0.1", port), TIMEOUT_S))
        # The node accepts this command's connection after all others.
        assert run_command("total", *client_flags).returncode == 0
    assert read_peak_mib(cluster) <= limit_mib


def test_burst_of_clients_with_tokens_waits_at_the_tls_limit(make_cluster, tmp_path):
    """The node permits 64 anonymous TLS connections."""
    client_count = 150
    authority = initialize_authority(tmp_path / "authority")
    flags = ["--security-dir", authority / "hosts/localhost", "--memory-limit", "64MiB"]
    cluster = make_cluster(1, flags, uses_proxy=False)
    cluster.start_nodes([0])
    port = cluster.get_http_port(0)
    client_flags = ["--endpoints", f"localhost:{port}", *get_credential_flags(authority, "admin")]
    assert run_command("cluster", "init", *client_flags).returncode == 0
    assert run_command("total", *client_flags).returncode == 0
    context = ssl.create_default_context(cafile=authority / "ca.crt")
    request = (
        f"GET /v1/tree HTTP/1.1\r\nAuthorization: Bearer {read_token(authority, 'read')}\r\n\r\n"
    )

    async def read_status_line(stream):
        reader, writer = await asyncio.open_connection(
            sock=stream, ssl=context, server_hostname="localhost"
        )
        with contextlib.closing(writer):
            writer.write(request.encode())
            return await reader.readline()

    async def read_status_lines(streams):
        return await asyncio.gather(*map(read_status_line, streams), return_exceptions=True)

    streams = [socket.create_connection(("127.0.0.1", port)) for _ in range(client_count)]
    assert asyncio.run(read_status_lines(streams)) == [b"HTTP/1.1 200 OK\r\n"] * client_count

"""The commands over slow links, past silent endpoints and through a replacement of credentials."""

import contextlib
import shutil
import signal
import socket
import socketserver
import subprocess
import threading
import time

import pytest
from authorities import append_ca_certificate, get_credential_flags, initialize_authority
from cluster_processes import BINARY, run_command, wait_until


@contextlib.contextmanager
def run_slow_proxy(target_port, delay_s=0.0, upload_bytes_per_s=None):
    """Yields the proxy's port and a list with the size of each uploaded segment."""
    uplink, segment_sizes = threading.Lock(), []

    def forward_bytes(source, target, is_upload):
        with source, contextlib.suppress(OSError):
            try:
                while data := source.recv(1 << 14):
                    time.sleep(delay_s)
                    if is_upload and upload_bytes_per_s:
                        segment_sizes.append(len(data))
                        with uplink:
                            time.sleep(len(data) / upload_bytes_per_s)
                    target.sendall(data)
            finally:
                target.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        with contextlib.suppress(OSError):
            while True:
                client = listener.accept()[0]
                server = socket.create_connection(("127.0.0.1", target_port))
                for arguments in (client, server, True), (server, client, False):
                    threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        # The proxy's kernel then acknowledges only what the link has carried.
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 14)
        threading.Thread(target=accept_connections, daemon=True).start()
        try:
            yield listener.getsockname()[1], segment_sizes
        finally:
            listener.shutdown(socket.SHUT_RDWR)


def write_path_graph(path, link_count):
    rows = (f"{index},{index},{index + 1},1\n" for index in range(link_count))
    path.write_text("link_id,site_a,site_b,cost\n" + "".join(rows))
    return path


def test_handshake_longer_than_the_first_timeout(start_cluster, tmp_path):
    authority = initialize_authority(tmp_path / "authority")
    cluster = start_cluster(1, "--security-dir", str(authority / "hosts/localhost"))
    with run_slow_proxy(cluster.base_port, delay_s=0.25) as (port, _):
        flags = ["--endpoints", f"localhost:{port}", *get_credential_flags(authority, "read")]
        result = run_command("total", "--timeout", 60, *flags)
    assert "version: 0" in result.stdout, result.stderr


def test_upload_longer_than_its_timeout_is_sent_once(start_cluster, tmp_path):
    cluster = start_cluster(1)
    # Its one request has 1.3 MB and a timeout of 2.4 s, and takes 6.6 s.
    path = write_path_graph(tmp_path / "graph.csv", 40_000)
    with run_slow_proxy(cluster.base_port, upload_bytes_per_s=200_000) as (port, segment_sizes):
        result = run_command("import", path, "--endpoints", f"127.0.0.1:{port}")
    assert result.returncode == 0, result.stderr
    assert cluster.run_json_command("total")["link_count"] == 40_000
    assert sum(segment_sizes) < 1.5 * 40_000 * 33


@pytest.mark.parametrize("drops_syns", [False, True])
def test_live_endpoint_behind_many_silent_ones(start_cluster, drops_syns):
    cluster = start_cluster(1)
    with contextlib.ExitStack() as stack:
        endpoints = []
        for _ in range(40):
            listener = socket.create_server(("127.0.0.1", 0), backlog=0 if drops_syns else 64)
            address = stack.enter_context(listener).getsockname()
            stack.enter_context(socket.create_connection(address))  # Fills a backlog of 0.
            endpoints.append(f"127.0.0.1:{address[1]}")
        result = run_command("total", "--endpoints", ",".join(endpoints + cluster.endpoints))
    assert "version: 0" in result.stdout, result.stderr


@contextlib.contextmanager
def run_watch(cluster, *flags):
    command = [BINARY, "watch", "--from-version", 0, "--endpoints", cluster.endpoints[0], *flags]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen(list(map(str, command)), text=True, **pipes) as watch:
        try:
            assert watch.stderr.readline() == "watching from version 0\n"
            yield watch
        finally:
            watch.kill()


def test_watch_continues_with_the_replaced_ca_file(start_cluster, tmp_path):
    authority, new_authority = initialize_authority(tmp_path / "authority"), tmp_path / "new"
    shutil.copytree(authority, new_authority, ignore=shutil.ignore_patterns("ca.*", "hosts"))
    initialize_authority(new_authority)
    cluster = start_cluster(1, "--security-dir", str(authority / "hosts/localhost"))
    flags = get_credential_flags(authority, "write")
    with run_watch(cluster, *flags) as watch:
        append_ca_certificate(authority / "ca.crt", new_authority)
        cluster.kill_node(0)
        for name in ("node.crt", "node.key", "ca.crt"):
            shutil.copy(new_authority / "hosts/localhost" / name, authority / "hosts/localhost")
        cluster.restart_node(0)
        path = write_path_graph(tmp_path / "graph.csv", 1)
        wait_until(lambda: not cluster.run_client_command("total", *flags).returncode, "it runs")
        cluster.run_json_command("import", path, *flags)
        assert watch.stdout.readline().startswith("version 0 to 1")


def test_watch_continues_with_the_replaced_token_file(start_cluster, tmp_path):
    authority = initialize_authority(tmp_path / "authority")
    cluster = start_cluster(1, "--security-dir", str(authority / "hosts/localhost"))
    flags = get_credential_flags(authority, "write")
    with run_watch(cluster, *flags) as watch:
        (authority / "write.token").unlink()
        initialize_authority(authority)
        cluster.signal_supervisor(signal.SIGHUP)
        wait_until(lambda: not cluster.run_client_command("total", *flags).returncode, "reloaded")
        for version in (1, 2):  # The second change follows the check of the old token.
            path = write_path_graph(tmp_path / "graph.csv", 1)
            cluster.run_json_command("import", path, *flags)
            assert watch.stdout.readline().startswith(f"version {version - 1} to {version}")
            assert version == 2 or watch.stdout.readline().startswith("+ ")


def test_empty_chunked_response_that_arrives_in_pieces():
    header = b"HTTP/1.1 413 Too Large\r\nTransfer-Encoding: chunked\r\n\r\n"

    def serve_connection(connection):
        with connection, contextlib.suppress(OSError):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.recv(1 << 16)
            for piece in (header, b"0\r\n", b"\r", b"\n"):
                connection.sendall(piece)
                time.sleep(0.02)  # The command passes whether or not it reads them separately.

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), None) as server:
        server.finish_request = lambda connection, _: serve_connection(connection)
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            result = run_command("status", "--endpoints", f"127.0.0.1:{server.server_address[1]}")
        finally:
            server.shutdown()
    assert result.returncode == 1 and "413" in result.stderr, result.stderr

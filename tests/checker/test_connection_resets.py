"""A reset is exempt only on a connection that was idle during a fault of its node."""

import socket
import ssl
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import pytest

from history_checker.history import IDLE_SINCE_KEY, NO_RESPONSE, Manifest, OperationLog
from history_checker.recording.transport import HttpRequest, Transport
from test_checks import check_operations, make_operation, make_operations, make_read, make_write

RESPONSE = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}"
LAST_RESPONSE = RESPONSE.replace(b"OK\r\n", b"OK\r\nConnection: close\r\n")
TIMEOUT_S = 10


def find_violations(operation, idle_since, failed_probe_time, fault_kind="power_loss_all"):
    """Adds `operation`, as reset, to a valid history with one fault during [10, 12]."""
    operation.status, operation.response = NO_RESPONSE, {"exception": "ConnectionResetError(104)"}
    if idle_since is not None:
        operation.response[IDLE_SINCE_KEY] = idle_since
    operations = {**make_operations(), "reset": operation}
    if failed_probe_time is not None:
        operations["probe"] = make_operation("health", failed_probe_time, {}, {}, NO_RESPONSE)
    return set(check_operations(operations, fault_kind=fault_kind).violation_counts)


@pytest.mark.parametrize(
    "start, duration_s, idle_since, failed_probe_time, is_exempt",
    [
        pytest.param(18, 0.1, 9, 11, True, id="idle_since_before_fault"),
        pytest.param(18, 0.1, 10.5, 11, True, id="used_between_fault_start_and_outage"),
        pytest.param(18, 0.1, None, 11, False, id="new_connection"),
        pytest.param(18, 0.1, 11.5, 11, False, id="used_after_outage"),
        pytest.param(18, 0.1, 12.5, 16, False, id="used_after_fault"),
        pytest.param(18, 0.1, 9, None, False, id="node_answered_all_probes"),
        pytest.param(18, 0.1, 9, 16, False, id="probe_failed_outside_fault"),
        pytest.param(8, 0.1, 6, 7, False, id="reset_before_fault"),
        pytest.param(18, 3, 9, 11, False, id="slow_reset"),
    ],
)
def test_reset_read(start, duration_s, idle_since, failed_probe_time, is_exempt):
    read = make_read(start, 4)
    read.end = start + duration_s
    expected_violations = set() if is_exempt else {"available_when_healthy"}
    assert find_violations(read, idle_since, failed_probe_time) == expected_violations


@pytest.mark.parametrize("fault_kind", ["pause", "slow_disk", "clock_skew"])
def test_reset_after_connection_preserving_fault_is_a_violation(fault_kind):
    assert find_violations(make_read(18, 4), 9, 11, fault_kind) == {"available_when_healthy"}


def test_reset_write_on_stale_connection_must_be_resolved():
    assert find_violations(make_write(18, 3, ["delete,1,,,"], 5), 9, 11) == {"outcome_resolved"}


def test_resolved_write_on_stale_connection_passes():
    assert not find_violations(make_write(18, 2, ["put,3,3,1,5"], 3), 9, 11)


@pytest.fixture(params=["http", "https"])
def server_context(request, tmp_path, monkeypatch):
    """Returns None for HTTP, or a TLS context whose certificate the recorder trusts."""
    if request.param == "http":
        return None
    certificate_file, key_file = tmp_path / "server.crt", tmp_path / "server.key"
    command = "openssl req -x509 -newkey ed25519 -noenc -subj /CN=server".split()
    command += ["-addext", "subjectAltName=IP:127.0.0.1"]
    subprocess.run([*command, "-out", certificate_file, "-keyout", key_file], check=True)
    monkeypatch.setenv("SPANTREE_CA_FILE", str(certificate_file))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_file, key_file)
    return context


def serve_connections(listener, context, connections, close_mode):
    """Answers each request with the next bytes of its connection, then closes by `close_mode`."""
    for responses in connections:
        connection = listener.accept()[0]
        connection.settimeout(TIMEOUT_S)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if context:
            connection = context.wrap_socket(connection, server_side=True)
        with connection, connection.makefile("rb") as lines:
            for response in responses:
                while lines.readline().strip():
                    pass
                connection.sendall(response)
            if close_mode == "reset" and responses[-1] != LAST_RESPONSE:
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            if close_mode == "close_notify" and context:
                connection.setblocking(False)
                with suppress(ssl.SSLError):  # The client sends no close_notify.
                    connection.unwrap()


@contextmanager
def open_transport(directory, context, connections, close_mode):
    """Yields a transport to a mock server, and the future of that server's thread."""
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(1) as executor:
        listener.settimeout(TIMEOUT_S)
        server = executor.submit(serve_connections, listener, context, connections, close_mode)
        scheme = "https" if context else "http"
        manifest = Manifest([f"{scheme}://127.0.0.1:{listener.getsockname()[1]}"], 0, 0, True, 0)
        yield Transport(manifest, OperationLog(directory, "client"), "client"), server


@pytest.mark.parametrize("close_mode", ["reset", "fin", "close_notify"])
def test_close_while_request_is_sent(tmp_path, server_context, close_mode):
    def generate_body():
        server.result()
        yield from (b"first", b"second")  # After a FIN, the second write fails with EPIPE.

    connections = [[RESPONSE, b""]]
    with open_transport(tmp_path, server_context, connections, close_mode) as (transport, server):
        assert transport.send_request("read", 0, HttpRequest("/"), {}).status == 200
        failure = transport.send_request("read", 0, HttpRequest("/", generate_body()), {})
    assert failure.status == NO_RESPONSE
    assert (IDLE_SINCE_KEY in failure.response) == (close_mode == "reset")


@pytest.mark.parametrize(
    "connections, close_mode, has_idle_since",
    [
        pytest.param([[RESPONSE, RESPONSE, b""]], "reset", True, id="reused_connection"),
        pytest.param([[b""]], "reset", False, id="new_connection"),
        pytest.param([[LAST_RESPONSE], [b""]], "reset", False, id="reopened_connection"),
        pytest.param([[RESPONSE, RESPONSE[:-1]]], "reset", False, id="reset_after_header"),
        pytest.param([[RESPONSE, b""]], "fin", False, id="closed_with_fin"),
        pytest.param([[RESPONSE, b""]], "close_notify", False, id="closed_with_close_notify"),
    ],
)
def test_transport_records_idle_since(
    tmp_path, server_context, connections, close_mode, has_idle_since
):
    with open_transport(tmp_path, server_context, connections, close_mode) as (transport, server):
        *successes, failure = [
            transport.send_request("read", 0, HttpRequest("/"), {})
            for _ in range(sum(map(len, connections)))
        ]
        server.result()
    assert all(operation.status == 200 for operation in successes)
    assert failure.status == NO_RESPONSE
    assert (IDLE_SINCE_KEY in failure.response) == has_idle_since
    if has_idle_since:
        assert successes[-1].start <= failure.response[IDLE_SINCE_KEY] <= successes[-1].end

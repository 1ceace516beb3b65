"""The proxies hold exactly the blocked directions, and lose neither bytes nor descriptors."""

import os
import resource
import socket
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from history_checker.local.cluster import wait_until
from history_checker.local.proxy import ProxyNetwork

TIMEOUT_S = 30
BLOCKED_TIMEOUT_S = 0.2


class Route:
    """From node 0 to a listener that stands for node 1."""

    def __init__(self, sockets: ExitStack) -> None:
        self.sockets = sockets
        self.listener = sockets.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.listener.settimeout(TIMEOUT_S)
        self.network = ProxyNetwork()
        self.port = self.network.add_route(0, 1, self.listener.getsockname()[1])

    def connect_client(self) -> socket.socket:
        client = socket.create_connection(("127.0.0.1", self.port), TIMEOUT_S)
        return self.sockets.enter_context(client)

    def accept_connection(self) -> socket.socket:
        return self.sockets.enter_context(self.listener.accept()[0])


@pytest.fixture
def route() -> Iterator[Route]:
    with ExitStack() as sockets:
        yield Route(sockets)


def receive_bytes(connection: socket.socket, timeout_s: float = TIMEOUT_S) -> bytes:
    connection.settimeout(timeout_s)
    return connection.recv(1 << 16)


def receive_until_end(connection: socket.socket) -> bytes:
    return b"".join(iter(lambda: receive_bytes(connection), b""))


def send_and_close(connection: socket.socket, payload: bytes) -> None:
    with connection:
        connection.settimeout(TIMEOUT_S)
        connection.sendall(payload)


@pytest.mark.parametrize("source, destination", [(0, 1), (1, 0)])
@pytest.mark.parametrize("byte_count", [0, 1, 20_000_000])
def test_blocked_direction_holds_its_bytes_and_its_end(
    route: Route, source: int, destination: int, byte_count: int
) -> None:
    ends = [route.connect_client(), route.accept_connection()]
    route.network.set_blocked_pairs([(source, destination)])
    ends[destination].sendall(b"x")
    assert receive_bytes(ends[source]) == b"x"
    payload = os.urandom(byte_count)
    with ThreadPoolExecutor() as executor:
        sender = executor.submit(send_and_close, ends[source], payload)
        with pytest.raises(TimeoutError):
            receive_bytes(ends[destination], BLOCKED_TIMEOUT_S)
        route.network.set_blocked_pairs([])
        is_complete = receive_until_end(ends[destination]) == payload
        sender.result()
    assert is_complete


def test_blocked_route_connects_once_it_is_unblocked(route: Route) -> None:
    route.network.set_blocked_pairs([(0, 1)])
    send_and_close(route.connect_client(), b"request")
    route.listener.settimeout(BLOCKED_TIMEOUT_S)
    with pytest.raises(TimeoutError):
        route.accept_connection()
    route.listener.settimeout(TIMEOUT_S)
    route.network.set_blocked_pairs([])
    assert receive_until_end(route.accept_connection()) == b"request"


def test_refused_connection_is_closed(route: Route) -> None:
    with socket.socket() as unused_port:
        unused_port.bind(("127.0.0.1", 0))
        route.port = route.network.add_route(0, 2, unused_port.getsockname()[1])
        assert receive_bytes(route.connect_client()) == b""


def test_closed_connections_release_their_descriptors(route: Route) -> None:
    descriptor_count = len(os.listdir("/proc/self/fd"))
    for index in range(20):
        ends = [route.connect_client(), route.accept_connection()]
        send_and_close(ends.pop(index % 2), b"x")
        assert receive_until_end(ends[0]) == b"x"
        ends[0].close()
    assert wait_until(lambda: len(os.listdir("/proc/self/fd")) <= descriptor_count, TIMEOUT_S)


def test_soft_descriptor_limit_is_raised() -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit - 1, hard_limit))
    ProxyNetwork()
    assert resource.getrlimit(resource.RLIMIT_NOFILE) == (hard_limit, hard_limit)

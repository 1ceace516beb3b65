"""TCP proxies between the nodes, which implement partitions.

All connections share one thread, so the delay of a message grows with the number of event loop
iterations that it takes. These callbacks take one, also for the first message of a connection.
"""

import asyncio
import resource
import socket
import threading
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

BLOCKED_POLL_INTERVAL_S = 0.02
DELAY_SAMPLE_INTERVAL_S = 0.05
RECEIVE_BYTES = 1 << 16


@dataclass
class Forwarder:
    """One direction of a connection. It awaits exactly one of a read, a write and a timer."""

    loop: asyncio.AbstractEventLoop
    source: socket.socket
    destination: socket.socket
    is_blocked: Callable[[], bool]
    finished_sources: list[socket.socket]  # Shared with the opposite direction.
    pending_bytes: bytes = b""
    has_ended: bool = False

    def start_reading(self) -> None:
        self.loop.add_reader(self.source.fileno(), self._receive_bytes)
        self._receive_bytes()

    def _receive_bytes(self) -> None:
        try:
            self.pending_bytes = self.source.recv(RECEIVE_BYTES)
            self.has_ended = not self.pending_bytes
        except BlockingIOError:
            return
        except OSError:
            self.has_ended = True
        self._send_pending_bytes()
        if self.pending_bytes or self.has_ended:
            self.loop.remove_reader(self.source.fileno())
            self.loop.call_soon(self._resume_forwarding)

    def _send_pending_bytes(self) -> None:
        if self.has_ended or self.is_blocked():
            return
        try:
            sent_count = self.destination.send(self.pending_bytes)
            self.pending_bytes = self.pending_bytes[sent_count:]
        except BlockingIOError:
            pass
        except OSError:
            self.has_ended = True

    def _resume_forwarding(self) -> None:
        self.loop.remove_writer(self.destination.fileno())
        self._send_pending_bytes()
        if not self.pending_bytes and not self.has_ended:
            self.start_reading()
        elif self.is_blocked():
            self.loop.call_later(BLOCKED_POLL_INTERVAL_S, self._resume_forwarding)
        elif self.has_ended:
            self._finish_forwarding()
        else:
            self.loop.add_writer(self.destination.fileno(), self._resume_forwarding)

    def _finish_forwarding(self) -> None:
        """The opposite direction then reads the end of its stream too."""
        with suppress(OSError):
            self.destination.shutdown(socket.SHUT_RDWR)
        self.finished_sources.append(self.source)
        if len(self.finished_sources) == 2:
            for source in self.finished_sources:
                source.close()


class ProxyNetwork:
    """A blocked direction holds its bytes, as TCP does, and delivers them when it is unblocked."""

    def __init__(self) -> None:
        # 16 nodes need more descriptors than the usual soft limit of 1,024.
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        self._blocked_pairs: frozenset[tuple[int, int]] = frozenset()
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()
        # On an overloaded machine this one thread delays all messages, like an unrecorded fault.
        self.max_delay_s = 0.0
        self._loop.call_soon_threadsafe(self._measure_delay, self._loop.time())

    def set_blocked_pairs(self, pairs: Iterable[tuple[int, int]]) -> None:
        """Blocks the bytes from the first node of each pair to the second, and no others."""
        self._blocked_pairs = frozenset(pairs)

    def add_route(self, source: int, destination: int, destination_port: int) -> int:
        """Returns the loopback port through which `source` reaches `destination`."""
        listener = socket.create_server(("127.0.0.1", 0))
        listener.setblocking(False)

        def accept_connection() -> None:
            with suppress(BlockingIOError, ConnectionAbortedError):
                self._connect_client(listener.accept()[0], source, destination, destination_port)

        self._loop.call_soon_threadsafe(self._loop.add_reader, listener, accept_connection)
        return int(listener.getsockname()[1])

    def _measure_delay(self, due_time: float) -> None:
        now = self._loop.time()
        self.max_delay_s = max(self.max_delay_s, now - due_time)
        next_time = now + DELAY_SAMPLE_INTERVAL_S
        self._loop.call_at(next_time, self._measure_delay, next_time)

    def _is_blocked(self, source: int, destination: int) -> bool:
        return (source, destination) in self._blocked_pairs

    def _connect_client(
        self, client: socket.socket, source: int, destination: int, destination_port: int
    ) -> None:
        if self._is_blocked(source, destination):
            retry = partial(self._connect_client, client, source, destination, destination_port)
            self._loop.call_later(BLOCKED_POLL_INTERVAL_S, retry)
            return
        server = socket.socket()
        for connection in (client, server):
            connection.setblocking(False)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        server.connect_ex(("127.0.0.1", destination_port))  # The forwarders get any error.
        finished_sources: list[socket.socket] = []
        for sender, receiver, is_blocked in (
            (client, server, partial(self._is_blocked, source, destination)),
            (server, client, partial(self._is_blocked, destination, source)),
        ):
            Forwarder(self._loop, sender, receiver, is_blocked, finished_sources).start_reading()

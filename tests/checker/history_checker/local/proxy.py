"""TCP proxies between the nodes, which implement partitions."""

import asyncio
import multiprocessing
import os
import socket
import time
from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from itertools import product

BLOCKED_POLL_INTERVAL_S = 0.02
DELAY_SAMPLE_INTERVAL_S = 0.05


class ProxyNetwork:
    """A blocked direction holds its bytes, as TCP does, and delivers them when it is unblocked."""

    def __init__(self, node_count: int) -> None:
        self._node_count = node_count
        self._is_blocked = multiprocessing.RawArray("b", node_count * node_count)
        self._max_delays_s = multiprocessing.RawArray("d", node_count)
        self._connections: set[asyncio.Task[None] | None] = set()
        self._parent_process_id = os.getpid()

    def get_max_delay_s(self) -> float:
        """On an overloaded machine a proxy delays its messages, like an unrecorded fault."""
        return float(max(self._max_delays_s[:]))

    def set_blocked_pairs(self, pairs: Iterable[tuple[int, int]]) -> None:
        """Blocks the bytes from the first node of each pair to the second, and no others."""
        blocked_pairs, indexes = set(pairs), range(self._node_count)
        self._is_blocked[:] = [pair in blocked_pairs for pair in product(indexes, indexes)]

    def start_proxy(self, source: int, peer_ports: list[int]) -> list[int]:
        """Starts a process. Returns its loopback ports, which lead to `peer_ports`."""
        listeners = [socket.create_server(("127.0.0.1", 0)) for _ in peer_ports]
        ports = [listener.getsockname()[1] for listener in listeners]
        multiprocessing.get_context("fork").Process(
            target=lambda: asyncio.run(self._run_proxy(source, listeners, peer_ports)), daemon=True
        ).start()
        for listener in listeners:
            listener.close()
        return ports

    async def _run_proxy(
        self, source: int, listeners: list[socket.socket], peer_ports: list[int]
    ) -> None:
        for destination, listener in enumerate(listeners):
            # asyncio sets this only on sockets that were created with IPPROTO_TCP.
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            serve = partial(self._serve_connection, source, destination, peer_ports[destination])
            await asyncio.start_server(serve, sock=listener)
        while os.getppid() == self._parent_process_id:
            due_time = time.monotonic() + DELAY_SAMPLE_INTERVAL_S
            await asyncio.sleep(DELAY_SAMPLE_INTERVAL_S)
            delay_s = time.monotonic() - due_time
            self._max_delays_s[source] = max(self._max_delays_s[source], delay_s)
        os._exit(1)

    async def _serve_connection(
        self,
        source: int,
        destination: int,
        port: int,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> None:
        # The event loop holds only weak references to tasks.
        self._connections.add(asyncio.current_task())
        with suppress(OSError):
            await self._wait_until_unblocked((source, destination))
            peer_reader, peer_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(
                self._forward_bytes(reader, peer_writer, (source, destination)),
                self._forward_bytes(peer_reader, writer, (destination, source)),
            )
        writer.close()
        self._connections.discard(asyncio.current_task())

    async def _wait_until_unblocked(self, pair: tuple[int, int]) -> None:
        while self._is_blocked[pair[0] * self._node_count + pair[1]]:
            await asyncio.sleep(BLOCKED_POLL_INTERVAL_S)

    async def _forward_bytes(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, pair: tuple[int, int]
    ) -> None:
        with suppress(OSError):
            while block := await reader.read(1 << 16):
                await self._wait_until_unblocked(pair)
                writer.write(block)
                await writer.drain()
        await self._wait_until_unblocked(pair)
        writer.close()

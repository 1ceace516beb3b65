"""TCP proxies between the nodes, which implement partitions."""

import asyncio
import threading
from collections.abc import Iterable
from contextlib import suppress

BLOCKED_POLL_INTERVAL_S = 0.02
DELAY_SAMPLE_INTERVAL_S = 0.05


class ProxyNetwork:
    """A blocked direction holds its bytes, as TCP does, and delivers them when it is unblocked."""

    def __init__(self) -> None:
        self._blocked_pairs: frozenset[tuple[int, int]] = frozenset()
        self._loop = asyncio.new_event_loop()
        self._connections: set[asyncio.Task[None] | None] = set()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()
        # On an overloaded machine this one thread delays all messages, like an unrecorded fault.
        self.max_delay_s = 0.0
        self._loop.call_soon_threadsafe(self._measure_delay, self._loop.time())

    def set_blocked_pairs(self, pairs: Iterable[tuple[int, int]]) -> None:
        """Blocks the bytes from the first node of each pair to the second, and no others."""
        self._blocked_pairs = frozenset(pairs)

    def add_route(self, source: int, destination: int, destination_port: int) -> int:
        """Returns the loopback port through which `source` reaches `destination`."""

        async def serve_connection(
            reader: asyncio.StreamReader, writer: asyncio.StreamWriter
        ) -> None:
            # The event loop holds only weak references to tasks.
            self._connections.add(asyncio.current_task())
            with suppress(OSError):
                await self._wait_until_unblocked((source, destination))
                peer_reader, peer_writer = await asyncio.open_connection(
                    "127.0.0.1", destination_port
                )
                await asyncio.gather(
                    self._forward_bytes(reader, peer_writer, (source, destination)),
                    self._forward_bytes(peer_reader, writer, (destination, source)),
                )
            writer.close()
            self._connections.discard(asyncio.current_task())

        start = asyncio.start_server(serve_connection, "127.0.0.1", 0)
        server = asyncio.run_coroutine_threadsafe(start, self._loop).result()
        return int(server.sockets[0].getsockname()[1])

    def _measure_delay(self, due_time: float) -> None:
        now = self._loop.time()
        self.max_delay_s = max(self.max_delay_s, now - due_time)
        next_time = now + DELAY_SAMPLE_INTERVAL_S
        self._loop.call_at(next_time, self._measure_delay, next_time)

    async def _wait_until_unblocked(self, pair: tuple[int, int]) -> None:
        while pair in self._blocked_pairs:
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

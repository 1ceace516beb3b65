"""Host name lookups that a caller can cancel, although getaddrinfo blocks. Thread-safe."""

import ipaddress
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from ._process import ProcessLocal, start_thread

# Gets the seconds for which a call has made no progress. It cancels the call by raising.
WaitHandler = Callable[[float], None]

POLL_INTERVAL_S = 0.02


class _Lookup(threading.Thread):
    def __init__(self, host: str, port: int) -> None:
        super().__init__(name="spantree-lookup", daemon=True)
        self.outcome: list[Any] | Exception | None = None
        self._host_and_port = host, port

    def run(self) -> None:
        # A host whose lookup hangs occupies one thread, however many attempts it has.
        _pending_lookups.get_value()[self._host_and_port] = self
        try:
            self.outcome = socket.getaddrinfo(*self._host_and_port, type=socket.SOCK_STREAM)
        except (OSError, UnicodeError) as error:
            self.outcome = error
        _pending_lookups.get_value().pop(self._host_and_port, None)


_pending_lookups = ProcessLocal[dict[tuple[str, int], _Lookup]](dict)


def resolve_host(host: str, port: int, handle_wait: WaitHandler) -> list[Any]:
    """Returns the result of getaddrinfo. Calls `handle_wait` once per poll interval until then."""
    with suppress(ValueError):
        ipaddress.ip_address(host)
        return socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    start_time = time.monotonic()
    if (lookup := _pending_lookups.get_value().get((host, port))) is None:
        lookup = _Lookup(host, port)
        try:
            start_thread(lookup)
        except RuntimeError:  # The interpreter is exiting, and closes its sessions.
            lookup.run()
    while (outcome := lookup.outcome) is None:
        lookup.join(POLL_INTERVAL_S)
        if lookup.outcome is None:
            handle_wait(time.monotonic() - start_time)
    if isinstance(outcome, Exception):
        raise OSError(f"cannot resolve {host}: {outcome}")
    return outcome

"""A socket for http.client whose blocking calls can be cancelled."""

import errno
import io
import os
import selectors
import socket
import ssl
import time
from collections.abc import Callable
from typing import Any, TypeVar

from ._resolver import POLL_INTERVAL_S, WaitHandler, resolve_host

Result = TypeVar("Result")


class PollingSocket:
    """Calls `handle_wait` once per poll interval while it is blocked."""

    def __init__(
        self, host: str, port: int, tls_context: ssl.SSLContext | None, handle_wait: WaitHandler
    ) -> None:
        self.handle_wait = handle_wait
        self.is_at_end_of_file = False
        addresses = resolve_host(host, port, handle_wait)
        for index, (family, _, _, _, address) in enumerate(addresses):
            try:
                self._connect_to_address(family, address, host, tls_context)
                return
            except OSError as error:
                if index == len(addresses) - 1 or isinstance(error, ssl.SSLError):
                    raise

    def sendall(self, data: bytes) -> None:
        remainder = memoryview(data)
        while remainder:
            remainder = remainder[self._poll_call(self._socket.send, remainder) :]

    def recv_into(self, buffer: Any) -> int:
        byte_count = self._poll_call(self._socket.recv_into, buffer)
        self.is_at_end_of_file = byte_count == 0
        return byte_count

    def is_reusable(self) -> bool:
        """False if the peer has closed this idle connection, or has sent data on it."""
        self._socket.setblocking(False)
        try:
            self._socket.recv(1)
        except OSError as error:
            return isinstance(error, (BlockingIOError, ssl.SSLWantReadError))
        finally:
            self._socket.settimeout(POLL_INTERVAL_S)
        return False

    def makefile(self, mode: str) -> io.BufferedReader:
        return io.BufferedReader(_ResponseStream(self), 1 << 16)

    def close(self) -> None:
        """http.client calls this before it reads a body with `Connection: close`."""

    def close_descriptor(self) -> None:
        self._socket.close()

    def _connect_to_address(
        self, family: int, address: Any, host: str, tls_context: ssl.SSLContext | None
    ) -> None:
        self._socket = socket.socket(family)
        try:
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._socket.setblocking(False)
            error_number = self._socket.connect_ex(address)
            if error_number in (errno.EINPROGRESS, errno.EWOULDBLOCK):
                error_number = self._poll_call(self._wait_for_connection)
            if error_number:
                raise OSError(error_number, os.strerror(error_number))
            self._socket.settimeout(POLL_INTERVAL_S)
            if tls_context:
                self._socket = tls_context.wrap_socket(
                    self._socket, server_hostname=host, do_handshake_on_connect=False
                )
                self._poll_call(self._socket.do_handshake)
        except BaseException:
            self._socket.close()
            raise

    def _wait_for_connection(self) -> int:
        with selectors.DefaultSelector() as selector:
            selector.register(self._socket, selectors.EVENT_WRITE)
            if not selector.select(POLL_INTERVAL_S):
                raise TimeoutError
        return self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)

    def _poll_call(self, call: Callable[..., Result], *arguments: object) -> Result:
        start_time = time.monotonic()
        while True:
            try:
                return call(*arguments)
            except TimeoutError as error:
                if error.errno == errno.ETIMEDOUT:  # The kernel has aborted the connection.
                    raise
            self.handle_wait(time.monotonic() - start_time)


class _ResponseStream(io.RawIOBase):
    def __init__(self, source: PollingSocket) -> None:
        self._source = source

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        return self._source.recv_into(buffer)

"""An HTTPS connection that raises the same socket errors as a plaintext one.

In Python 3.11, `ssl.SSLSocket` discards errno and reports ECONNRESET as EOF (CPython issue 115627).
Here OpenSSL only uses memory buffers, and the plain socket makes every system call.
"""

import socket
import ssl
from collections.abc import Callable
from http.client import HTTPS_PORT, HTTPConnection
from typing import Any, TypeVar

RECEIVE_BUFFER_BYTES = 1 << 16
Result = TypeVar("Result")


class TlsSocket(socket.socket):
    """Encrypts only `sendall` and `recv_into`, the two I/O methods that `http.client` uses."""

    def start_tls(self, context: ssl.SSLContext, host: str) -> None:
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._session = context.wrap_bio(self._incoming, self._outgoing, server_hostname=host)
        self._run_operation(self._session.do_handshake)

    def sendall(self, data: Any, flags: int = 0) -> None:
        remaining = memoryview(data)
        while remaining:
            remaining = remaining[self._session.write(remaining) :]
        self._flush_output()

    def recv_into(self, buffer: Any, nbytes: int = 0, flags: int = 0) -> int:
        """Returns 0 after close_notify or FIN."""
        try:
            data = self._run_operation(lambda: self._session.read(nbytes or len(buffer)))
        except ssl.SSLEOFError:
            return 0
        buffer[: len(data)] = data
        return len(data)

    def _run_operation(self, operation: Callable[[], Result]) -> Result:
        while True:
            try:
                return operation()
            except ssl.SSLWantReadError:
                pass
            finally:
                self._flush_output()
            if not self._incoming.write(super().recv(RECEIVE_BUFFER_BYTES)):
                raise ssl.SSLEOFError(ssl.SSL_ERROR_EOF, "received FIN without close_notify")

    def _flush_output(self) -> None:
        if self._outgoing.pending:
            super().sendall(self._outgoing.read())


class TlsConnection(HTTPConnection):
    default_port = HTTPS_PORT

    def __init__(self, address: str, timeout_s: float, context: ssl.SSLContext) -> None:
        super().__init__(address, timeout=timeout_s)
        self._tls_context = context

    def connect(self) -> None:
        super().connect()
        self.sock = TlsSocket(fileno=self.sock.detach())
        self.sock.settimeout(self.timeout)
        self.sock.start_tls(self._tls_context, self.host)

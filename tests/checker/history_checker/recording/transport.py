"""HTTP requests that are timed and recorded, whatever their outcome."""

import errno
import http.client
import json
import select
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from ..history import IDLE_SINCE_KEY, NO_RESPONSE, NOT_SENT, Manifest, Operation, OperationLog
from .connections import create_connection, get_authorization_headers

# Longer than the limit for a refusal, so that a node that hangs is observed to hang.
LONG_TIMEOUT_S = 12.0
SHORT_TIMEOUT_S = 1.0
CONNECT_TIMEOUT_S = 0.5

NETWORK_ERRORS = (OSError, http.client.HTTPException)
BodyReader = Callable[[http.client.HTTPResponse], Any]


@dataclass(frozen=True)
class HttpRequest:
    target: str
    body: str | bytes | None = None  # A request with a body is a POST.
    content_type: str = "application/json"
    # They replace the default headers; None removes one.
    headers: dict[str, str | None] = field(default_factory=dict)
    method: str | None = None  # Replaces GET or POST.


def read_json_body(response: http.client.HTTPResponse) -> Any:
    text = response.read().decode(errors="replace")
    try:
        return json.loads(text)
    except ValueError:
        return {"text": text[:1000]}


class Transport:
    """One client's persistent connections. It never retries. Not thread-safe."""

    def __init__(self, manifest: Manifest, log: OperationLog, client: str) -> None:
        self.manifest = manifest
        self.log = log
        self.client = client
        self._connections: dict[int, http.client.HTTPConnection] = {}
        # By node: when the open connection completed its last response. Absent for a new one.
        self._idle_since: dict[int, float] = {}

    def get_time(self) -> float:
        return round(time.monotonic() + self.manifest.clock_offset_s, 6)

    def send_request(
        self,
        kind: str,
        node: int,
        request: HttpRequest,
        description: dict[str, Any],
        timeout_s: float = LONG_TIMEOUT_S,
        read_success: BodyReader = read_json_body,
    ) -> Operation:
        """Sends `request` and records it as `description`. `read_success` reads a 200 body."""
        start = self.get_time()
        status = NOT_SENT
        idle_since = None
        try:
            connection = self._get_connection(node)
            idle_since = self._idle_since.get(node)
            status = NO_RESPONSE
            connection.sock.settimeout(timeout_s)
            method = request.method or ("GET" if request.body is None else "POST")
            body = request.body.encode() if isinstance(request.body, str) else request.body
            defaults = {"Content-Type": request.content_type, **get_authorization_headers()}
            headers = {name: value for name, value in (defaults | request.headers).items() if value}
            connection.request(method, request.target, body, headers)
            with connection.getresponse() as response:
                idle_since = None  # The response header proves that the connection was open.
                content = (read_success if response.status == 200 else read_json_body)(response)
                if response.isclosed():
                    self._idle_since[node] = self.get_time()
                else:
                    self._close_connection(node)
                status = response.status
        except NETWORK_ERRORS as error:
            content = {"exception": repr(error)}
            is_reset = isinstance(error, OSError) and error.errno == errno.ECONNRESET
            if is_reset and idle_since is not None:
                content[IDLE_SINCE_KEY] = idle_since
            self._close_connection(node)
        end = self.get_time()
        description = {**description, "timeout_s": timeout_s}
        operation = Operation(kind, self.client, node, start, end, status, description, content)
        self.log.append_operation(operation)
        return operation

    def _get_connection(self, node: int) -> http.client.HTTPConnection:
        connection = self._connections.get(node)
        if connection is not None and connection.sock is not None:
            # An idle connection is readable only if the server has closed it.
            poller = select.poll()
            poller.register(connection.sock, select.POLLIN)
            if not poller.poll(0):
                return connection
        self._close_connection(node)
        connection = create_connection(self.manifest.endpoints[node], CONNECT_TIMEOUT_S)
        self._connections[node] = connection
        connection.connect()
        return connection

    def _close_connection(self, node: int) -> None:
        self._idle_since.pop(node, None)
        if node in self._connections:
            self._connections.pop(node).close()

"""The URL of a node or a proxy, and its pooled connections. Thread-safe."""

import http.client
import ipaddress
import json
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple
from urllib.parse import urlsplit

from ._credentials import Credentials
from ._errors import RetryableError, SpantreeError
from ._idle_pool import IdlePool
from ._polling_socket import PollingSocket
from ._resolver import WaitHandler

# A node closes an idle connection after 60 s.
_MAX_CONNECTION_IDLE_S = 20.0
# For responses of a proxy, which have no error object or one with codes of their own.
_CODES_BY_STATUS = {401: "unauthenticated", 403: "forbidden", 413: "too_large", 429: "overloaded"}
# With status 503, a node's codes for a request that it has not applied.
_REFUSAL_CODES = ("unavailable", "disk_full", "memory_full")


class Url(NamedTuple):
    scheme: str
    host: str
    port: int

    def __str__(self) -> str:
        return f"{self.scheme}://{f'[{self.host}]' if ':' in self.host else self.host}:{self.port}"


def parse_url(text: str, default_scheme: str = "http") -> Url:
    url = urlsplit(text if "://" in text else f"{default_scheme}://{text}")
    if url.scheme not in ("http", "https") or not url.hostname or url.path[1:] or url.port == 0:
        # The text before an @ may contain a password.
        redacted_text = f"***@{text.rpartition('@')[2]}" if "@" in text else text
        raise ValueError(f"endpoint {redacted_text!r} is not http[s]://HOST:PORT")
    return Url(url.scheme, url.hostname, url.port or (443 if url.scheme == "https" else 80))


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def is_confidential(url: Url) -> bool:
    return url.scheme == "https" or _is_loopback(url.host)


def _read_error(response: http.client.HTTPResponse) -> SpantreeError:
    body = response.read()
    status = response.status
    error_type = RetryableError if status in (408, 429) or status >= 500 else SpantreeError
    try:
        error = json.loads(body)["error"]
        code, message = error["code"], error["message"]
        # Nodes of release 0.2.0 say it only in the message.
        is_size_refusal = dict(error).get("is_size_refusal", "smaller request" in str(message))
    except (ValueError, LookupError, TypeError):
        code, message = "internal", f"status {status} with the body {body[:200]!r}"
        is_size_refusal = False
    # The client, not its user, chooses paths, the names of parameters and the value of `bulk`.
    if str(message).startswith(('path "', 'parameter "', 'bulk "')):
        message = f"the node may be older than this client; upgrade the nodes first: {message}"
    is_refusal = status == 503 and code in _REFUSAL_CODES
    if error_type is RetryableError and not is_refusal and code != "outcome_unknown":
        code = "internal"  # A proxy may have forwarded the request.
    failure = error_type(_CODES_BY_STATUS.get(status, str(code)), message)
    if isinstance(failure, RetryableError):
        failure.is_size_refusal = failure.code == "memory_full" and is_size_refusal
    return failure


class ConnectError(ConnectionError):
    """No connection was established, so no request was sent."""


class _Connection(http.client.HTTPConnection):
    sock: PollingSocket
    auto_open = 0  # A reconnection would bypass TLS and the verification of the cluster id.


class Endpoint:
    def __init__(self, url: Url, credentials: Credentials, cluster_id: str | None = None) -> None:
        """A discovered endpoint has a `cluster_id`, which each new connection verifies first."""
        self.url = url
        self.cluster_id = cluster_id
        self._credentials = credentials
        # Only a certificate authenticates a host that the user has not named.
        self._receives_token = is_confidential(url) if cluster_id is None else url.scheme == "https"
        self._idle_connections = IdlePool[_Connection]()

    def close_connections(self) -> None:
        for connection, _ in self._idle_connections.take_items():
            connection.sock.close_descriptor()

    @contextmanager
    def open_response(
        self,
        method: str,
        target: str,
        body: bytes | None,
        handle_wait: WaitHandler,
        min_generation: str = "",
    ) -> Iterator[http.client.HTTPResponse]:
        """Makes one attempt. Raises SpantreeError for any status but 200 and 202."""
        authorization = self._credentials.headers if self._receives_token else {}
        connection = self._take_connection(handle_wait)
        socket, is_reusable = connection.sock, False
        try:
            headers = {"Content-Type": "application/json", **authorization}
            if min_generation:
                headers["Spantree-Min-Generation"] = min_generation
            connection.request(method, target, body, headers)
            with connection.getresponse() as response:
                # http.client accepts the end of file as the end of the header.
                if socket.is_at_end_of_file:
                    raise http.client.RemoteDisconnected("the response ends inside its header")
                if response.status not in (200, 202):
                    error = _read_error(response)
                    if response.status == 401 and self._receives_token:
                        if self._credentials.reload_token(authorization):
                            raise RetryableError(error.code, error.message)
                    raise error
                yield response
                is_reusable = response.isclosed() and connection.sock is not None
        finally:
            if is_reusable:
                self._idle_connections.add_item(connection)
            else:
                socket.close_descriptor()

    def _take_connection(self, handle_wait: WaitHandler) -> _Connection:
        for connection, idle_s in self._idle_connections.take_items():
            # A write on a closed connection has an unknown outcome if its session has ended too.
            if idle_s < _MAX_CONNECTION_IDLE_S and connection.sock.is_reusable():
                connection.sock.handle_wait = handle_wait
                return connection
            connection.sock.close_descriptor()
        scheme, host, port = self.url
        tls_context = self._credentials.load_tls_context() if scheme == "https" else None
        connection = _Connection(host, port)
        try:
            connection.sock = PollingSocket(host, port, tls_context, handle_wait)
            if self.cluster_id is not None:
                self._verify_cluster_id(connection)
        except (OSError, http.client.HTTPException) as error:
            raise ConnectError(str(error)) from error
        return connection

    def _verify_cluster_id(self, connection: _Connection) -> None:
        socket, is_verified = connection.sock, False
        try:
            connection.request("GET", "/v1/cluster-id")
            with connection.getresponse() as response:
                is_verified = json.loads(response.read(1024))["cluster_id"] == self.cluster_id
            is_verified &= connection.sock is not None
        except (ValueError, LookupError, TypeError):
            pass  # Another kind of server has the address.
        finally:
            if not is_verified:
                socket.close_descriptor()
        if not is_verified:
            raise ConnectionError(f"the server is not a node of cluster {self.cluster_id}")

"""HTTP with pooled connections, retries and failover. Thread-safe."""

import http.client
import ipaddress
import json
import random
import ssl
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Generic, TypeVar
from urllib.parse import SplitResult, urlsplit

from ._errors import SpantreeError

Item = TypeVar("Item")

# A node closes an idle connection after 60 s.
_MAX_CONNECTION_IDLE_S = 20.0
# Replaces the timeout until any endpoint has accepted a connection.
_FIRST_CONNECTION_TIMEOUT_S = 3.0
_MAX_ATTEMPT_TIMEOUT_S = 30.0
_MAX_BODY_BYTES = 32 << 20
_TIMEOUT_S_PER_BODY_BYTE = 1e-6


class RetryableError(SpantreeError):
    """One attempt has failed."""


class IdlePool(Generic[Item]):
    """A stack of unused items, each with the time of its release."""

    def __init__(self) -> None:
        self._entries: list[tuple[Item, float]] = []

    def add_item(self, item: Item) -> None:
        self._entries.append((item, time.time()))

    def take_items(self) -> Iterator[tuple[Item, float]]:
        """Removes items one by one, and yields each with its idle time in seconds."""
        while True:
            try:
                item, release_time = self._entries.pop()
            except IndexError:
                return
            yield item, time.time() - release_time


class RetryState:
    """Of consecutive attempts of one request."""

    def __init__(self, timeout_s: float) -> None:
        self.timeout_s = timeout_s
        self.reset_failures()

    def reset_failures(self) -> None:
        self.first_failure_time: float | None = None
        self.attempt_timeout_s = 2.0
        self.delay_s = 0.01
        self.failure_count = 0
        self.may_be_applied = False


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _parse_endpoint(text: str, token: str | None, ca_file: str | None) -> SplitResult:
    url = urlsplit(text if "://" in text else f"{'https' if ca_file else 'http'}://{text}")
    if url.scheme not in ("http", "https") or not url.hostname or url.path[1:] or url.port == 0:
        raise ValueError(f"endpoint {text!r} is not http[s]://HOST:PORT")
    if token and url.scheme == "http" and not _is_loopback(url.hostname):
        raise ValueError(f"endpoint {text!r} would receive the token in clear text; use https")
    return url


def _read_error(response: http.client.HTTPResponse) -> SpantreeError:
    body = response.read()
    error_type = (
        RetryableError if response.status == 429 or response.status >= 500 else SpantreeError
    )
    try:
        error = json.loads(body)["error"]
        return error_type(error["code"], error["message"])
    except (ValueError, LookupError, TypeError):
        return error_type("internal", f"status {response.status} with the body {body[:200]!r}")


class Transport:
    def __init__(self, endpoints: Sequence[str], token: str | None, ca_file: str | None) -> None:
        if not endpoints:
            raise ValueError("endpoints is empty")
        self._urls = [_parse_endpoint(endpoint.strip(), token, ca_file) for endpoint in endpoints]
        self._pools = [IdlePool[http.client.HTTPConnection]() for _ in endpoints]
        self._headers = {"Content-Type": "application/json"}
        if token:
            if not token.isascii() or not token.isprintable():
                raise ValueError("token is not one line of ASCII text")
            self._headers["Authorization"] = f"Bearer {token}"
        uses_tls = any(url.scheme == "https" for url in self._urls)
        self._tls_context = ssl.create_default_context(cafile=ca_file) if uses_tls else None
        self._current_index = 0
        self._has_connected = False

    def close_connections(self) -> None:
        for pool in self._pools:
            for connection, _ in pool.take_items():
                connection.close()

    def send_request(
        self, target: str, body: bytes | None, state: RetryState
    ) -> tuple[http.client.HTTPMessage, bytes]:
        """Repeats a GET, or a POST of `body`, until it has the whole response."""
        if body and len(body) > _MAX_BODY_BYTES:
            raise SpantreeError("too_large", f"the request has {len(body)} bytes, above 32 MiB")
        while True:
            try:
                with self.open_response(target, body, state) as response:
                    return response.headers, response.read()
            except RetryableError as error:
                self.wait_before_retry(state, error)

    @contextmanager
    def open_response(
        self, target: str, body: bytes | None, state: RetryState
    ) -> Iterator[http.client.HTTPResponse]:
        """Makes one attempt. A RetryableError, also from the block, selects the next endpoint."""
        index = self._current_index
        connection = None
        try:
            timeout_s = state.attempt_timeout_s + len(body or b"") * _TIMEOUT_S_PER_BODY_BYTE
            connection = self._take_connection(index, timeout_s)
            connection.request("GET" if body is None else "POST", target, body, self._headers)
            with connection.getresponse() as response:
                if response.status != 200:
                    raise _read_error(response)
                yield response
                if response.isclosed() and connection.sock:
                    self._pools[index].add_item(connection)
                    connection = None
        except ssl.SSLCertVerificationError as error:
            message = f"{self._urls[index].geturl()}: {error}; check ca_file"
            raise SpantreeError("unauthenticated", message) from None
        except (OSError, http.client.HTTPException, RetryableError) as error:
            self._current_index = (index + 1) % len(self._urls)
            if isinstance(error, RetryableError):
                state.may_be_applied |= error.code in ("outcome_unknown", "internal")
                raise
            state.may_be_applied |= connection is not None
            if isinstance(error, TimeoutError):
                state.attempt_timeout_s = min(2 * state.attempt_timeout_s, _MAX_ATTEMPT_TIMEOUT_S)
            raise RetryableError("unavailable", f"{self._urls[index].geturl()}: {error!r}")
        finally:
            if connection:
                connection.close()

    def wait_before_retry(self, state: RetryState, error: RetryableError) -> None:
        """Raises a SpantreeError once the attempts have failed for the whole timeout."""
        state.first_failure_time = state.first_failure_time or time.monotonic()
        elapsed_s = time.monotonic() - state.first_failure_time
        is_unreachable = not self._has_connected and elapsed_s >= _FIRST_CONNECTION_TIMEOUT_S
        state.failure_count += 1
        if elapsed_s >= state.timeout_s or (
            is_unreachable and state.failure_count >= len(self._urls)
        ):
            raise SpantreeError(error.code, error.message) from None
        time.sleep(state.delay_s * random.SystemRandom().uniform(0.5, 1))
        state.delay_s = min(2 * state.delay_s, 0.5)

    def _take_connection(self, index: int, timeout_s: float) -> http.client.HTTPConnection:
        for connection, idle_s in self._pools[index].take_items():
            if idle_s < _MAX_CONNECTION_IDLE_S:
                connection.sock.settimeout(timeout_s)
                return connection
            connection.close()
        url = self._urls[index]
        if url.scheme == "https":
            connection = http.client.HTTPSConnection(
                url.netloc, timeout=timeout_s, context=self._tls_context
            )
        else:
            connection = http.client.HTTPConnection(url.netloc, timeout=timeout_s)
        connection.connect()
        self._has_connected = True
        return connection

"""Requests with retries and failover. Thread-safe."""

import functools
import http.client
import json
import logging
import random
import ssl
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, NamedTuple, TypeVar

from ._credentials import Credentials
from ._discovery import Discovery
from ._endpoint import ConnectError, Url, is_confidential
from ._errors import RetryableError, SizeRefusalError, SpantreeError
from ._process import ProcessLocal, release_lock_on_error
from ._selector import NodeSelector

Content = TypeVar("Content")

MAX_BODY_BYTES = 32 << 20
MAX_UPDATES_BODY_BYTES = 256 << 20  # Of a write or a what-if.
MIN_ATTEMPT_TIMEOUT_S = 2.0
_MAX_ATTEMPT_TIMEOUT_S = 30.0
_ATTEMPT_TIMEOUT_S_PER_BODY_BYTE = 1e-6
# Replaces the timeout until any endpoint has accepted a connection.
_FIRST_CONNECTION_TIMEOUT_S = 3.0
# Replaces it while a node lacks the memory for a request of this size. It covers several memory
# reports, since one from during an epoch understates the free memory.
_SIZE_REFUSAL_TIMEOUT_S = 5.0


class Request(NamedTuple):
    method: str
    target: str
    body: bytes | None = None
    # A node that is partitioned from the log would answer it.
    may_be_stale: bool = False


class RetryState:
    """Of consecutive attempts of one request. A `timeout_s` of 0 permits one whole attempt."""

    def __init__(self, timeout_s: float, max_attempt_count: int | None = None) -> None:
        self.timeout_s = timeout_s
        self.max_attempt_count = max_attempt_count
        self.restart_timeout()

    def restart_timeout(self) -> None:
        self.start_time = time.monotonic()
        # Both limit the time without progress, and double when they end an attempt. The second
        # applies only if the selector has a better node.
        self.attempt_timeout_s = MIN_ATTEMPT_TIMEOUT_S
        self.failover_timeout_s = 0.05
        self.delay_s = 0.005
        self.failure_count = 0
        self.may_be_applied = False
        # The last error response. It explains more than a later connection failure.
        self.refusal: SpantreeError | None = None
        self.untrusted_urls: set[Url] = set()
        self.last_failure_time: float | None = None
        # Of the retries that have got a size refusal. A busy node alternates with other errors.
        self.size_refused_s = 0.0
        self.has_warned = False

    def get_remaining_s(self) -> float:
        return self.start_time + self.timeout_s - time.monotonic()


def _warn_of_full_node(state: RetryState, failure: RetryableError) -> None:
    """The retries can last until an operator has added memory or disk space."""
    is_full = failure.code in ("memory_full", "disk_full")
    if is_full and not state.has_warned and state.get_remaining_s() > 0:
        state.has_warned = True
        logging.getLogger("spantree").warning("retrying until timeout_s expires: %s", failure)


def _parse_json(headers: Any, body: bytes) -> Any:
    return json.loads(body)


class Transport:
    def __init__(self, urls: Sequence[Url], credentials: Credentials, discover_nodes: bool) -> None:
        if not urls:
            raise ValueError("endpoints is empty")
        for url in urls:
            if credentials.headers and not is_confidential(url):
                raise ValueError(f"endpoint {url} would receive the token in clear text; use https")
        self._configured_urls = set(urls)
        self._discovery = Discovery(discover_nodes)
        self._selector = ProcessLocal(
            functools.partial(NodeSelector, urls, credentials, self._discovery)
        )
        self._has_connected = False
        # The value of Spantree-Min-Generation. Empty for generation 0, which all others continue.
        self._generation = ""
        self._lock = ProcessLocal(threading.RLock)

    def close_connections(self) -> None:
        self._selector.get_value().close_connections()

    def send_request(self, request: Request, state: RetryState) -> Any:
        """Returns the JSON of the response."""
        return self.fetch_response(request, state, _parse_json)

    def fetch_response(
        self,
        request: Request,
        state: RetryState,
        parse_response: Callable[[Any, bytes], Content],
    ) -> Content:
        """Repeats the request until `parse_response` accepts the headers and the body."""
        has_updates = request.target.startswith(("/v1/updates", "/v1/what-if"))
        max_bytes = MAX_UPDATES_BODY_BYTES if has_updates else MAX_BODY_BYTES
        if (byte_count := len(request.body or b"")) > max_bytes:
            message = f"the request has {byte_count} bytes, above {max_bytes >> 20} MiB"
            raise SpantreeError("too_large", message)
        while True:
            try:
                with self.open_response(request, state) as response:
                    body = response.read()
                    try:
                        return parse_response(response.headers, body)
                    except (ValueError, LookupError, TypeError):
                        # A proxy may end a body without a length early, or send a page of its own.
                        message = f"status 200 with the body {body[:200]!r}"
                        raise http.client.HTTPException(message) from None
            except RetryableError as error:
                self.wait_before_retry(state, error)

    @contextmanager
    def open_response(
        self, request: Request, state: RetryState
    ) -> Iterator[http.client.HTTPResponse]:
        """Makes one attempt. A RetryableError, also from the block, selects another node."""
        method, target, body, may_be_stale = request
        selector = self._selector.get_value()
        node = selector.select_node(may_be_stale)
        timeout_s = state.attempt_timeout_s + len(body or b"") * _ATTEMPT_TIMEOUT_S_PER_BODY_BYTE
        is_sent = False
        response_time: float | None = None
        expired_wait_s = 0.0

        def handle_wait(wait_s: float) -> None:
            nonlocal expired_wait_s
            # A response body that makes progress may take longer than the timeout.
            remaining_s = state.timeout_s - wait_s if response_time else state.get_remaining_s()
            if wait_s >= timeout_s or (state.timeout_s > 0 and remaining_s <= 0):
                state.attempt_timeout_s = min(2 * state.attempt_timeout_s, _MAX_ATTEMPT_TIMEOUT_S)
            elif selector.should_fail_over(node, wait_s) and wait_s >= state.failover_timeout_s:
                state.failover_timeout_s *= 2
            else:
                return
            expired_wait_s = wait_s
            raise TimeoutError(f"no response for {wait_s:.2f} s")

        try:
            self._discovery.refresh_if_due(node, handle_wait)
            is_sent, start_time = True, time.monotonic()
            generation = self._generation
            with node.open_response(method, target, body, handle_wait, generation) as response:
                self._record_generation(response.headers, generation)
                self._has_connected, response_time = True, time.monotonic()
                selector.record_response(node, start_time, is_confirmation=not may_be_stale)
                yield response
            return
        except RetryableError as error:
            self._has_connected = True
            state.may_be_applied |= error.code in ("outcome_unknown", "internal")
            state.refusal = failure = error
        except (OSError, http.client.HTTPException) as error:
            if isinstance(error.__cause__, ssl.SSLCertVerificationError):
                refusal = SpantreeError("unauthenticated", f"{node.url}: {error}; check ca_file")
                # Another node may have a valid certificate.
                if state.untrusted_urls >= {node.url, *self._configured_urls}:
                    raise refusal from None
                state.untrusted_urls.add(node.url)
                state.refusal = state.refusal or refusal
            if not isinstance(error, ConnectError):
                self._has_connected = True
                state.may_be_applied |= is_sent
            # They are probably broken too, and each would cost an attempt.
            node.close_connections()
            failure = RetryableError("unavailable", f"{node.url}: {error!r}")
        selector.record_failure(node)
        if response_time and state.failure_count == 0:
            # Otherwise a download that is longer than the timeout would have no retry.
            download_s = time.monotonic() - max(response_time, state.start_time) - expired_wait_s
            state.start_time += download_s
        raise failure

    @release_lock_on_error
    def _record_generation(self, headers: Any, sent_generation: str) -> None:
        """Raises RetryableError if `headers` may be from a generation that the client has left."""
        if (generation_id := headers["Spantree-Generation-Id"]) is None:
            return
        cluster_id = headers["Spantree-Cluster-Id"]
        generation = "" if generation_id == "0" else f"{cluster_id}/{generation_id}"
        if generation == self._generation:
            return
        with self._lock.get_value():
            # The node has only checked that its generation continues `sent_generation`.
            if self._generation not in (sent_generation, generation):
                message = (
                    f"generation {generation_id} has answered, but the client now uses another"
                )
                raise RetryableError("outcome_unknown", message)
            self._generation = generation

    def wait_before_retry(self, state: RetryState, failure: RetryableError) -> None:
        """Raises a SpantreeError once the timeout has expired."""
        now = time.monotonic()
        if failure.is_size_refusal:
            state.size_refused_s += now - (state.last_failure_time or now)
            if state.size_refused_s >= _SIZE_REFUSAL_TIMEOUT_S:
                raise SizeRefusalError(failure.code, failure.message) from None
        else:
            _warn_of_full_node(state, failure)
        state.last_failure_time = now
        state.failure_count += 1
        delay_s = state.delay_s * random.SystemRandom().uniform(0.5, 1)
        time.sleep(max(0, min(delay_s, state.get_remaining_s())))
        state.delay_s = min(1.3 * state.delay_s, 0.5)
        is_unreachable = (
            not self._has_connected
            and time.monotonic() - state.start_time >= _FIRST_CONNECTION_TIMEOUT_S
            and state.failure_count >= len(self._configured_urls)
        )
        was_last_attempt = state.failure_count == state.max_attempt_count
        if state.get_remaining_s() <= 0 or is_unreachable or was_last_attempt:
            error = state.refusal or failure
            is_size_refusal = isinstance(error, RetryableError) and error.is_size_refusal
            error_type = SizeRefusalError if is_size_refusal else SpantreeError
            raise error_type(error.code, error.message) from None

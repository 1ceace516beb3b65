"""Exactly-once writes, in the order of the calls. Thread-safe: a session has one request at a time.

A request that got no acknowledgement may still wait at a stalled node. Only the end of its session
prevents it from applying later, so each write first closes such sessions.
"""

import json
import multiprocessing.util
import sys
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import Any, Protocol
from urllib.parse import urlencode

from ._errors import LostVersionError, SizeRefusalError, SpantreeError
from ._idle_pool import IdlePool
from ._process import get_process_key
from ._transport import Request, RetryState, Transport

# Half of the default session timeout.
_MAX_SESSION_IDLE_S = 300.0
# These cover a failover. A session that is not closed expires.
_CLOSE_TIMEOUT_S = 0.5
_CLOSE_ATTEMPT_COUNT = 3


@dataclass
class Session:
    session_id: str
    next_sequence: int = 1
    last_version: int = 0


class WriteRequest(Protocol):
    parameters: str
    body: bytes

    def halve_rows(self, may_be_applied: bool) -> bool:
        """Keeps the first half of the rows, or returns False if the request must stay whole."""


class UnacknowledgedSessions:
    """The sessions whose last request has no acknowledgement. Forks and pickles keep them."""

    def __init__(self, abandoned_ids: Iterable[str] = ()) -> None:
        # A lock is held while its request's call runs. Unlike an exception handler, its release
        # cannot be skipped by a KeyboardInterrupt.
        self._locks = {session_id: threading.Lock() for session_id in abandoned_ids}

    def __reduce__(self) -> tuple[Any, ...]:
        return UnacknowledgedSessions, (self.list_abandoned_ids(),)

    def run_request(self, session_id: str, send_request: Callable[[], range]) -> range:
        """The session counts as abandoned if `send_request` raises any exception."""
        with (lock := threading.Lock()):
            self._locks[session_id] = lock
            versions = send_request()
            self.remove_session(session_id)
            return versions

    def list_abandoned_ids(self) -> list[str]:
        return [
            session_id
            for session_id, lock in self._locks.copy().items()
            # A request that has succeeded since the copy has removed its lock before releasing it.
            if not lock.locked() and self._locks.get(session_id) is lock
        ]

    def remove_session(self, session_id: str) -> None:
        self._locks.pop(session_id, None)


def _close_session(transport: Transport, session_id: str, state: RetryState | None = None) -> None:
    """Without `state` it gives up within a second."""
    state = state or RetryState(_CLOSE_TIMEOUT_S, _CLOSE_ATTEMPT_COUNT)
    transport.send_request(Request("DELETE", f"/v1/sessions/{session_id}"), state)


def _release_resources(
    transport: Transport, idle_sessions: IdlePool[Session], unacknowledged: UnacknowledgedSessions
) -> None:
    """Stops at the first session that the cluster does not close."""
    with suppress(SpantreeError):
        for session_id in unacknowledged.list_abandoned_ids():
            _close_session(transport, session_id)
            unacknowledged.remove_session(session_id)
        for session, _ in idle_sessions.take_items():
            _close_session(transport, session.session_id)
    transport.close_connections()


@contextmanager
def _report_as_not_applied() -> Iterator[None]:
    """For the requests before a write, whose unknown outcome is not that of any update."""
    try:
        yield
    except SpantreeError as error:
        if error.code == "outcome_unknown":
            raise SpantreeError("unavailable", error.message) from None
        raise


def _parse_versions(headers: Any, body: bytes) -> range:
    response = json.loads(body)
    if response == {}:  # The request had only an offset.
        return range(0)
    if "staged_version" in response:
        return range(response["first_staged_version"], response["staged_version"] + 1)
    return range(response["first_version"], response["version"] + 1)


def _parse_new_session(headers: Any, body: bytes) -> tuple[Any, Session]:
    return headers, Session(json.loads(body)["session"])


class SessionPool:
    """The sessions of one client in one process."""

    def __init__(
        self,
        transport: Transport,
        unacknowledged: UnacknowledgedSessions,
        check_cluster: Callable[[Any], None],
        check_lost_version: Callable[[int, float], None],
    ) -> None:
        """`check_cluster` gets the response headers of each new session, before its first write."""
        self._transport = transport
        self._unacknowledged = unacknowledged
        self._check_cluster = check_cluster
        self._check_lost_version = check_lost_version
        # A session is reused only after a success, so its next sequence is always known.
        self._idle_sessions = IdlePool[Session]()
        self._resources = transport, self._idle_sessions, unacknowledged
        # Unlike weakref.finalize, it also runs when a multiprocessing worker exits, and never
        # in a forked child.
        multiprocessing.util.Finalize(self, _release_resources, self._resources, exitpriority=0)

    def release_resources(self) -> None:
        """Closes the sessions and connections that are not in use."""
        _release_resources(*self._resources)

    def send_write(self, request: WriteRequest, state: RetryState) -> range:
        """Returns the versions. Only outcome_unknown or LostVersionError may follow an effect."""
        with _report_as_not_applied():
            self._close_abandoned_sessions(state)  # Its failure must not leak a taken session.
            session = self._take_session(state)
        is_new = session.next_sequence == 1
        try:
            versions = self._send_updates(session, request, state)
        except SpantreeError as error:
            if error.code != "session_expired" or is_new:
                raise
            return self.send_write(request, state)
        self._idle_sessions.add_item(session)
        return versions

    def send_write_in_session(
        self, session: Session, request: WriteRequest, state: RetryState
    ) -> range:
        """Like send_write. After a failure, `session` cannot be used again."""
        with _report_as_not_applied():
            self._close_abandoned_sessions(state)
        return self._send_updates(session, request, state)

    def _send_sequence(self, session: Session, request: WriteRequest, state: RetryState) -> range:
        """A halved request keeps its sequence, so it and a delayed whole one never both apply."""
        target = f"/v1/updates?session={session.session_id}&sequence={session.next_sequence}"
        while True:
            attempt = Request("POST", f"{target}&{request.parameters}", request.body)
            try:
                return self._transport.fetch_response(attempt, state, _parse_versions)
            except SizeRefusalError:
                if not request.halve_rows(may_be_applied := state.may_be_applied):
                    raise
            state.restart_timeout()
            state.may_be_applied = may_be_applied

    def _send_updates(self, session: Session, request: WriteRequest, state: RetryState) -> range:
        state.may_be_applied = False
        try:
            versions = self._unacknowledged.run_request(
                session.session_id, lambda: self._send_sequence(session, request, state)
            )
        except LostVersionError:
            raise
        except SpantreeError as error:
            # Every node gives an invalid request the same answer.
            if state.may_be_applied and error.code != "invalid_argument":
                if error.code in ("session_expired", "sequence_conflict") and session.last_version:
                    self._check_lost_version(session.last_version, max(state.get_remaining_s(), 0))
                raise SpantreeError("outcome_unknown", error.message) from None
            raise
        session.next_sequence += 1
        session.last_version = max(session.last_version, versions.stop - 1)
        return versions

    @contextmanager
    def open_dedicated_session(
        self, path: str, state: RetryState, **parameters: int
    ) -> Iterator[tuple[Session, Any]]:
        """Yields a new session, and the response to a POST that has it as a parameter."""
        with _report_as_not_applied():
            self._close_abandoned_sessions(state)
            session = self._open_session(state)
        process_key = get_process_key()
        try:
            target = f"{path}?{urlencode({'session': session.session_id, **parameters})}"
            with _report_as_not_applied():
                response = self._transport.send_request(Request("POST", target, b""), state)
            yield session, response
        finally:
            # The exit of a forked child must not end its parent's session. A finalizing interpreter
            # has stopped the threads that a request needs, so the session then expires.
            if process_key == get_process_key() and not sys.is_finalizing():
                with suppress(SpantreeError):
                    _close_session(self._transport, session.session_id)
                    self._unacknowledged.remove_session(session.session_id)

    def delete_source(self, path: str, state: RetryState) -> None:
        """The request ends its own session."""
        with _report_as_not_applied():
            session = self._open_session(state)
        self._transport.send_request(
            Request("DELETE", f"{path}?session={session.session_id}"), state
        )

    def renew_session(self, session: Session, state: RetryState) -> None:
        target = f"/v1/sessions/renew?session={session.session_id}"
        with _report_as_not_applied():
            self._transport.send_request(Request("POST", target, b""), state)

    def _close_abandoned_sessions(self, state: RetryState) -> None:
        for session_id in self._unacknowledged.list_abandoned_ids():
            _close_session(self._transport, session_id, state)
            self._unacknowledged.remove_session(session_id)

    def _take_session(self, state: RetryState) -> Session:
        for session, idle_s in self._idle_sessions.take_items():
            if idle_s < _MAX_SESSION_IDLE_S:
                return session
            _close_session(self._transport, session.session_id, state)
        return self._open_session(state)

    def _open_session(self, state: RetryState) -> Session:
        request = Request("POST", "/v1/sessions", b"")
        headers, session = self._transport.fetch_response(request, state, _parse_new_session)
        try:
            self._check_cluster(headers)
        except SpantreeError:
            _close_session(self._transport, session.session_id, state)
            raise
        return session

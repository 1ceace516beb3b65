"""Exactly-once writes. Thread-safe: a session has one request at a time."""

import json
import multiprocessing.util
from typing import NamedTuple

from ._errors import SpantreeError
from ._idle_pool import IdlePool
from ._transport import Request, RetryState, Transport

# Half of the default session timeout.
_MAX_SESSION_IDLE_S = 300.0
# These cover a failover. A session that is not closed expires.
_CLOSE_TIMEOUT_S = 0.5
_CLOSE_ATTEMPT_COUNT = 3


class _Session(NamedTuple):
    session_id: str
    next_sequence: int


def _close_sessions(transport: Transport, *pools: IdlePool[_Session]) -> None:
    """Stops at the first session that the cluster does not close."""
    for pool in pools:
        for session, _ in pool.take_items():
            request = Request("DELETE", f"/v1/sessions/{session.session_id}")
            try:
                transport.send_request(request, RetryState(_CLOSE_TIMEOUT_S, _CLOSE_ATTEMPT_COUNT))
            except SpantreeError:
                return


def _release_resources(transport: Transport, *pools: IdlePool[_Session]) -> None:
    _close_sessions(transport, *pools)
    transport.close_connections()


class SessionPool:
    """The sessions of one client in one process."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        # A session is reused only after a success, so its next sequence is always known.
        self._idle_sessions = IdlePool[_Session]()
        self._abandoned_sessions = IdlePool[_Session]()
        self._resources = transport, self._idle_sessions, self._abandoned_sessions
        # Unlike weakref.finalize, it also runs when a multiprocessing worker exits, and never
        # in a forked child.
        multiprocessing.util.Finalize(self, _release_resources, self._resources, exitpriority=0)

    def release_resources(self) -> None:
        """Closes the sessions and connections that are not in use."""
        _release_resources(*self._resources)

    def send_write(self, parameters: str, body: bytes, state: RetryState) -> range:
        """Returns the versions. After any error but outcome_unknown, nothing was applied."""
        session_id, sequence = session = self._take_session(state)
        target = f"/v1/updates?session={session_id}&sequence={sequence}&{parameters}"
        state.may_be_applied = False
        try:
            _, text = self._transport.send_request(Request("POST", target, body), state)
        except SpantreeError as error:
            self._abandoned_sessions.add_item(session)
            # Every node gives an invalid request the same answer.
            if state.may_be_applied and error.code != "invalid_argument":
                raise SpantreeError("outcome_unknown", error.message) from None
            if error.code != "session_expired" or sequence == 1:
                raise
            return self.send_write(parameters, body, state)
        response = json.loads(text)
        self._idle_sessions.add_item(_Session(session_id, sequence + 1))
        return range(response["first_version"], response["version"] + 1)

    def _take_session(self, state: RetryState) -> _Session:
        for session, idle_s in self._idle_sessions.take_items():
            if idle_s < _MAX_SESSION_IDLE_S:
                return session
            self._abandoned_sessions.add_item(session)
        _, text = self._transport.send_request(Request("POST", "/v1/sessions", b""), state)
        # The cluster has just responded, so this is unlikely to wait.
        _close_sessions(self._transport, self._abandoned_sessions)
        return _Session(json.loads(text)["session"], 1)

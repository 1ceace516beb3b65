"""Exactly-once writes. Thread-safe: a session has one request at a time."""

import json

from ._errors import SpantreeError
from ._transport import IdlePool, RetryState, Transport

# Half of the default session timeout.
_MAX_SESSION_IDLE_S = 300.0


class SessionPool:
    """A session returns to the pool only after a success, so its next sequence is always known."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._idle_sessions = IdlePool[tuple[str, int]]()

    def send_write(self, parameters: str, body: bytes, timeout_s: float) -> range:
        """Returns the versions. After any error but outcome_unknown, nothing was applied."""
        session, sequence = self._take_session(timeout_s)
        target = f"/v1/updates?session={session}&sequence={sequence}&{parameters}"
        state = RetryState(timeout_s)
        try:
            response = json.loads(self._transport.send_request(target, body, state)[1])
        except SpantreeError as error:
            # Every node gives an invalid request the same answer.
            if state.may_be_applied and error.code != "invalid_argument":
                raise SpantreeError("outcome_unknown", error.message) from None
            if error.code != "session_expired" or sequence == 1:
                raise
            return self.send_write(parameters, body, timeout_s)
        self._idle_sessions.add_item((session, sequence + 1))
        return range(response["first_version"], response["version"] + 1)

    def _take_session(self, timeout_s: float) -> tuple[str, int]:
        for session, idle_s in self._idle_sessions.take_items():
            if idle_s < _MAX_SESSION_IDLE_S:
                return session
        body = self._transport.send_request("/v1/sessions", b"", RetryState(timeout_s))[1]
        return json.loads(body)["session"], 1

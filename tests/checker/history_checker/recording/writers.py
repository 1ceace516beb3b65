"""Clients that write. The `role` of a recorded write states what the contract requires of it.

update       a request of a session, or its retry: refused only with 429, 503 or 504
old_retry    a retry from outside the 32-request window: the original versions, or refused
forbidden    a reused sequence, an unknown or ended session, or an invalid row: never accepted
sessionless  one no-op without a session, never retried: applied at most once
abandoned    one no-op of a job, never retried: applied exactly if the job counts it
idle_retry   a retry in an idle session: the original versions until the session expires
"""

import itertools
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from .client import RETRY_DELAY_S, Client, Context
from .transport import LONG_TIMEOUT_S, HttpRequest

RETRY_WINDOW = 32
# The connection closes before the response arrives, which drops the acknowledgement.
DISCONNECT_TIMEOUT_S = 0.0005
FAILOVER_TIMEOUT_S = 0.4

Write = dict[str, Any]


class Writer(Client):
    """One session at a time, with up to `max_in_flight` concurrent requests."""

    disconnect_probability = 0.04
    retry_delay_s = RETRY_DELAY_S

    def __init__(self, context: Context, marker_index: int, max_in_flight: int = 1) -> None:
        name = f"writer-{marker_index}"
        super().__init__(context, name)
        self._marker_index = marker_index
        self._senders = [Client(context, f"{name}.{index}") for index in range(max_in_flight)]
        self._executor = ThreadPoolExecutor(max_in_flight)
        self._request_numbers = itertools.count(1)
        self._session: str | None = None
        self._sequence = 0
        self._bulk_parameter: str | None = None
        self._site_names: dict[str, str] = {}  # By the site ids that they replace in a body.
        self._last_write_time = 0.0
        self._acknowledged: deque[Write] = deque(maxlen=2 * RETRY_WINDOW)
        # Half of the writers wait for a refusal; the others fail over at once and race with it.
        self._timeout_s = LONG_TIMEOUT_S if marker_index % 2 else FAILOVER_TIMEOUT_S

    def run_load(self, interval_s: float, write_probability: float = 1.0) -> None:
        """A low `write_probability` keeps retrying requests that truncation has removed."""
        while self.wait_for_next_iteration(interval_s):
            self.context.writers_enabled.wait()
            idle_s = time.monotonic() - self._last_write_time
            must_write = idle_s > self.context.manifest.session_timeout_s / 4
            if not self._acknowledged or self.generator.random() < write_probability or must_write:
                request_count = self.generator.choice((1, 2, 3, 4, len(self._senders)))
                self.write_requests([None] * min(request_count, len(self._senders)))
            if self._acknowledged and self.generator.random() < max(0.25, 1 - write_probability):
                self._send_probe()

    def write_after_stop(self, done_event: threading.Event) -> None:
        """Writes while the other writers stop, so that only the service can cause a stall."""
        self.wait_for_next_iteration(float("inf"))
        while not done_event.wait(0.1):
            self.context.writers_enabled.wait()
            self.write_requests([[self.workload.make_noop_update()]])

    def write_requests(self, batches: list[list[str] | None]) -> bool:
        """Writes `batches` concurrently (None: random rows). Returns whether all were accepted."""
        if self._session is None and not self._open_session():
            return False
        sequences = range(self._sequence + 1, self._sequence + 1 + len(batches))
        self._sequence += len(batches)
        self._last_write_time = time.monotonic()
        results = list(self._executor.map(self._resolve_write, self._senders, sequences, batches))
        writes = [write for write in results if write is not None]
        if len(writes) < len(batches):
            self._session = None
            self._acknowledged.clear()
            return False
        self._acknowledged.extend(writes)
        return True

    def _open_session(self) -> bool:
        operation = self.send_until_final("session", HttpRequest("/v1/sessions", ""), {})
        if operation.status == 200:
            self._session, self._sequence = operation.response["session"], 0
        return operation.status == 200

    def _make_write(self, sender: Client, sequence: int, rows: list[str] | None) -> Write:
        request_number = next(self._request_numbers)
        updates = list(rows or self.workload.generate_updates(sender.generator))
        # The marker replaces a tree link, which would end every bulk run.
        if not self._bulk_parameter:
            marker = self.workload.make_marker_update(self._marker_index, request_number)
            updates.insert(sender.generator.randint(0, len(updates)), marker)
        return {
            "role": "update",
            "id": f"{self._marker_index}/{request_number}",
            "session": self._session,
            "sequence": sequence,
            "updates": updates,
            **({"bulk": self._bulk_parameter} if self._bulk_parameter else {}),
            **({"site_names": self._site_names} if self._site_names else {}),
        }

    def _resolve_write(self, sender: Client, sequence: int, rows: list[str] | None) -> Write | None:
        """Retries until `sequence` is accepted or finally refused, then reads its own write."""
        write = self._make_write(sender, sequence, rows)
        outcome_unknown = False
        node = None
        while sender.may_retry():
            disconnect = sender.generator.random() < self.disconnect_probability
            timeout_s = DISCONNECT_TIMEOUT_S if disconnect else self._timeout_s
            node = sender.choose_node(excluded_node=node)
            operation = sender.send_write(node, write, timeout_s)
            if operation.is_success():
                if sender.generator.random() < 0.15 and not self._bulk_parameter:
                    self._read_own_write(sender, operation.get_version())
                return write
            if operation.is_final_refusal():
                return None
            outcome_unknown |= operation.is_outcome_unknown()
            if not outcome_unknown:
                # Different rows under the same sequence expose a refused attempt that was applied.
                write = self._make_write(sender, sequence, rows)
            if not disconnect:
                time.sleep(self.retry_delay_s)
        return None

    def _read_own_write(self, sender: Client, version: int) -> None:
        queries = [self.workload.generate_query(sender.generator) for _ in range(3)]
        min_version, is_local = sender.choose_read_options(version)
        sender.send_read(sender.choose_node(), queries, min_version, FAILOVER_TIMEOUT_S, is_local)

    def _send_probe(self) -> None:
        """Sends one request that must not change the graph."""
        age = self.generator.randrange(len(self._acknowledged))
        write = self._acknowledged[-1 - age]
        forbidden = {
            **write,
            "role": "forbidden",
            "id": "forbidden",
            "updates": [self.workload.make_forbidden_update(), *write["updates"][1:]],
        }
        sample = self.generator.random()
        if sample < 0.1:
            write = forbidden
        elif sample < 0.15:
            invalid_row = f"reprice,{self.workload.first_id},,,NaN"
            updates = [*forbidden["updates"], invalid_row]
            write = {**forbidden, "sequence": self._sequence + 1, "updates": updates}
        elif sample < 0.18:
            write = {**forbidden, "session": make_unknown_session(write["session"]), "sequence": 1}
        elif sample < 0.35 and self.context.manifest.exclusive:
            updates = [self.workload.make_noop_update()]
            identifier = f"{self._marker_index}/{next(self._request_numbers)}"
            write = {"role": "sessionless", "id": identifier, "updates": updates}
        elif age >= RETRY_WINDOW:
            write = {**write, "role": "old_retry"}
        self.send_write(self.choose_node(), write, self._timeout_s)


class LargeRequestWriter(Writer):
    """Its requests are streamed through relays: by the leader, or the largest by their node."""

    disconnect_probability = 0.25
    retry_delay_s = 0.3  # Each attempt is recorded with all its rows.

    def write_requests(self, batches: list[list[str] | None]) -> bool:
        return super().write_requests([rows or self._generate_rows() for rows in batches])

    def _generate_rows(self) -> list[str]:
        rows: list[str] = []
        while len(rows) < 10_000:
            rows += self.workload.generate_updates(self.generator)
        row_count = self.generator.choice((1500, self.context.options.max_large_request_rows))
        # One row is left for the marker.
        return self.generator.choices(rows, k=row_count - 1)


def make_unknown_session(session: str) -> str:
    """Returns a token of the same length that the cluster has not issued."""
    return "7" * len(session) if len(session) > 8 else "7" * 18

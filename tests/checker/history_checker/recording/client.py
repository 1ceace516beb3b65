"""The public API as recorded calls, and the state that the clients of one process share."""

import random
import threading
import time
from collections import deque
from collections.abc import MutableSequence
from dataclasses import dataclass, field
from multiprocessing.synchronize import Event
from typing import Any

from ..history import Manifest, Operation, OperationLog
from .encoding import encode_read, encode_write
from .transport import LONG_TIMEOUT_S, SHORT_TIMEOUT_S, HttpRequest, Transport
from .workload import Query, Workload

STOP_POLL_INTERVAL_S = 0.2
RETRY_DELAY_S = 0.03


@dataclass(frozen=True)
class LoadOptions:
    site_count: int
    write_rate: float  # Iterations per second, over all writers.
    read_rate: float  # Requests per second, over all readers.
    export_interval_s: float
    feature_interval_s: float  # Between the requests of each client of a secondary feature.
    resolve_timeout_s: float  # How long clients keep retrying after the stop event.
    has_binary_bodies: bool = False
    has_bulk_writes: bool = False
    max_large_request_rows: int = 0
    read_token: str | None = None


@dataclass
class Context:
    manifest: Manifest
    options: LoadOptions
    log: OperationLog
    stop_event: Event
    # By node, shared between the processes: 1 if its last probe got a response.
    probe_results: MutableSequence[int]
    highest_version: int = 0  # Racy by design: any version seen is a valid `min_version`.
    # (first_version, version) of the latest successful writes.
    acknowledged_ranges: deque[tuple[int, int]] = field(default_factory=lambda: deque(maxlen=512))
    # The bulk writer clears it during an import.
    writers_enabled: threading.Event = field(default_factory=threading.Event)

    def __post_init__(self) -> None:
        self.writers_enabled.set()

    def list_nodes(self) -> list[int]:
        """Returns all nodes but the transient ones that are not running."""
        transient_nodes = self.manifest.transient_nodes
        results = enumerate(self.probe_results)
        return [node for node, result in results if result or node not in transient_nodes]


class Client:
    """One sequential client. Not thread-safe."""

    def __init__(self, context: Context, name: str) -> None:
        self.context = context
        self.transport = Transport(context.manifest, context.log, name)
        self.generator = random.Random(f"{context.manifest.seed}/{name}")
        self.workload = Workload(context.manifest.first_id, context.options.site_count)
        self._deadline: float | None = None

    def choose_node(self, excluded_node: int | None = None) -> int:
        nodes = self.context.list_nodes()
        return self.generator.choice([node for node in nodes if node != excluded_node] or nodes)

    def wait_for_next_iteration(self, mean_interval_s: float) -> bool:
        """Returns False once the stop event is set."""
        deadline = time.monotonic() + mean_interval_s * self.generator.uniform(0.5, 1.5)
        while not self.context.stop_event.is_set():
            if (remaining_s := deadline - time.monotonic()) <= 0:
                return True
            time.sleep(min(remaining_s, STOP_POLL_INTERVAL_S))
        return False

    def may_retry(self) -> bool:
        """Returns True until `resolve_timeout_s` after this client saw the stop event."""
        if self._deadline is None and self.context.stop_event.is_set():
            self._deadline = time.monotonic() + self.context.options.resolve_timeout_s
        return self._deadline is None or time.monotonic() < self._deadline

    def send_to_any_node(
        self,
        kind: str,
        request: HttpRequest,
        description: dict[str, Any],
        timeout_s: float = SHORT_TIMEOUT_S,
    ) -> Operation:
        return self.transport.send_request(
            kind, self.choose_node(), request, description, timeout_s
        )

    def send_until_final(
        self, kind: str, request: HttpRequest, description: dict[str, Any]
    ) -> Operation:
        """Retries until a success, a final refusal or the resolve timeout."""
        while True:
            operation = self.send_to_any_node(kind, request, description)
            if operation.status == 200 or operation.is_final_refusal() or not self.may_retry():
                return operation
            time.sleep(RETRY_DELAY_S)

    def send_write(self, node: int, write: dict[str, Any], timeout_s: float) -> Operation:
        """Sends `write["updates"]` in a random encoding, with the parameters that `write` has."""
        if self.context.options.has_binary_bodies and self.generator.random() < 0.5:
            encoding = "binary"
        else:
            encoding = "csv" if self.generator.random() < 0.3 else "json"
        request = encode_write(write, encoding)
        operation = self.transport.send_request("write", node, request, write, timeout_s)
        if operation.is_success():
            self.context.acknowledged_ranges.append(operation.get_version_range())
        return self._track_version(operation)

    def choose_read_options(self, version: int) -> tuple[int | None, bool]:
        """Returns min_version and is_local of a read that must include `version`."""
        return self.generator.choice([(None, False), (0, False), (version, True), (version, True)])

    def send_read(
        self,
        node: int,
        queries: list[Query],
        min_version: int | None = None,
        timeout_s: float = LONG_TIMEOUT_S,
        is_local: bool = False,
    ) -> Operation:
        """Sends one query to its own resource, or several as a batch."""
        description = {"queries": queries, "min_version": min_version, "is_local": is_local}
        request = encode_read(queries, min_version, is_local)
        return self._track_version(
            self.transport.send_request("read", node, request, description, timeout_s)
        )

    def _track_version(self, operation: Operation) -> Operation:
        if operation.is_success():
            version = operation.get_version()
            self.context.highest_version = max(self.context.highest_version, version)
        return operation

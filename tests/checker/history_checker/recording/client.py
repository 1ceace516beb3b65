"""The public API as recorded calls, and the state that the clients of one process share."""

import json
import random
import threading
import time
from collections.abc import MutableSequence
from dataclasses import dataclass, field
from multiprocessing.synchronize import Event
from typing import Any
from urllib.parse import urlencode

from ..graph import UPDATE_FIELDS
from ..history import Manifest, Operation, OperationLog
from .binary_body import BINARY_CONTENT_TYPE, encode_row
from .transport import LONG_TIMEOUT_S, HttpRequest, Transport
from .workload import Query, Workload

QUERY_FIELDS = ("type", "link_id"), ("type", "site_a", "site_b")
# The final writes wait for the last writer to stop, and the checks count that time as a stall.
STOP_POLL_INTERVAL_S = 0.2


@dataclass(frozen=True)
class LoadOptions:
    site_count: int
    write_rate: float  # Iterations per second, over all writers.
    read_rate: float  # Requests per second, over all readers.
    export_interval_s: float
    resolve_timeout_s: float  # How long clients keep retrying after the stop event.
    has_binary_bodies: bool = False
    has_bulk_writes: bool = False


@dataclass
class Context:
    manifest: Manifest
    options: LoadOptions
    log: OperationLog
    stop_event: Event
    # By node, shared between the processes: 1 if its last probe got a response.
    probe_results: MutableSequence[int]
    highest_version: int = 0  # Racy by design: any version seen is a valid `min_version`.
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

    def send_write(self, node: int, write: dict[str, Any], timeout_s: float) -> Operation:
        """Sends `write["updates"]` in a random encoding, with the parameters that `write` has."""
        identity = {key: write[key] for key in ("session", "sequence") if key in write}
        mode = {"bulk": write["bulk"]} if "bulk" in write else {}
        target = f"/v1/updates?{urlencode(identity | mode)}".rstrip("?")
        if self.context.options.has_binary_bodies and self.generator.random() < 0.5:
            encoded_rows = b"".join(map(encode_row, write["updates"]))
            request = HttpRequest(target, encoded_rows, BINARY_CONTENT_TYPE)
        elif self.generator.random() < 0.3:
            body = "\n".join([",".join(UPDATE_FIELDS), *write["updates"], ""])
            request = HttpRequest(target, body, "text/csv")
        else:
            updates = [encode_update(row) for row in write["updates"]]
            target = f"/v1/updates?{urlencode(mode)}".rstrip("?")
            request = HttpRequest(target, json.dumps({**identity, "updates": updates}))
        description = {**write, "timeout_s": timeout_s}
        return self._track_version(
            self.transport.send_request("write", node, request, description, timeout_s)
        )

    def send_read(
        self,
        node: int,
        queries: list[Query],
        min_version: int | None = None,
        timeout_s: float = LONG_TIMEOUT_S,
    ) -> Operation:
        """Sends one query to its own resource, or several to `/v1/queries`."""
        description = {"queries": queries, "min_version": min_version, "timeout_s": timeout_s}
        request = encode_read(queries, min_version)
        return self._track_version(
            self.transport.send_request("read", node, request, description, timeout_s)
        )

    def _track_version(self, operation: Operation) -> Operation:
        if operation.status == 200:
            version = operation.get_version()
            self.context.highest_version = max(self.context.highest_version, version)
        return operation


def encode_update(row: str) -> dict[str, str]:
    return {name: value for name, value in zip(UPDATE_FIELDS, row.split(",")) if value}


def encode_query(query: Query) -> dict[str, str]:
    return dict(zip(QUERY_FIELDS[query[0] == "path_max"], map(str, query)))


def encode_read(queries: list[Query], min_version: int | None) -> HttpRequest:
    parameters: dict[str, str | int] = {} if min_version is None else {"min_version": min_version}
    body = None
    if len(queries) > 1:
        path, body = "/v1/queries", json.dumps({"queries": list(map(encode_query, queries))})
    elif queries[0][0] == "total":
        path = "/v1/tree"
    elif queries[0][0] == "in_tree":
        path = f"/v1/tree/links/{queries[0][1]}"
    else:
        path = "/v1/tree/path-max"
        parameters.update(site_a=queries[0][1], site_b=queries[0][2])
    return HttpRequest(f"{path}?{urlencode(parameters)}".rstrip("?"), body)

"""The record on disk: a manifest, one JSON Lines file per recording process, and the faults."""

import csv
import json
import threading
from collections.abc import Iterable, Iterator
from dataclasses import asdict, dataclass, field, fields
from pathlib import Path
from typing import Any, NamedTuple

FORMAT_VERSION = 2
MANIFEST_FILE = "manifest.json"
FAULTS_FILE = "faults.csv"
FAULT_COLUMNS = ("start_unix_s", "end_unix_s", "kind", "target")
IDS_PER_RECORD = 1 << 16

# Kinds of the rows in a fault file that are no faults. Their target lists endpoint indexes.
JOIN_EVENT = "join"  # The nodes were first started.
LEAVE_EVENT = "leave"  # Their removal was requested.
FOREST_EVENT = "forest"  # They had serving forest replicas throughout the interval.
ROLLBACK_EVENT = "rollback"  # At its end, their directories were replaced by copies from its start.
EVENT_KINDS = (JOIN_EVENT, LEAVE_EVENT, FOREST_EVENT, ROLLBACK_EVENT)

# Values of Operation.status besides HTTP status codes.
NOT_SENT = -1
NO_RESPONSE = 0

# Key of Operation.response, present only if a reused connection got ECONNRESET before the response
# header. Its value is the time at which that connection completed its previous response.
IDLE_SINCE_KEY = "reset_connection_idle_since"
# Key of Operation.request: when the header of a link export's 200 response arrived.
STREAM_START_KEY = "stream_start"
SLOT_QUERY_TYPES = ("link", "tolerance", "what_if", "link_export", "graph_export")


@dataclass(frozen=True)
class Manifest:
    endpoints: list[str]
    seed: int
    first_id: int  # The record owns link and site ids in [first_id, first_id + IDS_PER_RECORD).
    exclusive: bool  # The cluster started empty and has no other writer.
    clock_offset_s: float  # Unix time minus monotonic time, fixed when recording starts.
    forest_nodes: list[int] = field(default_factory=list)
    transient_nodes: list[int] = field(default_factory=list)  # They may join or leave.
    session_timeout_s: float = 600.0  # The nodes' --session-timeout.
    bulk_idle_timeout_s: float = 3.0  # The nodes' --bulk-idle-timeout.
    format_version: int = FORMAT_VERSION

    def owns_id(self, identifier: int) -> bool:
        return 0 <= identifier - self.first_id < IDS_PER_RECORD


@dataclass(slots=True)
class Operation:
    """One attempt at one node, or one line of a watch stream. Times are Unix seconds."""

    kind: str  # The type of request, such as write, read or export; epoch for a line of a watch.
    client: str
    node: int
    start: float
    end: float
    status: int
    request: dict[str, Any]
    response: Any

    def is_success(self) -> bool:
        return self.status == 200 or self.is_staged_write()

    def is_staged_write(self) -> bool:
        return self.kind == "write" and self.status == 202

    def get_version(self) -> int:
        version: int = self.response["staged_version" if self.is_staged_write() else "version"]
        return version

    def get_version_range(self) -> tuple[int, int]:
        """Returns the first and the last version of a successful write."""
        name = "first_staged_version" if self.is_staged_write() else "first_version"
        return self.response[name], self.get_version()

    def get_error_code(self) -> str | None:
        error = self.response.get("error") if isinstance(self.response, dict) else None
        return error.get("code") if isinstance(error, dict) else None

    def is_bulk_write(self) -> bool:
        """A bulk write is durable, but need not be visible. One with status 200 must be."""
        return self.is_staged_write() and all(
            row.startswith("put,") for row in self.request["updates"]
        )

    def is_local_read(self) -> bool:
        """Every other read is linearizable, also with a min_version."""
        return bool(self.request.get("is_local"))

    def is_slot_query(self) -> bool:
        """Returns whether the answer may need the shards, besides a forest replica."""
        if self.kind == "read":
            return self.request["queries"][0][0] in SLOT_QUERY_TYPES
        return self.kind == "no_ops"

    def is_outcome_unknown(self) -> bool:
        return self.status == NO_RESPONSE or (self.status >= 500 and self.status != 503)

    def is_final_refusal(self) -> bool:
        return 400 <= self.status < 500 and self.status != 429

    def is_session_refusal(self) -> bool:
        return self.is_final_refusal() and "session" in (self.get_error_code() or "")

    def __str__(self) -> str:
        return (
            f"{self.kind} by {self.client} at node {self.node} [{self.start:.3f}, {self.end:.3f}]"
            f" {json.dumps(self.request):.300} -> {self.status} {json.dumps(self.response):.300}"
        )


OPERATION_FIELDS = [each.name for each in fields(Operation)]


class Fault(NamedTuple):
    start: float
    end: float
    kind: str
    target: str


@dataclass
class History:
    manifest: Manifest
    operations: list[Operation]
    faults: list[Fault]
    # (first_version, version) of the other writers' requests, or None if they are not known.
    foreign_ranges: list[tuple[int, int]] | None = None
    events: list[Fault] = field(default_factory=list)
    # The rows of the other writers' time_series.csv.
    time_series: list[dict[str, str]] = field(default_factory=list)

    def select_events(self, kind: str, node: int) -> list[Fault]:
        return [
            each for each in self.events if each.kind == kind and str(node) in each.target.split()
        ]

    def select_operations(self, *kinds: str) -> list[Operation]:
        return [operation for operation in self.operations if operation.kind in kinds]

    def select_successes(self, *kinds: str) -> list[Operation]:
        return [each for each in self.operations if each.is_success() and each.kind in kinds]

    def select_visible_successes(self, *kinds: str) -> list[Operation]:
        """Returns the successes whose versions later reads must include."""
        return [each for each in self.select_successes(*kinds) if not each.is_bulk_write()]


class OperationLog:
    """Appends operations to one file of a record. Thread-safe."""

    def __init__(self, directory: Path, name: str) -> None:
        self._file = (directory / f"{name}.jsonl").open("w", buffering=1)
        self._lock = threading.Lock()

    def append_operation(self, operation: Operation) -> None:
        values = [getattr(operation, name) for name in OPERATION_FIELDS]
        line = json.dumps(values, separators=(",", ":")) + "\n"
        with self._lock:
            self._file.write(line)


def write_manifest(directory: Path, manifest: Manifest) -> None:
    (directory / MANIFEST_FILE).write_text(json.dumps(asdict(manifest), indent=2) + "\n")


def read_operations(directory: Path, name: str = "*") -> Iterator[Operation]:
    for path in sorted(directory.glob(f"{name}.jsonl")):
        with path.open() as lines:
            # A line without a newline is the torn tail of a recorder that was killed.
            yield from (Operation(*json.loads(line)) for line in lines if line.endswith("\n"))


def read_csv_rows(path: Path) -> Iterator[dict[str, str]]:
    with path.open(newline="") as file:
        yield from csv.DictReader(file)


def read_faults(path: Path) -> list[Fault]:
    """Reads a fault file, whose header is optional."""
    with path.open(newline="") as file:
        rows = [row for row in csv.reader(file) if row and row[0] != FAULT_COLUMNS[0]]
    return sorted(Fault(float(row[0]), float(row[1]), row[2], " ".join(row[3:])) for row in rows)


def write_faults(path: Path, faults: Iterable[Fault]) -> None:
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([FAULT_COLUMNS, *faults])


def read_history(
    directory: Path, faults_path: Path | None, range_paths: list[Path], series_paths: list[Path]
) -> History:
    manifest = Manifest(**json.loads((directory / MANIFEST_FILE).read_text()))
    if manifest.format_version != FORMAT_VERSION:
        raise ValueError(f"format_version is {manifest.format_version}, expected {FORMAT_VERSION}")
    if faults_path is None and (directory / FAULTS_FILE).exists():
        faults_path = directory / FAULTS_FILE
    operations = sorted(read_operations(directory), key=lambda operation: operation.end)
    history = History(manifest, operations, [])
    for row in read_faults(faults_path) if faults_path else []:
        (history.events if row.kind in EVENT_KINDS else history.faults).append(row)
    history.time_series = [row for path in series_paths for row in read_csv_rows(path)]
    if range_paths:
        history.foreign_ranges = [
            (int(row["first_version"]), int(row["version"]))
            for path in range_paths
            for row in read_csv_rows(path)
        ]
    return history

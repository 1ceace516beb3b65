"""Real-time order: linearizability, monotonic reads, read-your-writes and `min_version`.

Every response names a version, so linearizability needs no search: an operation must be ordered
after the highest version that any operation had returned before it started.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable

from ..history import History, Operation
from .report import Report
from .writes import Request


class VersionTimeline:
    """The highest version returned up to each time, from successes in order of completion."""

    def __init__(self, successes: Iterable[Operation]) -> None:
        self._operations: list[Operation] = []
        self._times: list[float] = []
        self._versions: list[int] = []
        for operation in successes:
            if not self._versions or operation.get_version() > self._versions[-1]:
                self._operations.append(operation)
                self._times.append(operation.end)
                self._versions.append(operation.get_version())

    def find_highest_before(self, time: float) -> Operation | None:
        index = bisect_left(self._times, time)
        return self._operations[index - 1] if index else None

    def find_first_reaching(self, version: int) -> Operation | None:
        index = bisect_left(self._versions, version)
        return self._operations[index] if index < len(self._operations) else None

    def expect_not_older(
        self, promise: str, version: int, time: float, operation: Operation, report: Report
    ) -> None:
        """Checks that `version` is at least the highest version returned before `time`."""
        if earlier := self.find_highest_before(time):
            message = "the second operation is ordered before the first"
            report.expect(promise, version >= earlier.get_version(), message, earlier, operation)


def check_client_order(operations: list[Operation], report: Report) -> None:
    """Checks one client's reads, except local ones with a `min_version` below what it had seen."""
    timelines = {
        "monotonic": VersionTimeline(each for each in operations if each.kind == "read"),
        "read_your_writes": VersionTimeline(each for each in operations if each.kind == "write"),
    }
    for read in (operation for operation in operations if operation.kind == "read"):
        min_version = read.request["min_version"] or 0
        for promise, timeline in timelines.items():
            earlier = timeline.find_highest_before(read.start)
            if earlier and (not read.is_local_read() or min_version >= earlier.get_version()):
                timeline.expect_not_older(promise, read.get_version(), read.start, read, report)


def check_ordering(history: History, requests: list[Request], report: Report) -> None:
    kinds = (
        "write",
        "read",
        "export",
        "epoch",
        "backup",
        "watch_probe",
        "snapshot_create",
        "snapshot_diff",
    )
    timeline = VersionTimeline(history.select_successes(*kinds))
    for request in requests:
        if request.successes:
            previous_version = request.get_range()[0] - 1
            timeline.expect_not_older(
                "linearizable_writes", previous_version, request.start, request.successes[0], report
            )
    successes = history.select_visible_successes(*kinds)
    timeline = VersionTimeline(successes)
    operations_by_client = defaultdict(list)
    for operation in successes:
        operations_by_client[operation.client].append(operation)
        if operation.kind in ("write", "epoch"):
            continue
        version, min_version = operation.get_version(), operation.request.get("min_version")
        if not operation.is_local_read():
            promise = (
                "linearizable_reads" if min_version is None else "linearizable_with_min_version"
            )
            timeline.expect_not_older(promise, version, operation.start, operation, report)
        if min_version is not None:
            message = "the version is below min_version"
            report.expect("min_version_respected", version >= min_version, message, operation)
    for operations in operations_by_client.values():
        check_client_order(operations, report)

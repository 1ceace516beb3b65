"""A snapshot answers at exactly its version, survives the loss of one node, and ends.

checks/answers.py compares the content of those answers.
"""

import math
from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass, field
from itertools import islice

from ..history import LEAVE_EVENT, History, Operation
from .availability import find_exemption
from .periods import FAULT_START_MARGIN_S, Periods
from .report import Report
from .writes import Request, select_acknowledged

READ_KINDS = ("snapshot_read", "snapshot_export", "snapshot_diff")
# These end or cut off one node at most, or, for partition_all, end none and let none be replaced.
SURVIVED_FAULTS = (
    "kill kill_in_recovery pause pause_long partition partition_one_way partition_all clock_skew"
    " bit_flip bit_flip_running power_loss empty_disk old_disk slow_disk full_disk failed_sync"
).split()
# After a node is ready, for its copy of the snapshots.
COPY_LIMIT_S = 3.0
# A node starts a ttl_s, or applies a request without a response, at most this long after its start.
APPLY_LIMIT_S = 6.0


@dataclass
class Snapshot:
    creation: Operation
    renewals: list[Operation] = field(default_factory=list)  # With any outcome.
    releases: list[Operation] = field(default_factory=list)

    def must_exist(self, read: Operation) -> bool:
        grants = [self.creation, *(each for each in self.renewals if each.status == 200)]
        return not any(release.start < read.end for release in self.releases) and any(
            grant.end < read.start and read.end < grant.start + grant.request["ttl_s"]
            for grant in grants
        )


def may_cover(grant: Operation, read: Operation) -> bool:
    """Returns whether a creation or a renewal may be in effect during `read`."""
    apply_time = grant.end if grant.status in (200, 410) else grant.start + APPLY_LIMIT_S
    return grant.start < read.end and read.start < apply_time + grant.request["ttl_s"]


def group_snapshots(history: History) -> dict[int, list[Snapshot]]:
    """Returns them by version."""
    creations = history.select_successes("snapshot_create")
    by_id = {creation.response["snapshot_id"]: Snapshot(creation) for creation in creations}
    for change in history.select_operations("snapshot_renew", "snapshot_release"):
        snapshot = by_id[change.request["snapshot_id"]]
        is_renewal = change.kind == "snapshot_renew"
        (snapshot.renewals if is_renewal else snapshot.releases).append(change)
    by_version = defaultdict(list)
    for snapshot in by_id.values():
        by_version[snapshot.creation.get_version()].append(snapshot)
    return by_version


def must_survive(snapshot: Snapshot, end: float, history: History, periods: Periods) -> bool:
    start = snapshot.creation.start
    faults = [
        fault
        for fault in history.faults
        if fault.start - FAULT_START_MARGIN_S < end
        and start < fault.end + periods.measure_recovery(fault) + COPY_LIMIT_S
    ]
    if not faults:
        return True
    has_removal = any(each.kind == LEAVE_EVENT and each.start < end for each in history.events)
    return (
        len(faults) == 1
        and faults[0].kind in SURVIVED_FAULTS
        and snapshot.creation.response["replica_count"] >= 2
        and not has_removal
    )


def must_have_ended(read: Operation, snapshots: list[Snapshot], periods: Periods) -> bool:
    """A fault can keep a release from a replica, or slow its clock."""
    for snapshot in snapshots:
        releases = [
            each for each in snapshot.releases if each.status == 200 and each.end < read.start
        ]
        grants = (snapshot.creation, *snapshot.renewals)
        if not releases and any(may_cover(grant, read) for grant in grants):
            return False
        if not periods.is_healthy((releases or grants)[0].start, read.end):
            return False
    return True


class FailedCreations:
    """A creation without a success may have left a snapshot, of a version that nobody knows."""

    def __init__(self, history: History, requests: list[Request]) -> None:
        creations = history.select_operations("snapshot_create")
        self._creations = [each for each in creations if each.status != 200]
        self._requests = select_acknowledged(requests)

    def select_creations(self, version: int) -> list[Operation]:
        """Returns those that ran while `version` may have been the current one."""
        index = bisect_right(self._requests, version, key=lambda each: each.get_range()[1])
        start = self._requests[index - 1].start if index else -math.inf
        later_writes = (each.successes[0] for each in islice(self._requests, index, None))
        end = next((write.end for write in later_writes if write.status == 200), math.inf)
        return [each for each in self._creations if start - APPLY_LIMIT_S < each.start < end]


def check_healthy_request(operation: Operation, periods: Periods, report: Report) -> None:
    interval = operation.start, operation.end
    if periods.is_healthy(*interval) and periods.is_member(operation.node, *interval):
        if not find_exemption(operation, periods, has_bulk_writes=False):
            message = "a request on snapshots got no answer without a fault"
            is_answered = operation.status in (200, 410)
            report.expect("available_when_healthy", is_answered, message, operation)


def check_snapshots(
    history: History, requests: list[Request], periods: Periods, report: Report
) -> None:
    snapshots = group_snapshots(history)
    failed_creations = FailedCreations(history, requests)
    for operation in history.operations:
        if operation.kind in (*READ_KINDS, "snapshot_renew", "snapshot_release"):
            check_healthy_request(operation, periods, report)
    for read in history.select_operations(*READ_KINDS):
        version = read.request["at_version"]
        if read.status == 200:
            name = "from_version" if read.kind == "snapshot_diff" else "version"
            message = "the answer is not at the snapshot's version"
            report.expect("snapshot_version", read.response[name] == version, message, read)
        elif not read.is_final_refusal():
            continue
        holders = [each for each in snapshots[version] if each.must_exist(read)]
        if any(must_survive(each, read.end, history, periods) for each in holders):
            message = "a snapshot ended early, although at most one node had failed"
            report.expect(
                "snapshot_retained", read.status == 200, message, holders[0].creation, read
            )
        if must_have_ended(read, snapshots[version], periods) and not any(
            may_cover(creation, read) for creation in failed_creations.select_creations(version)
        ):
            message = "expected snapshot_expired after the release or the expiry"
            is_expired = read.get_error_code() == "snapshot_expired"
            report.expect("snapshot_ends", is_expired, message, read)

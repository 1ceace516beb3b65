"""What a cluster must do, and must not do, while a fault of a particular kind lasts."""

from ..history import FOREST_EVENT, NO_RESPONSE, ROLLBACK_EVENT, Fault, History, Operation
from .periods import FAULT_START_MARGIN_S, Periods
from .report import Report
from .writes import Request

NO_MAJORITY_FAULT = "partition_all"
NO_EPOCH_FAULT = "pause_forests"
LOST_LOG_FAULT = "lost_log"
SINGLE_NODE_FAULTS = ("kill", "pause", "pause_long", "partition", "partition_partial")
# These allow for a loaded machine. The simulator checks the documented times.
MINORITY_REFUSAL_LIMIT_S = 3.0
FAILOVER_LIMIT_S = 2.0
MIN_FAILOVER_ATTEMPT_COUNT = 10


def is_within(operation: Operation, intervals: list[Fault]) -> bool:
    return any(each.start < operation.start and operation.end < each.end for each in intervals)


def check_without_majority(fault: Fault, requests: list[Request], report: Report) -> None:
    """While every node is cut off from every other, no new write succeeds."""
    for request in requests:
        if fault.start + FAULT_START_MARGIN_S < request.start < fault.end:
            is_refused = all(write.end > fault.end for write in request.successes)
            message = "a write was acknowledged without a majority"
            report.expect("majority_required", is_refused, message, fault, request.attempts[-1])


def check_minority_refusals(
    fault: Fault, attempts: list[Operation], periods: Periods, report: Report
) -> None:
    if fault.end - fault.start > 2 * MINORITY_REFUSAL_LIMIT_S:
        report.require_checks("minority_refuses")
    for attempt in attempts:
        deadline = attempt.start + MINORITY_REFUSAL_LIMIT_S
        if deadline < fault.end and periods.is_responsive(attempt.node, attempt.start, deadline):
            is_refused = not attempt.is_success() and attempt.end <= deadline
            message = f"expected a refusal within {MINORITY_REFUSAL_LIMIT_S} s"
            report.expect("minority_refuses", is_refused, message, fault, attempt)


def check_lost_log(fault: Fault, attempts: list[Operation], report: Report) -> None:
    """Every log member lacks entries that a reachable node has seen committed."""
    report.require_checks("lost_log_refuses")
    for attempt in attempts:
        if attempt.end < fault.end:
            message = "a log without its committed entries served a request"
            report.expect("lost_log_refuses", not attempt.is_success(), message, fault, attempt)


def check_rollbacks(history: History, requests: list[Request], report: Report) -> None:
    """A run with rollbacks is conclusive only if one of them discarded an acknowledged write."""
    writes = [request.successes[0] for request in requests if request.successes]
    if rollbacks := [event for event in history.events if event.kind == ROLLBACK_EVENT]:
        count = sum(any(is_within(write, [event]) for write in writes) for event in rollbacks)
        report.note_counts["old disks that lacked acknowledged writes"] = count
        if count == 0:
            report.inconclusive_reasons.append("no old disk lacked an acknowledged write")


def check_withheld_acknowledgements(fault: Fault, requests: list[Request], report: Report) -> None:
    """No epoch commits, as under extreme overload, so acknowledgements must stop."""
    writes = [
        write
        for request in requests
        if request.start > fault.start + FAULT_START_MARGIN_S
        for write in request.successes
        if write.end < fault.end and not write.is_bulk_write()
    ]
    message = "a write was acknowledged although its epoch could not commit"
    report.expect("acknowledgements_withheld", not writes, message, fault, *writes[-1:])


def check_failover(fault: Fault, attempts: list[Operation], report: Report) -> None:
    for kind in ("write", "read"):
        completed = [each for each in attempts if each.kind == kind and each.end < fault.end]
        if len(completed) >= MIN_FAILOVER_ATTEMPT_COUNT:
            has_success = any(each.is_success() for each in completed)
            message = f"no {kind} that needs the log succeeded while one node was faulty"
            report.expect("failover", has_success, message, fault, completed[-1])


def check_local_reads(history: History, periods: Periods, report: Report) -> None:
    """A forest replica in a partition still answers at a version that it has answered before."""
    partitions = [
        fault
        for fault in history.faults
        if fault.kind.startswith("partition")
        and periods.is_healthy(fault.start - 1, fault.start - 1)
    ]
    versions = dict.fromkeys(range(len(history.manifest.endpoints)), -1)
    events = {node: history.select_events(FOREST_EVENT, node) for node in versions}
    for read in history.select_operations("read"):
        min_version = read.request["min_version"] or 0
        if not read.is_local_read() or read.status <= NO_RESPONSE or read.is_slot_query():
            continue
        has_forest = read.node in history.manifest.forest_nodes or is_within(
            read, events[read.node]
        )
        if has_forest and min_version <= versions[read.node] and is_within(read, partitions):
            message = "a forest replica refused a min_version that it had reached"
            report.expect("local_reads_in_partition", read.status in (200, 429), message, read)
        if read.status == 200:
            versions[read.node] = max(versions[read.node], read.get_version())


def check_during_faults(
    history: History, requests: list[Request], periods: Periods, report: Report
) -> None:
    check_local_reads(history, periods, report)
    check_rollbacks(history, requests, report)
    # Writes and linearizable reads.
    log_operations = [
        each for each in history.select_operations("write", "read") if not each.is_local_read()
    ]
    for fault in history.faults:
        start = fault.start + FAULT_START_MARGIN_S
        attempts = [each for each in log_operations if start < each.start < fault.end]
        if fault.kind == NO_MAJORITY_FAULT:
            check_without_majority(fault, requests, report)
            check_minority_refusals(fault, attempts, periods, report)
        elif fault.kind == LOST_LOG_FAULT:
            check_lost_log(fault, attempts, report)
        elif fault.kind == NO_EPOCH_FAULT:
            check_withheld_acknowledgements(fault, requests, report)
        elif fault.kind in SINGLE_NODE_FAULTS and fault.end - start >= FAILOVER_LIMIT_S:
            if periods.is_only_fault(fault):
                check_failover(fault, attempts, report)

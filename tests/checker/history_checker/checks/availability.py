"""Promises about time and refusals: freshness, availability and behaviour without a majority."""

from itertools import pairwise

from ..history import FOREST_EVENT, NO_RESPONSE, Fault, History, Operation
from .ordering import VersionTimeline
from .periods import FAULT_START_MARGIN_S, Periods
from .report import Report
from .writes import Request

FRESHNESS_LIMIT_S = 2.0
REFUSAL_LIMIT_S = 6.0
NO_MAJORITY_FAULT = "partition_all"


def list_acknowledgements(requests: list[Request]) -> list[Operation]:
    """Returns each request's first acknowledgement, in order of completion."""
    writes = (request.successes[0] for request in requests if request.successes)
    return sorted(writes, key=lambda write: write.end)


def check_freshness(history: History, periods: Periods, report: Report) -> None:
    timeline = VersionTimeline(history.select_visible_successes("write"))
    for read in history.select_successes("read"):
        deadline = read.start - FRESHNESS_LIMIT_S
        if periods.is_healthy(deadline, read.end):
            timeline.expect_not_older("fresh", read.get_version(), deadline, read, report)


def check_healthy_reads(history: History, periods: Periods, report: Report) -> None:
    for read in history.select_operations("read"):
        duration_s = read.end - read.start
        is_client_timeout = read.request["timeout_s"] <= duration_s <= FRESHNESS_LIMIT_S
        if read.client == "future-reader" or read.status == 429 or is_client_timeout:
            continue
        if duration_s <= FRESHNESS_LIMIT_S and periods.is_stale_connection_reset(read):
            continue
        if not periods.is_member(read.node, read.start, read.end):
            continue
        if periods.is_healthy(read.start, read.end):
            is_answered = read.status == 200 and duration_s <= FRESHNESS_LIMIT_S
            message = f"a read was refused or took over {FRESHNESS_LIMIT_S} s without a fault"
            report.expect("available_when_healthy", is_answered, message, read)


def check_healthy_writes(requests: list[Request], periods: Periods, report: Report) -> None:
    for previous, current in pairwise(list_acknowledgements(requests)):
        stall_s = periods.unhealthy.measure_longest_gap(previous.end, current.end)
        if stall_s > 0:
            message = f"no write was acknowledged for over {FRESHNESS_LIMIT_S} s without a fault"
            is_short = stall_s <= FRESHNESS_LIMIT_S
            report.expect("available_when_healthy", is_short, message, previous, current)


def check_quick_refusal(history: History, periods: Periods, report: Report) -> None:
    for operation in history.select_operations("read", "write"):
        is_slow = operation.end - operation.start > REFUSAL_LIMIT_S
        if operation.status > NO_RESPONSE or is_slow:
            if periods.is_responsive(operation.node, operation.start, operation.end):
                message = f"a responsive node did not answer within {REFUSAL_LIMIT_S} s"
                report.expect("quick_refusal", not is_slow, message, operation)


def check_without_majority(history: History, requests: list[Request], report: Report) -> None:
    """While every node is cut off from every other, no new write succeeds."""
    for fault in history.faults:
        if fault.kind != NO_MAJORITY_FAULT:
            continue
        start = fault.start + FAULT_START_MARGIN_S
        for request in requests:
            if start < request.start < fault.end:
                is_refused = all(write.end > fault.end for write in request.successes)
                message = "a write was acknowledged without a majority"
                report.expect("majority_required", is_refused, message, fault, request.attempts[-1])


def is_within(operation: Operation, intervals: list[Fault]) -> bool:
    return any(each.start < operation.start and operation.end < each.end for each in intervals)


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
        min_version = read.request["min_version"]
        if min_version is None or read.status <= NO_RESPONSE:
            continue
        has_forest = read.node in history.manifest.forest_nodes or is_within(
            read, events[read.node]
        )
        if has_forest and min_version <= versions[read.node] and is_within(read, partitions):
            message = "a forest replica refused a min_version that it had reached"
            report.expect("local_reads_in_partition", read.status in (200, 429), message, read)
        if read.status == 200:
            versions[read.node] = max(versions[read.node], read.get_version())


def check_availability(
    history: History, requests: list[Request], periods: Periods, report: Report
) -> None:
    check_freshness(history, periods, report)
    check_healthy_reads(history, periods, report)
    check_healthy_writes(requests, periods, report)
    check_quick_refusal(history, periods, report)
    check_without_majority(history, requests, report)
    check_local_reads(history, periods, report)

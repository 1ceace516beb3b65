"""Promises about time and refusals: freshness and availability."""

from itertools import pairwise

from ..history import NO_RESPONSE, STREAM_START_KEY, History, Operation
from .ordering import VersionTimeline
from .periods import Periods
from .report import Report
from .shapes import VALID_KINDS
from .writes import Request

FRESHNESS_LIMIT_S = 2.0
REFUSAL_LIMIT_S = 6.0
SLOT_QUERY_TIMEOUT_S = 1.0
TIME_SERIES_RESOLUTION_S = 0.1
MAX_EXEMPT_SHARE = 0.1


def list_acknowledgements(requests: list[Request]) -> list[Operation]:
    """Returns each request's first acknowledgement, in order of completion."""
    writes = (request.successes[0] for request in requests if request.successes)
    return sorted(writes, key=lambda write: write.end)


def check_visibility(
    promise: str,
    writes: list[Operation],
    limit_s: float,
    history: History,
    periods: Periods,
    report: Report,
) -> None:
    """Healthy reads include each of `writes`, which are in order of completion, after `limit_s`."""
    timeline = VersionTimeline(writes)
    for read in history.select_successes("read"):
        deadline = read.start - limit_s
        if periods.is_healthy(deadline, read.end):
            timeline.expect_not_older(promise, read.get_version(), deadline, read, report)


def check_bench_freshness(history: History, periods: Periods, report: Report) -> None:
    """The update with a row's maximum lag was acknowledged within the row's maximum delay."""
    for row in history.time_series:
        report.require_checks("bench_fresh")
        start, lag_s = float(row["unix_time"]), float(row["max_lag_ms"]) / 1000
        invisible_s = lag_s - float(row["max_acknowledgement_delay_ms"]) / 1000
        if periods.is_healthy(start, start + TIME_SERIES_RESOLUTION_S + lag_s):
            message = f"an update was visible over {FRESHNESS_LIMIT_S} s after its acknowledgement"
            report.expect("bench_fresh", invisible_s <= FRESHNESS_LIMIT_S, message, row)


def find_exemption(operation: Operation, periods: Periods, has_bulk_writes: bool) -> str | None:
    """Returns why `operation` may fail in a healthy period."""
    duration_s = operation.end - operation.start
    if operation.status == 429:
        return "status 429"
    may_lack_history = operation.kind == "no_ops" or (
        operation.kind == "watch_probe" and has_bulk_writes
    )
    if may_lack_history and operation.get_error_code() == "history_truncated":
        return "history_truncated"
    if operation.status == 200 or duration_s > FRESHNESS_LIMIT_S:
        return None
    if duration_s >= operation.request["timeout_s"]:
        return "client timeout"
    if periods.is_stale_connection_reset(operation):
        return "half-open connection"
    if operation.is_slot_query() and operation.status == 503 and duration_s >= SLOT_QUERY_TIMEOUT_S:
        return "slot query timeout"
    return None


def check_healthy_requests(history: History, periods: Periods, report: Report) -> None:
    has_bulk_writes = any(map(Operation.is_bulk_write, history.operations))
    read_count = exempt_read_count = 0
    for operation in history.select_operations(*VALID_KINDS, "no_ops", "watch_probe"):
        interval = operation.start, operation.end
        if operation.client in ("future-reader", "command") or not periods.is_healthy(*interval):
            continue
        if not periods.is_member(operation.node, *interval):
            continue
        read_count += operation.kind == "read"
        if exemption := find_exemption(operation, periods, has_bulk_writes):
            exempt_read_count += operation.kind == "read"
            report.note_counts[f"exempt in healthy periods: {operation.kind}, {exemption}"] += 1
            continue
        is_quick = operation.end - operation.start <= FRESHNESS_LIMIT_S
        is_answered = operation.status == 200 and (is_quick or operation.kind == "export")
        message = f"a request was refused or took over {FRESHNESS_LIMIT_S} s without a fault"
        report.expect("available_when_healthy", is_answered, message, operation)
    if exempt_read_count > MAX_EXEMPT_SHARE * read_count:
        reason = f"{exempt_read_count} of {read_count} reads in healthy periods were exempt"
        report.inconclusive_reasons.append(reason)


def check_healthy_writes(requests: list[Request], periods: Periods, report: Report) -> None:
    for previous, current in pairwise(list_acknowledgements(requests)):
        stall_s = periods.unhealthy.measure_longest_gap(previous.end, current.end)
        if stall_s > 0:
            message = f"no write was acknowledged for over {FRESHNESS_LIMIT_S} s without a fault"
            is_short = stall_s <= FRESHNESS_LIMIT_S
            report.expect("available_when_healthy", is_short, message, previous, current)


def check_quick_refusal(history: History, periods: Periods, report: Report) -> None:
    for operation in history.select_operations("read", "write"):
        # A link export that has started waits up to 20 s for a slot.
        answer_time = operation.request.get(STREAM_START_KEY, operation.end)
        is_slow = answer_time - operation.start > REFUSAL_LIMIT_S
        if operation.status > NO_RESPONSE or is_slow:
            if periods.is_responsive(operation.node, operation.start, operation.end):
                message = f"a responsive node did not answer within {REFUSAL_LIMIT_S} s"
                report.expect("quick_refusal", not is_slow, message, operation)


def check_availability(
    history: History, requests: list[Request], periods: Periods, report: Report
) -> None:
    writes = history.select_visible_successes("write")
    check_visibility("fresh", writes, FRESHNESS_LIMIT_S, history, periods, report)
    check_bench_freshness(history, periods, report)
    check_healthy_requests(history, periods, report)
    check_healthy_writes(requests, periods, report)
    check_quick_refusal(history, periods, report)

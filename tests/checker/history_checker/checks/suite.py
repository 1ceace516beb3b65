"""Runs every check on a history."""

from ..history import History
from .answers import check_answers
from .availability import check_availability
from .bulk import check_bulk_visibility
from .during_faults import check_during_faults
from .no_ops import check_no_ops
from .ordering import check_ordering
from .periods import DEFAULT_SETTLE_S, Periods
from .report import Report
from .sessions import check_jobs, check_session_expiry, check_session_ids
from .shapes import check_shapes
from .site_names import check_site_names
from .snapshots import check_snapshots
from .totals import check_totals, check_watch_probes
from .writes import check_writes, group_requests


def check_history(history: History, settle_s: float = DEFAULT_SETTLE_S) -> Report:
    report = Report()
    check_shapes(history, report)
    requests = check_jobs(history, group_requests(history), report)
    check_session_ids(history, report)
    check_session_expiry(history, requests, report)
    check_writes(history, requests, report)
    check_ordering(history, requests, report)
    check_answers(history, requests, report)
    check_no_ops(history, requests, report)
    check_site_names(history, report)
    check_totals(history, report)
    check_watch_probes(history, report)
    periods = Periods(history, settle_s)
    check_availability(history, requests, periods, report)
    check_snapshots(history, requests, periods, report)
    check_during_faults(history, requests, periods, report)
    check_bulk_visibility(history, requests, periods, report)
    if history.operations:
        seconds = range(int(history.operations[0].end), int(history.operations[-1].end))
        healthy_count = sum(periods.is_healthy(second, second + 1) for second in seconds)
        report.note_counts[f"healthy seconds, of {len(seconds)}"] = healthy_count
    return report

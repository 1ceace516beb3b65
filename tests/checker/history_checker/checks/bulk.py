"""Bulk writes become visible without a further write."""

from itertools import groupby

from ..history import History
from .availability import FRESHNESS_LIMIT_S, check_visibility
from .periods import Periods
from .report import Report
from .writes import Request, select_acknowledged


def check_bulk_visibility(
    history: History, requests: list[Request], periods: Periods, report: Report
) -> None:
    """A run ends with `bulk=stage_last`, or one idle timeout after a series of bulk writes."""
    writes = [request.successes[0] for request in select_acknowledged(requests)]
    series = groupby(writes, key=lambda write: write.is_bulk_write())
    series_ends = [list(members)[-1] for is_bulk, members in series if is_bulk]
    if not series_ends:
        return
    report.require_checks("bulk_visible")
    last_writes = [write for write in writes if write.request.get("bulk") == "stage_last"]
    for run_ends, delay_s in (series_ends, history.manifest.bulk_idle_timeout_s), (last_writes, 0):
        run_ends.sort(key=lambda write: write.end)
        limit_s = delay_s + FRESHNESS_LIMIT_S
        check_visibility("bulk_visible", run_ends, limit_s, history, periods, report)

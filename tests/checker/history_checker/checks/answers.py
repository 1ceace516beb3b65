"""Exactness: replays the acknowledged updates and compares each answer at its named version."""

from collections.abc import Iterator
from typing import Any

from ..graph import Forest, Link, apply_update, format_cost, parse_link
from ..history import History, Operation
from .ordering import VersionTimeline
from .report import Report
from .results import RESULT_FUNCTIONS, compute_totals, has_fields
from .snapshots import READ_KINDS as SNAPSHOT_READ_KINDS
from .what_if import compute_diff, compute_what_if
from .writes import Request, select_acknowledged


class Replay:
    """The record's subgraph at nondecreasing versions."""

    def __init__(self, requests: list[Request]) -> None:
        self._pending_requests = select_acknowledged(requests)[::-1]
        self._links: dict[int, Link] = {}
        self._forest = Forest([])

    def advance_to(self, version: int) -> Forest:
        """Returns the same object as the last call if no request lies in between."""
        pending_requests = self._pending_requests
        pending_count = len(pending_requests)
        while pending_requests and pending_requests[-1].get_range()[1] <= version:
            for row in pending_requests.pop().updates:
                apply_update(self._links, row)
        if len(pending_requests) != pending_count:
            self._forest = Forest(self._links.values())
        return self._forest


def iterate_results(read: Operation) -> Iterator[tuple[list[Any], dict[str, Any]]]:
    """Yields each query of `read` with its result."""
    queries = read.request["queries"]
    results = read.response["results"] if len(queries) > 1 else [read.response]
    return zip(queries, results, strict=True)


def check_read(read: Operation, forest: Forest, exclusive: bool, report: Report) -> None:
    for query, result in iterate_results(read):
        if query[0] == "what_if":
            expected = compute_what_if(forest, query[1:], None if exclusive else result["before"])
        elif query[0] != "total" or exclusive:
            expected = RESULT_FUNCTIONS[query[0]](forest, *query[1:])
        else:
            continue
        is_exact = has_fields(result, expected)
        message = "query, result, expected result and operation:"
        report.expect(f"{query[0]}_exact", is_exact, message, query, result, expected, read)


def check_backup(backup: Operation, forest: Forest, last_version: int, report: Report) -> None:
    """`last_version` is the highest version of the cluster that was backed up."""
    restored, totals = backup.response["restored"], compute_totals(forest)
    difference = set(map(parse_link, restored["links"])) ^ set(forest.graph_links)
    has_totals = has_fields(backup.response, totals) and has_fields(restored["tree"], totals)
    message = "differing links, expected totals and operation:"
    report.expect(
        "backup_exact", has_totals and not difference, message, difference, totals, backup
    )
    is_separate = restored["tree"]["version"] > last_version
    is_separate &= restored["watch"].get("error", {}).get("code") == "history_truncated"
    message = f"expected a version above {last_version}, and history_truncated for an old watch"
    report.expect(
        "restore_skips_versions", is_separate, message, restored["tree"], restored["watch"]
    )


def parse_own_links(summary: dict[str, Any], exclusive: bool) -> set[Link]:
    links = set(map(parse_link, summary["own"]))
    if len(links) != len(summary["own"]):
        raise ValueError("a link is listed twice")
    if exclusive and summary["count"] != len(links):
        raise ValueError(f"{summary['count'] - len(links)} links were never written")
    return links


def check_export(export: Operation, forest: Forest, exclusive: bool, report: Report) -> None:
    difference = parse_own_links(export.response, exclusive) ^ set(forest.links.values())
    report.expect("export_exact", not difference, "links differ:", difference, export)


def check_epoch(
    epoch: Operation, before: Forest, after: Forest, exclusive: bool, report: Report
) -> None:
    """A mirror that holds `before` must hold `after` once it has applied `epoch`."""
    removed = parse_own_links(epoch.response["removed"], exclusive)
    added = parse_own_links(epoch.response["added"], exclusive)
    difference: set[Link] = set()
    if removed or added or before is not after:
        mirror = set(before.links.values())
        difference = (removed - mirror) | (added & (mirror - removed))
        difference |= ((mirror - removed) | added) ^ set(after.links.values())
    report.expect("watch_exact", not difference, "the mirror's links differ:", difference, epoch)
    old, new = ({link[1:] for link in links} for links in (removed, added))
    kinds = {"entered_ids": new - old, "left_ids": old - new, "repriced_ids": old & new}
    for key in kinds.keys() & epoch.response.keys():  # Release 0.1.0 has none of them.
        is_exact = sorted(map(int, epoch.response[key])) == sorted(link[0] for link in kinds[key])
        if not is_exact:
            report.expect("watch_exact", False, f"expected in {key}:", kinds[key], epoch)
    if exclusive:
        expected = format_cost(after.compute_total_cost())
        is_exact = epoch.response["total_cost"] == expected
        report.expect("total_exact", is_exact, "expected total_cost", expected, epoch)


def check_diff(
    diff: Operation, before: Forest, after: Forest, exclusive: bool, report: Report
) -> None:
    expected = compute_diff(before, after)
    if exclusive:
        report.require_checks("diff_exact")
        expected.update(before=compute_totals(before), after=compute_totals(after))
    report.expect("diff_exact", has_fields(diff.response, expected), "expected", expected, diff)


def find_last_known_version(history: History, requests: list[Request]) -> float:
    """Returns the version up to which every applied update is known."""
    starts = [each.start for each in requests if not each.is_sent_once and each.is_unresolved()]
    if not starts:
        return float("inf")
    earlier = VersionTimeline(history.select_successes("write")).find_highest_before(min(starts))
    return earlier.get_version() if earlier else 0


def check_answers(history: History, requests: list[Request], report: Report) -> None:
    for backup in history.select_operations("backup"):
        if backup.status != 200:
            report.expect("backup_exact", False, "the backup or its restore failed", backup)
    last_known_version = find_last_known_version(history, requests)
    # (version, whether it is the answer's version rather than an epoch's from_version, answer)
    events = []
    for answer in history.select_successes(
        "read", "export", "epoch", "backup", *SNAPSHOT_READ_KINDS
    ):
        version = answer.get_version()
        if version <= last_known_version:
            events.append((version, True, answer))
            if answer.kind in ("epoch", "snapshot_diff"):
                events.append((min(answer.response["from_version"], version), False, answer))
    events.sort(key=lambda event: event[:2])
    replay, exclusive = Replay(requests), history.manifest.exclusive
    forests_before: dict[int, Forest] = {}
    for version, is_answer_version, answer in events:
        forest = replay.advance_to(version)
        if not is_answer_version:
            forests_before[id(answer)] = forest
            continue
        with report.catch_malformed_response(answer):
            if answer.kind in ("read", "snapshot_read"):
                check_read(answer, forest, exclusive, report)
            elif answer.kind in ("export", "snapshot_export"):
                check_export(answer, forest, exclusive, report)
            elif answer.kind == "backup":
                check_backup(answer, forest, events[-1][0], report)
            elif answer.kind == "snapshot_diff":
                check_diff(answer, forests_before.pop(id(answer)), forest, exclusive, report)
            else:
                check_epoch(answer, forests_before.pop(id(answer)), forest, exclusive, report)

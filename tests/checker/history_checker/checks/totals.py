"""Checks of the whole graph that need no model: the feed's continuity, and agreement of totals."""

from ..graph import parse_cost
from ..history import History, Operation
from .answers import iterate_results
from .report import Report

COUNT_FIELDS = ("link_count", "site_count", "component_count")


class TotalsTable:
    """The first value seen for each field at each version, with its source."""

    def __init__(self, report: Report) -> None:
        self._report = report
        self._entries: dict[tuple[int, str], tuple[int, Operation]] = {}

    def get_value(self, version: int, name: str) -> int | None:
        entry = self._entries.get((version, name))
        return entry[0] if entry else None

    def add_value(
        self, source: Operation, name: str, value: int, promise: str = "totals_agree"
    ) -> None:
        key = (source.get_version(), name)
        if key not in self._entries:
            self._entries[key] = (value, source)
            return
        first_value, first_source = self._entries[key]
        message = "different values at one version of"
        self._report.expect(promise, value == first_value, message, name, first_source, source)


def add_read_totals(read: Operation, table: TotalsTable, report: Report) -> None:
    for query, result in iterate_results(read):
        if query[0] in ("total", "what_if"):
            result = result if query[0] == "total" else result["before"]
            table.add_value(read, "total_cost", parse_cost(result["total_cost"]))
            for name in COUNT_FIELDS:
                table.add_value(read, name, result[name])
            is_forest = result["link_count"] == result["site_count"] - result["component_count"]
            message = "link_count is not site_count - component_count"
            report.expect("totals_agree", is_forest, message, read)


def check_epoch_arithmetic(epoch: Operation, table: TotalsTable) -> None:
    """Derives the totals after `epoch` from those before it, over all writers' links."""
    added, removed = epoch.response["added"], epoch.response["removed"]
    changes = {
        "total_cost": parse_cost(added["cost"]) - parse_cost(removed["cost"]),
        "link_count": added["count"] - removed["count"],
    }
    for name, change in changes.items():
        value_before = table.get_value(epoch.response["from_version"], name)
        if value_before is not None:
            table.add_value(epoch, name, value_before + change, "watch_arithmetic")


def check_watch_probes(history: History, report: Report) -> None:
    """Compares each first line of a watch with `max_links` to the same epoch of the full feed."""
    epochs = {
        (epoch.response["from_version"], epoch.get_version()): epoch.response
        for epoch in history.select_successes("epoch")
    }
    for probe in history.select_successes("watch_probe"):
        line = probe.response["line"]
        report.note_counts["watch heartbeats"] += line is None
        if line is None or "error" in line:
            continue
        with report.catch_malformed_response(probe):
            message = "the feed does not start at its Spantree-Version"
            report.expect(
                "watch_gapless", line["from_version"] == probe.get_version(), message, probe
            )
            if not (epoch := epochs.get((line["from_version"], line["version"]))):
                continue
            is_exact = line["total_cost"] == epoch["total_cost"]
            is_exact &= len(line["removed"] + line["added"]) <= probe.request["max_links"]
            for key in ("removed", "added"):
                is_exact &= line[f"{key}_count"] == epoch[key]["count"] and all(
                    link in epoch[key]["own"]
                    for link in line[key]
                    if history.manifest.owns_id(int(link["link_id"]))
                )
            message = "the line exceeds max_links, or differs from the full feed"
            report.expect("watch_summary_exact", is_exact, message, line, epoch, probe)


def check_totals(history: History, report: Report) -> None:
    table = TotalsTable(report)
    for answer in history.select_successes("read", "export", "epoch"):
        with report.catch_malformed_response(answer):
            if answer.kind == "read":
                add_read_totals(answer, table, report)
            elif answer.kind == "export":
                table.add_value(answer, "total_cost", parse_cost(answer.response["cost"]))
                table.add_value(answer, "link_count", answer.response["count"])
            else:
                table.add_value(answer, "total_cost", parse_cost(answer.response["total_cost"]))
    for epoch in sorted(history.select_successes("epoch"), key=Operation.get_version):
        from_version = epoch.response["from_version"]
        is_next = epoch.request["from_version"] == from_version <= epoch.get_version()
        report.expect("watch_gapless", is_next, "the feed skipped or repeated versions", epoch)
        with report.catch_malformed_response(epoch):
            check_epoch_arithmetic(epoch, table)

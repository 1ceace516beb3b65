"""The catalogue of promises, and the counts of checks and violations for each."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from enum import Enum

from ..history import Operation

MAX_EXAMPLE_COUNT = 3

# The fewest checks of each promise in a conclusive run. Zero marks a promise that needs a
# particular fault or mode. docs/history-checker.md describes each one.
MINIMUM_COUNTS = {
    "durable": 200,
    "outcome_resolved": 5,
    "retry_returns_original": 20,
    "refused_not_applied": 5,
    "sequence_order": 100,
    "session_retained": 200,
    "sessions_unique": 10,
    "session_expiry": 5,
    "job_counts_exact": 20,
    "sessionless_at_most_once": 0,
    "versions_disjoint": 200,
    "versions_gapless": 0,
    "requests_atomic": 500,
    "majority_required": 0,
    "minority_refuses": 0,
    "lost_log_refuses": 0,
    "acknowledgements_withheld": 0,
    "failover": 0,
    "in_tree_exact": 500,
    "path_max_exact": 500,
    "path_exact": 20,
    "link_exact": 50,
    "tolerance_exact": 50,
    "what_if_exact": 20,
    "no_ops_exact": 10,
    "named_path_max_exact": 10,
    "site_names_stable": 20,
    "site_names_durable": 20,
    "site_names_atomic": 10,
    "total_exact": 0,
    "totals_agree": 50,
    "export_exact": 1,
    "link_export_exact": 10,
    "graph_export_exact": 0,
    "bench_exact": 0,
    "backup_exact": 0,
    "restore_skips_versions": 0,
    "snapshot_version": 20,
    "snapshot_retained": 10,
    "snapshot_ends": 1,
    "diff_exact": 0,
    "watch_gapless": 100,
    "watch_exact": 100,
    "watch_arithmetic": 100,
    "watch_summary_exact": 5,
    "monotonic": 200,
    "read_your_writes": 10,
    "linearizable_reads": 100,
    "linearizable_with_min_version": 50,
    "linearizable_writes": 200,
    "min_version_respected": 100,
    "fresh": 50,
    "bench_fresh": 0,
    "bulk_visible": 0,
    "available_when_healthy": 100,
    "local_reads_in_partition": 0,
    "quick_refusal": 200,
    "no_crash": 0,
    "resize_completes": 0,
    "member_changes_complete": 0,
    "invalid_input_refused": 10,
    "valid_input_accepted": 500,
    "oversized_refused": 5,
    "unauthorized_refused": 5,
    "response_shape": 500,
    "error_shape": 10,
}
# The minimum counts in a run that has the mode which the promise needs.
MODE_MINIMUM_COUNTS = {
    "backup_exact": 2,
    "restore_skips_versions": 2,
    "bench_fresh": 20,
    "graph_export_exact": 3,
    "diff_exact": 3,
    "bulk_visible": 50,
    "minority_refuses": 5,
    "lost_log_refuses": 5,
}


class Verdict(Enum):
    """The value is the exit status. Status 2 is a usage error."""

    PASSED = 0
    FAILED = 1
    INCONCLUSIVE = 3


class Report:
    def __init__(self) -> None:
        self.check_counts: Counter[str] = Counter()
        self.violation_counts: Counter[str] = Counter()
        self.examples: defaultdict[str, list[str]] = defaultdict(list)
        self.inconclusive_reasons: list[str] = []
        self.note_counts: Counter[str] = Counter()  # They do not affect the verdict.
        self._minimum_counts = dict(MINIMUM_COUNTS)

    def require_checks(self, *promises: str) -> None:
        self._minimum_counts.update({each: MODE_MINIMUM_COUNTS[each] for each in promises})

    def expect(self, promise: str, condition: bool, message: str, *evidence: object) -> bool:
        """Counts one check. `evidence` is formatted only if `condition` is false."""
        assert promise in MINIMUM_COUNTS, promise
        self.check_counts[promise] += 1
        if not condition:
            self.violation_counts[promise] += 1
            if len(self.examples[promise]) < MAX_EXAMPLE_COUNT:
                self.examples[promise].append("\n    ".join([message, *map(str, evidence)]))
        return condition

    @contextmanager
    def catch_malformed_response(self, operation: Operation) -> Iterator[None]:
        try:
            yield
        except (KeyError, TypeError, ValueError) as error:
            self.expect("response_shape", False, "malformed response", repr(error), operation)

    def list_inconclusive_reasons(self) -> list[str]:
        return self.inconclusive_reasons + [
            f"{promise} was checked {self.check_counts[promise]} times, minimum {minimum}"
            for promise, minimum in self._minimum_counts.items()
            if self.check_counts[promise] < minimum
        ]

    def get_verdict(self) -> Verdict:
        if self.violation_counts:
            return Verdict.FAILED
        return Verdict.INCONCLUSIVE if self.list_inconclusive_reasons() else Verdict.PASSED

    def format_text(self) -> str:
        lines = [f"{'promise':<26}{'checks':>12}{'violations':>12}"]
        for promise in MINIMUM_COUNTS:
            check_count = self.check_counts[promise] or "not checked"
            lines.append(f"{promise:<26}{check_count:>12}{self.violation_counts[promise]:>12}")
        lines += [f"NOTE {note}: {count}" for note, count in sorted(self.note_counts.items())]
        for promise, examples in self.examples.items():
            lines += [f"VIOLATION {promise}: {example}" for example in examples]
        lines += [f"INCONCLUSIVE {reason}" for reason in self.list_inconclusive_reasons()]
        return "\n".join([*lines, self.get_verdict().name])

"""The catalogue of promises, and the counts of checks and violations for each."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from enum import Enum

from ..history import Operation

MAX_EXAMPLE_COUNT = 3

# The fewest checks of each promise in a conclusive run. Zero marks a promise that needs a
# particular fault or mode. A comment applies up to the next one.
MINIMUM_COUNTS = {
    # An acknowledged update is never lost.
    "durable": 200,
    # A retry resolves an unknown outcome.
    "outcome_resolved": 5,
    # A retry of the last 32 requests, at any node, returns the original versions.
    "retry_returns_original": 20,
    # 4xx and 503 mean that the attempt was not applied.
    "refused_not_applied": 5,
    # A session's requests apply in sequence order.
    "sequence_order": 100,
    # Sessions survive faults, clock skew included.
    "session_retained": 200,
    # A session id is never reused.
    "sessions_unique": 10,
    # A session expires `--session-timeout` after its last write.
    "session_expiry": 5,
    # A resumed job counts exactly its stored updates, and a finished one is gone.
    "job_counts_exact": 20,
    # A request without a session applies at most once.
    "sessionless_at_most_once": 0,
    # No version is issued twice.
    "versions_disjoint": 200,
    # Each update takes exactly one version, from 1.
    "versions_gapless": 0,
    # A request takes consecutive versions and becomes visible at once.
    "requests_atomic": 500,
    # Writes are refused without a majority.
    "majority_required": 0,
    # A minority refuses writes and linearizable reads quickly.
    "minority_refuses": 0,
    # A log that has lost entries does not restart if it can hear a node that saw them.
    "lost_log_refuses": 0,
    # Overload delays acknowledgements, not visibility.
    "acknowledgements_withheld": 0,
    # The service continues without any one node.
    "failover": 0,
    # Each answer, single or batched, matches the unique tree at its version.
    "in_tree_exact": 500,
    "path_max_exact": 500,
    # Paths, link details and tolerances match the tree at their version.
    "path_exact": 20,
    "link_exact": 50,
    "tolerance_exact": 50,
    # A what-if matches the tree with its updates applied.
    "what_if_exact": 20,
    # A report lists exactly the no-ops of its range.
    "no_ops_exact": 10,
    # A name and its id are the same site.
    "named_path_max_exact": 10,
    # A name has one id forever, and lookups are linearizable.
    "site_names_stable": 20,
    "site_names_durable": 20,
    # A request stores all its names or none.
    "site_names_atomic": 10,
    # The total and the three counts match the tree at their version.
    "total_exact": 0,
    # One version has one tree.
    "totals_agree": 50,
    # An export, as CSV or GeoJSON, is the tree at its version.
    "export_exact": 1,
    # The candidate links of sites, or of the graph, are those at their version, each once.
    "link_export_exact": 10,
    "graph_export_exact": 0,
    # A large workload stays exact and becomes visible.
    "bench_exact": 0,
    # A backup succeeds under faults, and is the graph at a linearizable version.
    "backup_exact": 0,
    # A restore reuses no version.
    "restore_skips_versions": 0,
    # A read with `at_version` is at exactly that version.
    "snapshot_version": 20,
    # A snapshot survives the loss of any one node.
    "snapshot_retained": 10,
    # A snapshot ends by its release or its `ttl_s`.
    "snapshot_ends": 1,
    # A diff from a snapshot lists exactly the links that differ.
    "diff_exact": 0,
    # The feed neither skips nor repeats, also when resumed at another node.
    "watch_gapless": 100,
    # The feed mirrors the tree.
    "watch_exact": 100,
    # The feed's totals follow from its changes.
    "watch_arithmetic": 100,
    # A line with `max_links` has the true counts.
    "watch_summary_exact": 5,
    # A client's versions never decrease and include its writes.
    "monotonic": 200,
    "read_your_writes": 10,
    # A read without parameters is linearizable at every node.
    "linearizable_reads": 100,
    # A read with only `min_version` is linearizable too.
    "linearizable_with_min_version": 50,
    # Writes are ordered in real time.
    "linearizable_writes": 200,
    # An answer is at `min_version` or later.
    "min_version_respected": 100,
    # In a healthy cluster an acknowledged update appears in reads within 2 s.
    "fresh": 50,
    # The updates of `spantree bench` are as fresh, at any rate.
    "bench_fresh": 0,
    # Bulk writes become visible without a further write.
    "bulk_visible": 0,
    # Refusals need a fault, and recovery takes at most 60 s.
    "available_when_healthy": 100,
    # A caught-up forest replica answers alone.
    "local_reads_in_partition": 0,
    # A node refuses instead of hanging.
    "quick_refusal": 200,
    # No process exits, except on a failing disk.
    "no_crash": 0,
    # After a change of the cluster's size, all replicas finish moving.
    "resize_completes": 0,
    # Member changes end, and the cluster recovers once all nodes run.
    "member_changes_complete": 0,
    # Invalid input is refused, naming the field and value.
    "invalid_input_refused": 10,
    # A fault causes no final refusal.
    "valid_input_accepted": 500,
    # Size limits hold.
    "oversized_refused": 5,
    # Access control holds under faults.
    "unauthorized_refused": 5,
    # Versions are numbers, ids and costs canonical strings; errors have a code and a message.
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

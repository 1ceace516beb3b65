"""Durability and exactly-once: retries, refusals, sessions and the version ranges."""

from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise

from ..history import History, Operation
from .report import Report


@dataclass
class Request:
    """All attempts to write one list of updates, in order of completion."""

    attempts: list[Operation]

    def __post_init__(self) -> None:
        self.start = min(attempt.start for attempt in self.attempts)
        self.successes = [attempt for attempt in self.attempts if attempt.is_success()]
        self.role: str = self.attempts[0].request["role"]
        self.is_sent_once = self.role in ("sessionless", "abandoned")
        self.updates: list[str] = self.attempts[0].request["updates"]

    def get_range(self) -> tuple[int, int]:
        return self.successes[0].get_version_range()

    def is_unresolved(self) -> bool:
        return not self.successes and any(each.is_outcome_unknown() for each in self.attempts)


def group_requests(history: History) -> list[Request]:
    attempts_by_id = defaultdict(list)
    for write in history.select_operations("write"):
        if write.request["role"] != "forbidden":
            attempts_by_id[write.request["id"]].append(write)
    return [Request(attempts) for attempts in attempts_by_id.values()]


def select_acknowledged(requests: list[Request]) -> list[Request]:
    """Returns the acknowledged requests in version order."""
    return sorted((request for request in requests if request.successes), key=Request.get_range)


def check_retries(request: Request, report: Report) -> None:
    for retry in request.successes[1:]:
        is_original = retry.get_version_range() == request.get_range()
        message = "a retry returned other versions"
        report.expect("retry_returns_original", is_original, message, request.successes[0], retry)
    for attempt in request.attempts:
        if attempt.request["role"] != "update":
            continue
        if attempt.is_success() or attempt.is_session_refusal():
            message = "a session in use was refused"
            report.expect("session_retained", attempt.is_success(), message, attempt)
        elif attempt.is_final_refusal():
            # An earlier attempt with other rows can hold this sequence only if it was applied.
            is_retry = bool(request.successes) and request.successes[0].end < attempt.start
            promise = "retry_returns_original" if is_retry else "refused_not_applied"
            report.expect(promise, False, "a valid request was finally refused", attempt)


def check_outcome(request: Request, report: Report) -> None:
    if not request.is_sent_once and any(each.is_outcome_unknown() for each in request.attempts):
        message = "no retry resolved an unknown outcome"
        report.expect("outcome_resolved", bool(request.successes), message, request.attempts[-1])


def check_forbidden_writes(history: History, report: Report) -> None:
    for write in history.select_operations("write"):
        if write.request["role"] == "forbidden" and write.status > 0:
            message = "accepted a reused sequence, an unknown or ended session, or an invalid row"
            report.expect("refused_not_applied", not write.is_success(), message, write)


def check_sequence_order(acknowledged: list[Request], report: Report) -> None:
    last_sequences: dict[str, int] = {}
    for request in acknowledged:
        write = request.successes[0]
        if "session" in write.request:
            session, sequence = write.request["session"], write.request["sequence"]
            last_sequence = last_sequences.get(session, 0)
            message = f"in version order, sequence {sequence} follows {last_sequence}"
            report.expect("sequence_order", sequence == last_sequence + 1, message, write)
            last_sequences[session] = sequence


def check_durability(history: History, acknowledged: list[Request], report: Report) -> None:
    """Final reads name a version that covers every write; the exactness checks verify its state."""
    final_reads = [
        read for read in history.select_successes("read") if read.client == "final-reader"
    ]
    if not final_reads:
        report.inconclusive_reasons.append("no node answered the final read")
        return
    oldest_read = min(final_reads, key=Operation.get_version)
    for request in acknowledged:
        first_version, version = request.get_range()
        write = request.successes[0]
        message = "an acknowledged version is above a final read's"
        report.expect("durable", version <= oldest_read.get_version(), message, write, oldest_read)
        is_consecutive = version - first_version + 1 == len(request.updates)
        report.expect("requests_atomic", is_consecutive, "expected one version per update", write)


def check_gaps(
    ranges: list[tuple[int, int]], requests: list[Request], last_version: int, report: Report
) -> None:
    """Every version belongs to an acknowledged request, or to one that was sent only once."""
    unknown = [each for each in requests if each.is_sent_once and each.is_unresolved()]
    unknown.sort(key=lambda request: request.start, reverse=True)
    requests_by_range = {each.get_range(): each for each in select_acknowledged(requests)}
    for previous, current in pairwise([*ranges, (last_version + 1, last_version + 1)]):
        missing_count = current[0] - previous[1] - 1
        request = requests_by_range.get(current)
        deadline = request.successes[0].end if request else float("inf")
        adjacent = [requests_by_range.get(previous), request]
        while missing_count > 0 and unknown and unknown[-1].start < deadline:
            adjacent.append(unknown.pop())
            missing_count -= 1
        message = "versions between these ranges belong to no request"
        report.expect("versions_gapless", missing_count <= 0, message, previous, current)
        if any(each and each.role == "sessionless" for each in adjacent):
            report.expect(
                "sessionless_at_most_once", missing_count <= 0, message, previous, current
            )


def check_version_ranges(history: History, requests: list[Request], report: Report) -> None:
    ranges = [request.get_range() for request in requests if request.successes]
    ranges = sorted(ranges + (history.foreign_ranges or []))
    for previous, current in pairwise(ranges):
        message = "two requests share a version"
        report.expect("versions_disjoint", previous[1] < current[0], message, previous, current)
    observations = history.select_successes("read", "export", "epoch", "backup", "watch_probe")
    for observation in observations:
        version = observation.get_version()
        index = bisect_right(ranges, (version + 1, 0)) - 1
        if index >= 0:
            message = "an answer's version is inside a request's range"
            is_boundary = version >= ranges[index][1]
            report.expect("requests_atomic", is_boundary, message, ranges[index], observation)
    if any(not each.is_sent_once and each.is_unresolved() for each in requests):
        return  # check_outcome has reported it.
    if history.manifest.exclusive:
        last_version = max(map(Operation.get_version, observations), default=0)
        check_gaps([(0, 0), *ranges], requests, last_version, report)
    elif history.foreign_ranges is not None:
        check_gaps(ranges, requests, 0, report)


def check_writes(history: History, requests: list[Request], report: Report) -> None:
    for request in requests:
        check_retries(request, report)
        check_outcome(request, report)
    acknowledged = select_acknowledged(requests)
    check_forbidden_writes(history, report)
    check_sequence_order(acknowledged, report)
    check_durability(history, acknowledged, report)
    check_version_ranges(history, requests, report)

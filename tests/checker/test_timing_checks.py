"""Each time limit and each exemption, with one history on either side of it."""

import pytest

from history_checker.checks.suite import check_history
from history_checker.history import Fault, History, Manifest
from test_checks import make_error, make_operation, make_write, stage_write

REFUSAL = (503, "unavailable")


def check_during_fault(operations, kind="kill", ready_time=108, **history_fields):
    """The fault lasts from 100 to 107 s."""
    operations = [*operations, make_operation("health", ready_time, {}, {})]
    operations.sort(key=lambda operation: operation.end)
    manifest = Manifest(["http://127.0.0.1:1"], 0, 0, False, 0, session_timeout_s=10)
    faults = [Fault(100, 107, kind, "0")]
    return check_history(History(manifest, operations, faults, **history_fields))


def make_puts(start_times):
    numbered = enumerate(start_times, 1)
    return [make_write(start, number, ["put,1,1,2,5"], number) for number, start in numbered]


def make_query(start, status=200, duration_s=0.1, query_type="in_tree"):
    """A success is at version 0."""
    request = {"queries": [[query_type, 9]], "min_version": None, "timeout_s": 12}
    response = {"version": 0, "in_tree": False} if status == 200 else make_error("refused")
    read = make_operation("read", start, request, response, status)
    read.end = start + duration_s
    return read


@pytest.mark.parametrize("status, duration_s, count", [(503, 1.5, 0), (503, 4, 1), (200, 0.1, 1)])
def test_minority_refuses_linearizable_reads_in_time(status, duration_s, count):
    report = check_during_fault([make_query(101, status, duration_s)], "partition_all")
    assert report.violation_counts["minority_refuses"] == count


@pytest.mark.parametrize("kind, count", [("partition", 1), ("pause", 0)])
def test_slow_probe_exempts_only_a_paused_node_from_quick_refusal(kind, count):
    probe = make_operation("health", 101, {}, {}, 503)
    probe.end = 102.4
    report = check_during_fault([probe, make_query(100, 503, 6.5)], kind)
    assert report.violation_counts["quick_refusal"] == count


@pytest.mark.parametrize("start, count", [(109.5, 0), (110.5, 1)])
def test_probe_timeout_extends_a_fault_by_at_most_one_second(start, count):
    probes = [make_operation("health", 106.9, {}, {}, 0), make_operation("health", 110, {}, {})]
    probes[0].end = 109.9
    report = check_during_fault([*probes, make_query(start, 503)], ready_time=111)
    assert report.violation_counts["available_when_healthy"] == count


@pytest.mark.parametrize("start, count", [(100.4, 0), (100.6, 1), (102, 1), (107, 0)])
def test_no_write_is_acknowledged_without_its_epoch(start, count):
    report = check_during_fault(make_puts([start]), "pause_forests")
    assert report.violation_counts["acknowledgements_withheld"] == count


@pytest.mark.parametrize(
    "kind, success_time, count", [("kill", 103, 0), ("kill", 107, 2), ("kill_all", 107, 0)]
)
def test_service_continues_without_one_node(kind, success_time, count):
    refusals = [make_write(102, 1, ["delete,1,,,"], REFUSAL), make_query(102, 503)] * 10
    successes = [*make_puts([success_time]), make_query(success_time)]
    assert check_during_fault(refusals + successes, kind).violation_counts["failover"] == count


@pytest.mark.parametrize("retry_time, interval_s, count", [(12, 0.2, 0), (19, 0.2, 1), (19, 1, 0)])
def test_idle_session_expires_while_log_time_advances(retry_time, interval_s, count):
    writes = make_puts(index * interval_s for index in range(90))
    retry = make_write(retry_time, 1, ["put,1,1,2,5"], 1, "idle_retry")
    assert check_during_fault([*writes, retry]).violation_counts["session_expiry"] == count


@pytest.mark.parametrize("mode, count", [("stage", 0), ("stage_last", 1)])
def test_last_bulk_request_has_no_idle_timeout(mode, count):
    (write,) = make_puts([1])
    stage_write(write, mode)
    assert check_during_fault([write, make_query(4)]).violation_counts["bulk_visible"] == count


@pytest.mark.parametrize("unix_time, delay_ms, count", [(5, 1500, 0), (5, 500, 1), (98, 500, 0)])
def test_only_a_withheld_acknowledgement_or_a_fault_explains_a_long_lag(unix_time, delay_ms, count):
    row = {"unix_time": unix_time, "max_lag_ms": 3000, "max_acknowledgement_delay_ms": delay_ms}
    assert check_during_fault([], time_series=[row]).violation_counts["bench_fresh"] == count


@pytest.mark.parametrize(
    "query_type, duration_s, count",
    [("tolerance", 1.1, 0), ("tolerance", 0.1, 1), ("tolerance", 2.5, 1), ("in_tree", 1.1, 1)],
)
def test_only_a_slot_query_may_time_out(query_type, duration_s, count):
    report = check_during_fault([make_query(5, 503, duration_s, query_type)])
    assert report.violation_counts["available_when_healthy"] == count


@pytest.mark.parametrize("success_count, is_inconclusive", [(5, True), (20, False)])
def test_many_exempt_reads_are_inconclusive(success_count, is_inconclusive):
    report = check_during_fault([make_query(5, 429), *[make_query(5)] * success_count])
    assert any("exempt" in reason for reason in report.inconclusive_reasons) == is_inconclusive

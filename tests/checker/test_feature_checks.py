"""Doctored histories for analysis queries, names, jobs, expiry, backups, watches and guards."""

import pytest

from history_checker.checks.report import MINIMUM_COUNTS
from test_checks import DOCTORED_CASES as CORE_CASES
from test_checks import (
    FIRST_ROWS,
    LINK_1,
    LINK_2,
    LINK_3,
    QUERIES,
    check_operations,
    make_error,
    make_operation,
    make_operations,
    make_response,
    make_summary,
    make_write,
    set_error,
    set_fields,
    set_versions,
    update_request,
    update_response,
)

SITE_ID = 0x5A17 << 48


def make_request(kind, start, response, status=200, **request):
    return make_operation(kind, start, {**request, "timeout_s": 12}, response, status, kind)


def make_answer(query, version=3, start=2.6, **result):
    response = {"version": version, **result}
    return make_request("read", start, response, queries=[query], min_version=None)


def make_tolerance(link, kind, swap_link, swaps_at_equal_cost, **options):
    swap = {"swap_link": swap_link, "swap_cost": swap_link and swap_link["cost"]}
    result = {"link": link, "in_tree": kind != "non_tree", "kind": kind, **swap, **options}
    query = ["tolerance", int(link["link_id"])]
    return make_answer(query, **result, swaps_at_equal_cost=swaps_at_equal_cost)


def make_sites(names, first_id=SITE_ID):
    return [{"name": name, "site_id": str(first_id + ord(name))} for name in names]


def make_addition(names, response, status):
    request = {"names": list(names), "new_names": list(names), "is_valid": True}
    return make_request("site_add", 1, response, status, **request)


def make_job_start(start, session, update_count):
    response = {"update_count": update_count, "other_update_count": 0}
    return make_request("job_start", start, response, session=session)


def make_feature_operations():
    """The job of `session` has versions 1 to 4, the last of which is an abandoned write."""
    totals = make_response(3)["results"][2]
    restored = {"tree": {"version": 99, **totals}, "links": [LINK_1, LINK_2, LINK_3]}
    restored.update(sites=make_sites("ab"), watch=make_error("history_truncated"))
    line = {"from_version": 2, "version": 3, "total_cost": "10", "removed": [LINK_2], "added": []}
    line.update(removed_count=1, added_count=1)
    named_link = {**LINK_1, "site_a": "a", "site_b": "b"}
    bounds = {"first_version": 2, "version": 4}
    snapshot = {"version": 2, "snapshot_id": "7"}
    diff = {"from_version": 2, "version": 3, "before": make_response(2)["results"][2]}
    diff.update(after=totals, entered=[LINK_3], left=[LINK_2], repriced=[])
    operations = make_operations()
    del operations["sessionless"]
    return operations | {
        "path": make_answer(
            ["path", 2, 3], connected=True, total_cost="10", links=[LINK_1, LINK_3]
        ),
        "link": make_answer(["link", 2], link=LINK_2, in_tree=False),
        "tree_link": make_tolerance(LINK_3, "tree", LINK_2, True),
        "non_tree_link": make_tolerance(LINK_2, "non_tree", LINK_3, True),
        "bridge": make_tolerance(LINK_1, "bridge", None, None, version=2, start=1.2),
        "named": make_answer(["named_path_max", 1, 2, "a", "b"], connected=True, link=named_link),
        "what_if": make_answer(
            ["what_if", "delete,3,,,", "delete,3,,,", "reprice,1,,,0.5"],
            before=totals,
            after={**totals, "total_cost": "8"},
            entered=[LINK_2],
            left=[LINK_3],
            repriced=[{**LINK_1, "cost": "0.5", "old_cost": LINK_1["cost"]}],
            no_op_indexes=[1],
        ),
        "graph": make_answer(["graph_export"], links=[LINK_1, LINK_2, LINK_3]),
        "site_links": make_answer(["link_export", 2, 2], links=[LINK_1, LINK_2]),
        "no_ops": make_request("no_ops", 4, {**bounds, "no_op_versions": [4]}, **bounds),
        "addition": make_addition("ab", {"sites": make_sites("ab")}, 200),
        "unknown_addition": make_addition("cd", make_error("outcome_unknown"), 504),
        "lookup": make_request(
            "site_lookup", 2, {"sites": make_sites("a")}, site_ids=[SITE_ID + ord("a")]
        ),
        "listing": make_request("site_lookup", 5, {"sites": make_sites("abcd")}, site_ids=None),
        "session": make_request("session", 0.1, {"session": "session"}),
        "job_start": make_job_start(0.5, "session", 0),
        "abandoned": make_write(3, 3, ["delete,9,,,"], (504, "outcome_unknown"), "abandoned"),
        "second_session": make_request("session", 3.2, {"session": "second"}),
        "resumption": make_job_start(3.4, "second", 4),
        "job_finish": make_request("job_finish", 3.6, {}, session="second"),
        "next_job_start": make_job_start(3.8, "third", 0),
        "idle_retry": make_write(5, 1, FIRST_ROWS, 1, "idle_retry"),
        "expired_retry": make_write(700, 1, FIRST_ROWS, (410, "session_expired"), "idle_retry"),
        "backup": make_request("backup", 2.8, {"version": 3, **totals, "restored": restored}),
        "watch_probe": make_request("watch_probe", 1.2, {"version": 2, "line": line}, max_links=1),
        "snapshot": make_request(
            "snapshot_create", 1.2, {**snapshot, "ttl_s": 20, "replica_count": 3}, ttl_s=20
        ),
        "snapshot_read": make_request(
            "snapshot_read", 3, make_response(2), at_version=2, queries=QUERIES
        ),
        "snapshot_export": make_request(
            "snapshot_export", 3, {"version": 2, **make_summary([LINK_1, LINK_2])}, at_version=2
        ),
        "diff": make_request("snapshot_diff", 2.8, diff, at_version=2),
        "release": make_request("snapshot_release", 4, {}, **snapshot),
        "late_snapshot_read": make_request(
            "snapshot_read", 5, make_error("snapshot_expired"), 410, at_version=2, queries=QUERIES
        ),
        "no_token": make_request("guarded", 1, make_error("token"), 401, expected_status=401),
        "oversized": make_request("guarded", 1, make_error("too_large"), 413, expected_status=413),
    }


def update_member(name, **fields):
    return lambda operation: operation.response[name].update(fields)


def reuse_restored_version(backup):
    backup.response["restored"]["tree"]["version"] = 4


DOCTORED_CASES = [
    ("path_exact", "path", update_response(links=[LINK_3, LINK_1])),
    (
        "path_exact",
        "path",
        update_response(links=[LINK_1, {**LINK_3, "site_a": "1", "site_b": "3"}]),
    ),
    ("path_exact", "path", update_response(total_cost="5")),
    ("link_exact", "link", update_response(link=None)),
    ("tolerance_exact", "tree_link", update_response(swap_link=LINK_1)),
    ("tolerance_exact", "tree_link", update_response(swaps_at_equal_cost=False)),
    ("tolerance_exact", "non_tree_link", update_response(swap_link=LINK_1)),
    ("tolerance_exact", "bridge", update_response(kind="tree")),
    *(
        ("what_if_exact", "what_if", update_response(**{name: []}))
        for name in ("entered", "left", "repriced", "no_op_indexes")
    ),
    ("what_if_exact", "what_if", update_member("after", component_count=2)),
    ("what_if_exact", "what_if", update_response(version=2)),
    ("graph_export_exact", "graph", update_response(links=[LINK_1, LINK_3])),
    ("graph_export_exact", "graph", update_response(version=2)),
    ("link_export_exact", "site_links", update_response(links=[LINK_1, LINK_2, LINK_2])),
    ("link_export_exact", "site_links", update_response(links=[LINK_1, LINK_2, LINK_3])),
    ("named_path_max_exact", "named", update_response(link=LINK_1)),
    ("no_ops_exact", "no_ops", update_response(no_op_versions=[])),
    ("no_ops_exact", "no_ops", update_response(no_op_versions=[3, 4])),
    ("site_names_stable", "lookup", update_response(sites=make_sites("a", SITE_ID + 9))),
    ("site_names_stable", "lookup", update_response(sites=make_sites("e", SITE_ID - 4))),
    ("site_names_durable", "lookup", update_response(sites=[])),
    ("site_names_durable", "backup", update_member("restored", sites=make_sites("a"))),
    ("site_names_atomic", "listing", update_response(sites=make_sites("abc"))),
    ("site_names_atomic", "unknown_addition", set_error(503, "unavailable")),
    ("site_names_atomic", "addition", update_request(is_valid=False)),
    ("sessions_unique", "second_session", update_response(session="session")),
    ("job_counts_exact", "resumption", update_response(update_count=2, other_update_count=2)),
    ("job_counts_exact", "resumption", update_response(update_count=5)),
    ("job_counts_exact", "resumption", update_response(other_update_count=-2)),
    ("job_counts_exact", "next_job_start", update_response(update_count=4)),
    ("job_counts_exact", "minority_write", set_versions(4, 4)),
    ("versions_gapless", "resumption", update_response(update_count=3)),
    ("session_expiry", "idle_retry", set_error(410, "session_expired")),
    ("retry_returns_original", "expired_retry", set_versions(5, 6)),
    ("backup_exact", "backup", update_member("restored", links=[LINK_1, LINK_3])),
    ("backup_exact", "backup", update_response(total_cost="12.5")),
    ("backup_exact", "backup", set_fields(status=0)),
    ("linearizable_reads", "backup", update_response(version=2)),
    ("restore_skips_versions", "backup", reuse_restored_version),
    ("restore_skips_versions", "backup", update_member("restored", watch={})),
    ("watch_exact", "second_epoch", update_response(repriced_ids=["2"])),
    ("watch_gapless", "watch_probe", update_member("line", from_version=0)),
    ("watch_summary_exact", "watch_probe", update_member("line", added_count=0)),
    ("watch_summary_exact", "watch_probe", update_member("line", added=[LINK_3])),
    ("available_when_healthy", "watch_probe", set_fields(status=0, end=5.2)),
    ("linearizable_reads", "snapshot", set_fields(start=2.1, end=2.2)),
    ("snapshot_version", "snapshot_read", set_fields(response=make_response(3))),
    ("in_tree_exact", "snapshot_read", update_response(results=make_response(3)["results"])),
    ("export_exact", "snapshot_export", update_response(own=[LINK_1, LINK_3])),
    ("snapshot_retained", "snapshot_read", set_error(410, "snapshot_expired")),
    ("available_when_healthy", "snapshot_read", set_error(503, "unavailable")),
    ("snapshot_ends", "late_snapshot_read", set_fields(status=200, response=make_response(2))),
    ("diff_exact", "diff", update_response(left=[])),
    ("diff_exact", "diff", update_member("before", total_cost="10")),
    ("unauthorized_refused", "no_token", set_fields(status=200)),
    ("oversized_refused", "oversized", set_fields(status=200)),
]


def test_valid_history_has_no_violation():
    report = check_operations(make_feature_operations())
    assert not report.violation_counts, report.format_text()


@pytest.mark.parametrize("promise, operation_name, doctor", DOCTORED_CASES)
def test_doctored_history_is_rejected(promise, operation_name, doctor):
    operations = make_feature_operations()
    doctor(operations[operation_name])
    report = check_operations(operations)
    assert report.violation_counts[promise] > 0, report.format_text()


@pytest.mark.parametrize("versions, violation_count", [([], 0), ([4], 0), ([3], 1), ([5], 1)])
def test_only_another_writers_version_may_or_may_not_be_a_no_op(versions, violation_count):
    operations = make_feature_operations()
    operations["no_ops"].response["no_op_versions"] = versions
    report = check_operations(operations, exclusive=False)
    assert report.violation_counts["no_ops_exact"] == violation_count


@pytest.mark.parametrize("link_count, violation_count", [(7, 0), (8, 1)])
def test_what_if_totals_include_other_writers_links(link_count, violation_count):
    operations = make_feature_operations()
    response = operations["what_if"].response
    response["before"] = {**response["before"], "link_count": 7}
    response["after"]["link_count"] = link_count
    report = check_operations(operations, exclusive=False)
    assert report.violation_counts["what_if_exact"] == violation_count
    assert report.violation_counts["totals_agree"] > 0


@pytest.mark.parametrize("fault_kind, violation_count", [("kill", 1), ("kill_pair", 0)])
def test_snapshot_must_survive_only_the_loss_of_one_node(fault_kind, violation_count):
    operations = make_feature_operations()
    del operations["release"]
    set_fields(start=13, end=13.1)(operations["late_snapshot_read"])
    report = check_operations(operations, fault_kind=fault_kind)
    assert report.violation_counts["snapshot_retained"] == violation_count


def test_every_promise_has_a_doctored_history():
    timing_promises = {  # In test_timing_checks.py.
        "acknowledgements_withheld",
        "bench_fresh",
        "bulk_visible",
        "failover",
        "lost_log_refuses",
        "minority_refuses",
    }
    covered = {promise for promise, _, _ in CORE_CASES + DOCTORED_CASES} | timing_promises
    # These are observations of the local processes, not of the record.
    assert set(MINIMUM_COUNTS) - covered == {
        "bench_exact",
        "no_crash",
        "resize_completes",
        "member_changes_complete",
    }

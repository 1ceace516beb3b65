"""A small valid history passes, and each check rejects a doctored copy of it."""

import random

import networkx
import pytest

from history_checker.checks.report import Verdict
from history_checker.checks.suite import check_history
from history_checker.graph import Forest, Link, format_cost, parse_cost
from history_checker.history import Fault, History, Manifest, Operation

LINK_1 = {"link_id": "1", "site_a": "1", "site_b": "2", "cost": "5"}
LINK_2 = {"link_id": "2", "site_a": "2", "site_b": "3", "cost": "7.5"}
LINK_3 = {"link_id": "3", "site_a": "3", "site_b": "1", "cost": "5"}
FIRST_ROWS = ["put,1,1,2,5", "put,2,2,3,7.5"]
QUERIES = [["in_tree", 2], ["path_max", 1, 3], ["total"]]


def make_error(code, message="message"):
    return {"error": {"code": code, "message": message}}


def make_operation(kind, start, request, response, status=200, client="client"):
    return Operation(kind, client, 0, start, start + 0.1, status, request, response)


def make_write(start, sequence, rows, outcome, role="update"):
    """`outcome` is the first version, or a status and an error code."""
    request = {"role": role, "id": f"{sequence}{rows}", "updates": rows, "timeout_s": 12}
    if sequence:
        request.update(session="session", sequence=sequence)
    if isinstance(outcome, tuple):
        return make_operation("write", start, request, make_error(outcome[1]), outcome[0])
    versions = {"first_version": outcome, "version": outcome + len(rows) - 1}
    return make_operation("write", start, request, versions)


def stage_write(write, mode="stage"):
    first_version, version = write.get_version_range()
    write.request["bulk"] = mode
    write.status = 202
    write.response = {"first_staged_version": first_version, "staged_version": version}


def make_response(version):
    in_tree, link, total_cost = (True, LINK_2, "12.5") if version < 3 else (False, LINK_3, "10")
    totals = {"total_cost": total_cost, "link_count": 2, "site_count": 3, "component_count": 1}
    results = [{"in_tree": in_tree}, {"connected": True, "link": dict(link)}, totals]
    return {"version": version, "results": results}


def make_read(start, version, min_version=None, client="client"):
    """A read with `min_version` is local."""
    request = {"queries": QUERIES, "min_version": min_version, "timeout_s": 12}
    request["is_local"] = min_version is not None
    return make_operation("read", start, request, make_response(version), client=client)


def make_summary(links):
    cost = format_cost(sum(parse_cost(link["cost"]) for link in links))
    return {"own": links, "count": len(links), "cost": cost}


def make_epoch(start, from_version, version, removed, added, total_cost):
    response = {"from_version": from_version, "version": version, "total_cost": total_cost}
    response.update(removed=make_summary(removed), added=make_summary(added))
    return make_operation("epoch", start, {"from_version": from_version}, response)


def make_operations():
    export = {"version": 3, **make_summary([LINK_1, LINK_3])}
    invalid = make_error("invalid", "cost NaN")
    return {
        "write": make_write(1, 1, FIRST_ROWS, 1),
        "read": make_read(1.2, 2),
        "first_epoch": make_epoch(1.3, 0, 2, [], [LINK_1, LINK_2], "12.5"),
        "refused": make_write(1.4, 2, ["delete,1,,,"], (503, "unavailable")),
        "unknown": make_write(1.6, 2, ["put,3,3,1,5"], (504, "outcome_unknown")),
        "resolved": make_write(1.8, 2, ["put,3,3,1,5"], 3),
        "retry": make_write(2, 1, FIRST_ROWS, 1),
        "conflict": make_write(2.2, 1, ["delete,2,,,"], (409, "conflict"), "forbidden"),
        "stale_read": make_read(2.4, 2, min_version=0, client="other"),
        "second_read": make_read(2.4, 3),
        "second_epoch": make_epoch(2.5, 2, 3, [LINK_2], [LINK_3], "10"),
        "third_read": make_read(2.6, 3),
        "constrained_read": make_operation(
            "read", 2.7, {"queries": QUERIES, "min_version": 0, "timeout_s": 12}, make_response(3)
        ),
        "export": make_operation("export", 2.8, {}, export),
        "sessionless": make_write(
            3, None, ["delete,9,,,"], (504, "outcome_unknown"), "sessionless"
        ),
        "invalid": make_operation("invalid", 3, {"substrings": ["cost", "NaN"]}, invalid, 400),
        "late_read": make_read(6, 4, min_version=0, client="other"),
        "minority_write": make_write(11, 3, ["delete,2,,,"], (503, "unavailable")),
        "minority_read": make_read(11, 4, min_version=3, client="other"),
        "health": make_operation("health", 13, {}, {}),
        "final_read": make_read(20, 4, client="final-reader"),
    }


def check_operations(operations, exclusive=True, foreign_ranges=None, fault_kind="partition_all"):
    manifest = Manifest(["http://127.0.0.1:1"], 0, 0, exclusive, 0, forest_nodes=[0])
    ordered = sorted(operations.values(), key=lambda operation: operation.end)
    faults = [Fault(10, 12, fault_kind, "all")]
    return check_history(History(manifest, ordered, faults, foreign_ranges))


def set_fields(**fields):
    def doctor(operation):
        for name, value in fields.items():
            setattr(operation, name, value)

    return doctor


def set_versions(first_version, version):
    return set_fields(status=200, response={"first_version": first_version, "version": version})


def set_error(status, code, message="message"):
    return set_fields(status=status, response=make_error(code, message))


def update_response(**fields):
    return lambda operation: operation.response.update(fields)


def update_request(**fields):
    return lambda operation: operation.request.update(fields)


def update_result(index, **fields):
    return lambda operation: operation.response["results"][index].update(fields)


DOCTORED_CASES = [
    ("durable", "final_read", set_fields(response=make_response(2))),
    ("outcome_resolved", "resolved", set_error(504, "outcome_unknown")),
    ("retry_returns_original", "retry", set_versions(4, 5)),
    ("retry_returns_original", "retry", set_error(409, "conflict")),
    ("refused_not_applied", "conflict", set_versions(4, 4)),
    ("refused_not_applied", "resolved", set_error(409, "conflict")),
    ("sequence_order", "write", update_request(sequence=3)),
    ("session_retained", "retry", set_error(410, "session_expired")),
    ("sessionless_at_most_once", "final_read", update_response(version=5)),
    ("versions_disjoint", "resolved", set_versions(2, 2)),
    ("versions_gapless", "final_read", update_response(version=5)),
    ("requests_atomic", "stale_read", update_response(version=1)),
    ("requests_atomic", "resolved", set_versions(3, 4)),
    ("majority_required", "minority_write", set_versions(5, 5)),
    ("in_tree_exact", "read", update_result(0, in_tree=False)),
    ("path_max_exact", "second_read", update_result(1, link=LINK_1)),
    ("path_max_exact", "second_read", update_result(1, connected=False)),
    ("total_exact", "read", update_result(2, site_count=4, component_count=2)),
    ("totals_agree", "third_read", update_result(2, total_cost="11")),
    ("export_exact", "export", update_response(**make_summary([LINK_1]))),
    ("watch_gapless", "second_epoch", update_request(from_version=0)),
    ("watch_exact", "second_epoch", update_response(removed=make_summary([]))),
    ("watch_exact", "second_epoch", update_response(added=make_summary([LINK_1, LINK_3]))),
    ("watch_arithmetic", "second_epoch", update_response(removed=make_summary([LINK_1]))),
    ("monotonic", "third_read", set_fields(response=make_response(2))),
    ("read_your_writes", "second_read", set_fields(response=make_response(2))),
    ("linearizable_reads", "stale_read", update_request(min_version=None, is_local=False)),
    ("linearizable_with_min_version", "stale_read", update_request(is_local=False)),
    ("linearizable_writes", "read", set_fields(start=0.1, end=0.2)),
    ("min_version_respected", "stale_read", update_request(min_version=3)),
    ("fresh", "late_read", set_fields(response=make_response(2))),
    ("available_when_healthy", "late_read", set_error(503, "unavailable")),
    ("available_when_healthy", "resolved", set_fields(end=5)),
    ("local_reads_in_partition", "minority_read", set_error(503, "unavailable")),
    ("quick_refusal", "minority_write", set_fields(end=19)),
    ("invalid_input_refused", "invalid", set_error(400, "invalid", "bad request")),
    ("valid_input_accepted", "minority_read", set_error(400, "invalid")),
    ("response_shape", "read", update_response(version="2")),
    ("response_shape", "read", update_result(2, total_cost="12.50")),
    ("error_shape", "refused", set_error(500, "internal")),
    ("error_shape", "unknown", set_error(504, "timeout")),
]


def test_valid_history_has_no_violation_but_is_too_short():
    report = check_operations(make_operations())
    assert not report.violation_counts, report.format_text()
    assert report.get_verdict() is Verdict.INCONCLUSIVE
    assert {promise for promise, _, _ in DOCTORED_CASES} <= set(report.check_counts)


@pytest.mark.parametrize("promise, operation_name, doctor", DOCTORED_CASES)
def test_doctored_history_is_rejected(promise, operation_name, doctor):
    operations = make_operations()
    doctor(operations[operation_name])
    report = check_operations(operations)
    assert report.violation_counts[promise] > 0, report.format_text()
    assert report.get_verdict() is Verdict.FAILED


@pytest.mark.parametrize(
    "is_bulk, read_time, version, expected_violations",
    [
        (True, 5, 0, set()),
        (False, 5, 0, {"fresh", "linearizable_reads", "read_your_writes"}),
        (True, 7, 2, set()),
        (True, 7, 0, {"bulk_visible"}),
    ],
)
def test_only_a_bulk_write_may_stay_invisible_until_the_idle_timeout(
    is_bulk, read_time, version, expected_violations
):
    write = make_write(1, 1, FIRST_ROWS, 1)
    if is_bulk:
        stage_write(write)
    request = {"queries": [["in_tree", 9]], "min_version": None, "timeout_s": 12}
    read = make_operation("read", read_time, request, {"version": version, "in_tree": False})
    report = check_operations({"write": write, "read": read})
    assert set(report.violation_counts) == expected_violations


@pytest.mark.parametrize("mode", ["true", "last", "stage", "stage_last"])
def test_bulk_request_with_status_200_must_be_visible(mode):
    write = make_write(1, 1, FIRST_ROWS, 1)
    write.request["bulk"] = mode
    request = {"queries": [["in_tree", 9]], "min_version": None, "timeout_s": 12}
    read = make_operation("read", 5, request, {"version": 0, "in_tree": False})
    violations = set(check_operations({"write": write, "read": read}).violation_counts)
    assert violations - {"response_shape"} == {"fresh", "linearizable_reads", "read_your_writes"}
    assert ("response_shape" in violations) == mode.startswith("stage")


@pytest.mark.parametrize("mode", [None, "true", "last"])
def test_only_a_staged_request_may_get_status_202(mode):
    write = make_write(1, 1, FIRST_ROWS, 1)
    stage_write(write, mode)
    assert set(check_operations({"write": write}).violation_counts) == {"response_shape"}


def test_bulk_request_with_a_delete_must_be_visible():
    write = make_write(1, 1, [FIRST_ROWS[0], "delete,2,,,"], 1)
    stage_write(write)
    request = {"queries": [["in_tree", 9]], "min_version": None, "timeout_s": 12}
    read = make_operation("read", 5, request, {"version": 0, "in_tree": False})
    report = check_operations({"write": write, "read": read})
    assert set(report.violation_counts) == {"fresh", "linearizable_reads", "read_your_writes"}


@pytest.mark.parametrize(
    "foreign_ranges, expected_violations",
    [
        ([(4, 4)], set()),
        ([(3, 4)], {"versions_disjoint"}),
        ([(6, 7)], {"versions_gapless", "sessionless_at_most_once"}),
    ],
)
def test_other_writers_ranges_are_checked(foreign_ranges, expected_violations):
    report = check_operations(make_operations(), False, foreign_ranges)
    assert set(report.violation_counts) - {"requests_atomic"} == expected_violations


@pytest.mark.parametrize("seed", range(20))
def test_model_matches_networkx(seed):
    generator = random.Random(seed)
    links = [
        Link(generator.randint(-2, 3), link_id, *sorted(generator.choices(range(16), k=2)))
        for link_id in range(22)
    ]
    graph = networkx.MultiGraph()
    graph.add_nodes_from(range(16))
    for rank, link in enumerate(sorted(links)):
        graph.add_edge(link.site_a, link.site_b, weight=rank, link=link)
    tree = networkx.Graph(networkx.minimum_spanning_tree(graph))
    forest = Forest(links)
    assert set(forest.links.values()) == {link for _, _, link in tree.edges(data="link")}
    for site_a, paths in networkx.all_pairs_shortest_path(tree):
        for site_b in tree:
            edges = networkx.utils.pairwise(paths.get(site_b, []))
            expected = max((tree.edges[edge]["link"] for edge in edges), default=None)
            assert forest.find_path_max(site_a, site_b) == expected

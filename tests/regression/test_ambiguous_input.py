"""Inputs that equal a valid input with another meaning. docs/files.md lists those that remain."""

import contextlib

import pandas
import pytest
import spantree
from known_issues import check_promise, mark_known_issue


def create_frame(cost, cost_type):
    return pandas.DataFrame({"from": [1], "to": [2], "cost": [cost]}).astype({"cost": cost_type})


@mark_known_issue("the widened cost equals an ordinary float")
@pytest.mark.parametrize(
    "rows, expected_total",
    [
        (create_frame(12345.67, "float32").to_dict("records"), "12345.67"),
        (pandas.concat([create_frame(0.1, "float32"), create_frame(2.7, "float64")]), "0.1"),
    ],
    ids=["short_value", "widened_column"],
)
def test_widened_float32_is_read_as_intended_or_refused(make_cluster, rows, expected_total):
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    with spantree.Client(cluster.get_endpoints()) as client, contextlib.suppress(ValueError):
        client.put_links(rows)
    total = cluster.fetch_json(0)["total_cost"]
    check_promise(total in ("0", expected_total), f"the total is {total}")


def test_title_of_two_words_between_spaces_is_read_as_intended_or_refused(make_cluster, tmp_path):
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    (tmp_path / "graph.txt").write_text("from to total cost\n1 2 12 500\n")
    cluster.run_command("import", tmp_path / "graph.txt")
    total = cluster.fetch_json(0)["total_cost"]
    check_promise(total in ("0", "12500"), f"the total is {total}")

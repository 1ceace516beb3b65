"""Each test shows a known issue of the README. A fix removes its mark and its line there."""

import networkx
import pandas
import pytest
import spantree
from fault_cluster import make_put
from known_issues import check_promise, mark_known_issue


@pytest.fixture
def single_node(make_cluster):
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    return cluster


def mark_as_limit(*values):
    """For a case under "Undetectable damage" in docs/files.md."""
    reason = "the bytes equal those of a valid file with another meaning"
    return pytest.param(*values, marks=mark_known_issue(reason))


@pytest.mark.parametrize(
    "text, expected_total",
    [
        # A spreadsheet has rounded the sites 1234567890123451 and 1234567890123452.
        mark_as_limit("id,from,to,cost\n1,1234567890123450,7,2\n2,1234567890123450,7,3\n", "5"),
        # The cost is 2,5, and the capacity is missing.
        mark_as_limit("id,from,to,cost,capacity\n1,1,2,2,5\n", "2.5"),
        # The point groups thousands in every cost.
        mark_as_limit("id,from,to,cost\n1,1,2,1.251\n2,2,3,2.304\n", "3555"),
        # The rows have names, and each joins an id and a word.
        ("id;from;to;capacity;cost;note\n1;7;101;Aue;48;5;\n2;8;102;Hof;96;7;\n", "12"),
        # The rows have names, and their link ids and sites are words.
        ("id;from;to;capacity;cost;note\n1;L1;Aue;Hof;48;5;\n2;L2;Hof;Ulm;96;7;\n", "12"),
        # The rows have names, and have lost the space before their empty note.
        ("from to cost note\n1 101 201 4\n2 102 202 5\n", "9"),
        # The rows have names, and most have no second site.
        ("from;to;capacity;cost;note\n1;101;;48;5;\n2;102;;24;6;\n3;103;203;96;7;\n", "7"),
    ],
    ids=[
        "rounded_ids",
        "unquoted_decimal_comma",
        "thousands_point",
        "row_names_and_mixed_sites",
        "row_names_and_text_link_ids",
        "row_names_between_single_spaces",
        "row_names_and_missing_sites",
    ],
)
def test_damaged_file_is_read_as_intended_or_refused(single_node, tmp_path, text, expected_total):
    (tmp_path / "graph.csv").write_text(text, encoding="utf-8")
    is_refused = single_node.run_command("import", tmp_path / "graph.csv").returncode != 0
    total = single_node.fetch_json(0)["total_cost"]
    check_promise(is_refused or total == expected_total, f"the total is {total}")


def list_edges_with_a_removed_key():
    graph = networkx.MultiGraph()
    graph.add_weighted_edges_from([(1, 2, 50), (1, 2, 40), (2, 3, 60)])
    graph.remove_edge(1, 2, key=0)
    return list(graph.edges), "100"


def list_edges_with_keys_and_weights():
    graph = networkx.MultiDiGraph()
    graph.add_weighted_edges_from([(1, 3, 50), (2, 3, 40)])
    return list(graph.edges(keys=True, data="weight")), "90"


def list_one_float32_among_many_floats():
    frame = pandas.DataFrame({"source": [1], "target": [2], "cost": [0.1]})
    rows = frame.astype({"cost": "float32"}).itertuples(index=False, name=None)
    # Links from a site to itself add nothing to the total.
    return [*rows, *((2, 2, index / 7) for index in range(1000))], "0.1"


@mark_known_issue("the converted values equal valid rows with another meaning")
@pytest.mark.parametrize(
    "list_rows",
    [
        list_edges_with_a_removed_key,
        list_edges_with_keys_and_weights,
        list_one_float32_among_many_floats,
    ],
)
def test_converted_rows_are_read_as_intended_or_refused(single_node, list_rows):
    rows, expected_total = list_rows()
    with spantree.Client(single_node.get_endpoints()) as client:
        try:
            client.put_links(rows)
        except ValueError:
            return
    total = single_node.fetch_json(0)["total_cost"]
    check_promise(total == expected_total, f"the total is {total}")


@mark_known_issue("the leader cannot tell at once that a silent node is dead", is_strict=False)
def test_write_directly_after_the_loss_of_the_forest_is_refused(make_cluster):
    cluster = make_cluster(2, uses_proxy=False)
    cluster.node_flags = {0: ["--role", "log+shard"], 1: ["--role", "forest"]}
    cluster.start_and_wait(range(2))
    cluster.put_link(0, 1)
    cluster.kill_nodes([1])
    status, reply = cluster.send_updates(0, make_put(2, 2, 3, 1))
    check_promise(status == 503, f"the write got status {status}: {reply}")


@pytest.mark.parametrize("title", ["cost_eur", "EUR cost", "Cost (EUR/m)", "cost:Double"])
def test_weight_beside_an_unrecognized_cost_title_is_refused(single_node, tmp_path, title):
    (tmp_path / "graph.csv").write_text(f"from,to,{title},Weight\n5,6,3,40\n", encoding="utf-8")
    result = single_node.run_command("import", tmp_path / "graph.csv")
    check_promise(result.returncode != 0, "Weight was stored as the cost")

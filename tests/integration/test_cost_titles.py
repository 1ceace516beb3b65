"""Files and Python apply the same rules to a column that may be the cost, beside an alias."""

import networkx
import pandas
import pytest
import spantree
from cluster_processes import run_command

AMBIGUOUS_TITLES = [
    *("Cost (EUR)", "cost (eur)", "Cost (Euro)", "COST IN EUR", "Costs [kUSD]", "Cost/SEK"),
    *("Cost - EUR", "Cost (k\u20ac)", "Cost (US$)", "Cost in \u20ac", "Cost (KEUR)", "Cost (kr)"),
    *(" Cost (EUR)", "COST CTR", "cost_eur", "cost-eur", "cost:Double", "Price", "unitPrice"),
    *("EURCost", "costEUR", "cost2027", "total_prices", "totalcost", "UNITPRICE"),
]
UNRELATED_TITLES = ["Costa", "priced", "accosted", "COSTAL", "capacity"]

AMOUNTS = ["3", "-3.5", "3,5", "1.200,50", "1e3", "$3", "\u20ac 3", "3,50 \u20ac", "EUR 3", "12km"]
OTHER_VALUES = ["", "NA", "fiber", "L12", "Cable 3", "2027-01-09", "192.0.2.1", "3 new ducts"]


def find_refusals(cluster, path, title: str, alias: str = "Weight", value: str = "x") -> list[bool]:
    """Returns whether a file and a Python row are refused as ambiguous."""
    path.write_text(f'id,from,to,{title},{alias}\n1,5,6,"{value}",40\n', encoding="utf-8")
    result = run_command("import", path, "--endpoints", cluster.endpoints[0])
    assert result.returncode == 0 or "both name cost" in result.stderr
    with spantree.Client(cluster.endpoints) as client:
        try:
            client.put_links([{"id": 1, "from": 5, "to": 6, title: value, alias: 40}])
        except ValueError as error:
            assert "all name cost" in str(error)
            return [result.returncode != 0, True]
    return [result.returncode != 0, False]


def test_files_and_python_refuse_the_same_cost_titles(start_cluster, tmp_path):
    cluster, path = start_cluster(1), tmp_path / "links.csv"
    for title in AMBIGUOUS_TITLES + UNRELATED_TITLES:
        assert find_refusals(cluster, path, title) == [title in AMBIGUOUS_TITLES] * 2, title
    assert find_refusals(cluster, path, "Cost (EUR)", "cost %") == [True, True]
    assert find_refusals(cluster, path, "Cost (EUR)", "cost") == [False, False]
    assert find_refusals(cluster, path, "note", "Cost ($)") == [False, False]


def test_files_and_python_refuse_weight_beside_the_same_values(start_cluster, tmp_path):
    cluster, path = start_cluster(1), tmp_path / "links.csv"
    for value in AMOUNTS + OTHER_VALUES:
        assert find_refusals(cluster, path, "Kosten", value=value) == [value in AMOUNTS] * 2, value
    for title in "costeur", "Preis", "capacity":
        assert find_refusals(cluster, path, title, value="3") == [True, True]
        assert find_refusals(cluster, path, title, "cost", "3") == [False, False]
    for title in "", "note", "active", "reverse_weight":
        assert find_refusals(cluster, path, title, value="50") == [False, False], title


def test_weight_is_the_cost_of_a_networkx_graph_and_of_its_edge_list(start_cluster):
    graph = networkx.Graph([(5, 6, {"weight": 40, "capacity": 3})])
    frame = pandas.DataFrame([{"source": 5, "target": 6, "Kosten": 3.0, "Weight": 40}])
    with spantree.Client(start_cluster(1).endpoints) as client:
        for source in frame, frame.itertuples(), frame.to_dict("records"):
            with pytest.raises(ValueError, match="'Kosten'.* all name cost"):
                client.put_links(source)
        for source in graph, networkx.to_pandas_edgelist(graph):
            client.put_links(source, replace=True)
            assert client.get_total().total_cost == 40
        client.put_links(frame, columns={"cost": "Kosten"}, replace=True)
        assert client.get_total().total_cost == 3

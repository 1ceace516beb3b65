"""Files and Python apply one rule to a title with the word cost or price beside an alias."""

import spantree
from cluster_processes import run_command

AMBIGUOUS_TITLES = [
    *("Cost (EUR)", "cost (eur)", "Cost (Euro)", "COST IN EUR", "Costs [kUSD]", "Cost/SEK"),
    *("Cost - EUR", "Cost (k\u20ac)", "Cost (US$)", "Cost in \u20ac", "Cost (KEUR)", "Cost (kr)"),
    *(" Cost (EUR)", "COST CTR", "cost_eur", "cost-eur", "cost:Double", "Price", "unitPrice"),
    *("EURCost", "costEUR", "cost2027", "total_prices", "totalcost", "UNITPRICE"),
]
UNRELATED_TITLES = ["Costa", "priced", "accosted", "COSTAL", "capacity"]


def find_refusals(cluster, path, title: str, alias: str = "Weight") -> list[bool]:
    """Returns whether a file and a Python row are refused as ambiguous."""
    path.write_text(f"id,from,to,{title},{alias}\n1,5,6,3,40\n", encoding="utf-8")
    result = run_command("import", path, "--endpoints", cluster.endpoints[0])
    assert result.returncode == 0 or "both name cost" in result.stderr
    with spantree.Client(cluster.endpoints) as client:
        try:
            client.put_links([{"id": 1, "from": 5, "to": 6, title: 3, alias: 40}])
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

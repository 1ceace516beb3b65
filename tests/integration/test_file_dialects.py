"""A file, a pipe and an HTTP body refuse the same inputs and take the same options."""

import gzip
import json

import pytest
from api_client import send_request
from test_planner_files import get_stored_version, run_with_pipe

HEADER = "id,from,to,cost\n"
# The content, the error without the option, its flags, its parameters, and the total cost with it.
CASES = [
    (
        "1 5 6 2\n",
        "--no-header",
        ["--no-header", "--columns=link_id=1,site_a=2,site_b=3,cost=4"],
        "header=false&columns=link_id=1,site_a=2,site_b=3,cost=4",
        "2",
    ),
    (
        "id from to cost (note)\n1 5 6 10 x\n",
        "--delimiter",
        ["--delimiter=space"],
        "delimiter=space",
        "10",
    ),
    ("id:from:to:cost\n1:5:6:3\n", "--delimiter", ["--delimiter=:"], "delimiter=:", "3"),
    ("id;from;to;cost;x\n9;1;5;6;11;\n", "--row-names", ["--row-names"], "row_names=true", "11"),
    (
        "id;from;to;cost;x\n1;5;6;12;9;\n",
        "--no-row-names",
        ["--no-row-names"],
        "row_names=false",
        "12",
    ),
    ("id,from,to\n1,5,6\n", "--cost", ["--cost=4"], "cost=4", "4"),
    (
        (HEADER + "1,5,6,5\n").encode("utf-16"),
        "--encoding",
        ["--encoding=utf-16"],
        "encoding=utf-16",
        "5",
    ),
    (
        HEADER + "1,5,6,5.99999999999999999999\n",
        "--round-costs",
        ["--round-costs"],
        "round_costs=true",
        "6",
    ),
    (
        "id|from|to|cost\n1|5|6|7.500\n",
        "is ambiguous",
        ["--decimal-separator=comma"],
        "decimal_separator=comma",
        "7500",
    ),
    (
        "id,from,to,cost,kind\n1,5,6,8,delete\n",
        "has no column op",
        ["--ignore-extra-columns"],
        "ignore_extra_columns=true",
        "8",
    ),
    (
        HEADER + "1,EU,NA,9\n",
        "missing-value marker",
        ["--literal-names"],
        "literal_names=true",
        "9",
    ),
]


def store_content(cluster, interface, path, flags=(), parameters=""):
    """Returns the error message, which is empty after a success."""
    if interface == "file":
        return cluster.run_client_command("import", path, *flags).stderr
    if interface == "pipe":
        return run_with_pipe(cluster, path, "import", "-", *flags)[1]
    target = f"/v1/updates?names=true&{parameters}".rstrip("&")
    response = send_request(cluster.endpoints[0], target, path.read_bytes())
    return "" if response.status == 200 else response.text


@pytest.mark.parametrize("interface", ["file", "pipe", "http"])
def test_refused_input_stores_nothing_and_is_read_with_its_option(
    start_cluster, tmp_path, interface
):
    cluster = start_cluster(1)
    path = tmp_path / "input"
    path.write_text(HEADER + "3,5,6,1\n3,6,7,1\n")
    assert "link_id 3 appears twice" in store_content(cluster, interface, path)
    path.write_text("id;from;to;speed;cost;name\n1;5;6;70;50;1;\n2;6;7;50;1;\n")
    assert "has 7 fields, but the header has 6" in store_content(cluster, interface, path)
    path.write_bytes(gzip.compress(f"{HEADER}3,5,6,1\n".encode()) + b"4,6,7,1\n")
    assert "gzip data" in store_content(cluster, interface, path)
    for version, (content, error, flags, parameters, total_cost) in enumerate(CASES, start=1):
        path.write_bytes(content if isinstance(content, bytes) else content.encode())
        assert error in store_content(cluster, interface, path)
        assert store_content(cluster, interface, path, flags, parameters) == ""
        tree = cluster.client.fetch_json("/v1/tree")
        assert (tree["version"], tree["total_cost"]) == (version, total_cost)


def test_suspect_name_needs_no_option_once_it_is_stored(start_cluster, tmp_path):
    cluster = start_cluster(1)
    names = ["NA", "12.0", "Old\u00a0Mill", "Old Mill"]
    path = tmp_path / "graph.csv"
    path.write_text(
        HEADER + "".join(f"{index},Core,{name},1\n" for index, name in enumerate(names))
    )
    request = {"sites": [{"name": name} for name in names]}
    assert send_request(cluster.endpoints[0], "/v1/sites/add", json.dumps(request)).status == 400
    for interface in ["file", "pipe", "http"]:
        assert "missing-value marker" in store_content(cluster, interface, path)
    assert get_stored_version(cluster) == 0
    assert cluster.client.fetch_json("/v1/sites")["sites"] == []

    cluster.client.fetch_json("/v1/sites/add?literal_names=true", request)
    for interface in ["file", "pipe", "http"]:
        assert store_content(cluster, interface, path) == ""
    cluster.stop()
    cluster.start()
    for index, name in enumerate(names):
        link = {"link_id": str(index), "site_a": "Core", "site_b": name, "cost": "2"}
        cluster.client.fetch_json("/v1/updates?names=true", {"updates": [{"op": "put", **link}]})
        assert cluster.run_json_command("path-max", "Core", name)["link"] == link


def test_decomposed_name_is_the_site_with_the_composed_name(start_cluster, tmp_path):
    cluster = start_cluster(1)
    path = tmp_path / "graph.csv"
    path.write_text(HEADER + "1,Core,Mu\u0308hle,1\n")
    assert store_content(cluster, "http", path) == ""
    for name in ["Mu\u0308hle", "M\u00fchle"]:
        assert cluster.run_json_command("path-max", "Core", name)["link"]["site_b"] == "M\u00fchle"


def test_verify_takes_the_options_that_its_errors_name(start_cluster, tmp_path):
    cluster = start_cluster(1)
    path = tmp_path / "graph.csv"
    path.write_text(HEADER + "1,5,6,2\n")
    assert store_content(cluster, "http", path) == ""
    for content, flags in [
        ("id,from,to,weight,cost_eur\n1,5,6,40,2\n", ["--columns", "cost=cost_eur"]),
        ("id from to cost km\n1 5 6 2 9\n", ["--delimiter", "space"]),
        ("id;from;to;cost;km\n1;5;6;2;9;\n", ["--no-row-names"]),
        ("id,from,to,cost,in_service\n1,5,6,2,no\n", ["--ignore-extra-columns"]),
    ]:
        path.write_text(content)
        assert flags[0] in cluster.run_client_command("verify", path).stderr
        result = cluster.run_client_command("verify", path, *flags)
        assert result.returncode == 0, result.stderr

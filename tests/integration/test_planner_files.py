"""Files as people save them: gzip, damaged rows, resumption, site names and GeoJSON."""

import gzip
import json
import re
import signal
import subprocess

import pytest
from api_client import open_connection, send_request
from cluster_processes import TIMEOUT_S, wait_until
from graph_model import parse_csv
from test_client_commands import format_path_graph, start_command

NAMED_GRAPH = (
    "\ufeffBackbone 2027;;\r\n\r\nFrom;To;Length km\r\nAachen;Köln;61,5\r\n"
    'Köln;"=1+""x"", <b>";2\r\n;;\r\n007;7;1e1\r\nAachen;007;3\r\nKöln;7;99\r\n'
)
FORMULA_NAME = '=1+"x", <b>'
COLUMNS = ("--columns", "cost=Length km")
REPEATED_ID_REMEDY = (
    "give each link its own id, or add an op column if the later row is to replace the earlier one"
)


def get_stored_version(cluster):
    return cluster.client.fetch_json("/v1/status")["version"]


def run_with_pipe(cluster, path, *arguments):
    with subprocess.Popen(["cat", path], stdout=subprocess.PIPE) as producer:
        process = start_command(cluster, *arguments, "--json", stdin=producer.stdout)
        return process.communicate(timeout=TIMEOUT_S)


def test_damaged_file_stores_nothing_and_gzip_is_read_from_a_file_or_a_pipe(
    start_cluster, tmp_path
):
    cluster = start_cluster(1)
    content = format_path_graph(1000).encode()
    compressed = gzip.compress(content[:777]) + gzip.compress(content[777:])
    path = tmp_path / "graph"
    for damaged_content, expected in [
        (compressed[:-9], "gzip data: unexpected end of file"),
        (compressed[:-8] + bytes(8), "gzip data: incorrect data check"),
        (
            gzip.compress(content + b"0500,1,2,3\n"),
            "line 1002 (row 1001): link_id 500 appears twice, first on line 502; "
            f"{REPEATED_ID_REMEDY} (column 1",
        ),
    ]:
        path.write_bytes(damaged_content)
        result = cluster.run_client_command("import", path, "--batch-rows", 10)
        assert result.returncode == 1 and expected in result.stderr
    assert "Is a directory" in cluster.run_client_command("import", tmp_path).stderr
    assert "No such file" in cluster.run_client_command("import", tmp_path / "absent").stderr
    path.write_bytes(compressed)
    assert cluster.run_json_command("import", path)["version"] == 1000
    assert json.loads(run_with_pipe(cluster, path, "import", "-")[0])["version"] == 2000


def test_long_gzip_pipe_with_a_wrong_checksum_stores_nothing(start_cluster, tmp_path):
    cluster = start_cluster(1)
    path = tmp_path / "graph"
    path.write_bytes(gzip.compress(format_path_graph(400_000).encode(), 1)[:-8] + bytes(8))
    errors = run_with_pipe(cluster, path, "import", "-", "--no-bulk")[1]
    assert "incorrect data check" in errors and "no row was stored" in errors
    assert get_stored_version(cluster) == 0


def test_large_pipe_takes_one_epoch(start_cluster, tmp_path):
    cluster = start_cluster(1)
    path = tmp_path / "graph.csv"
    path.write_text("from,to,cost\n" + "1,2,3\n" * 1_020_000)
    assert json.loads(run_with_pipe(cluster, path, "import", "-")[0])["version"] == 1_020_000
    assert cluster.run_json_command("status")["epoch"] == 1


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL, signal.SIGSTOP])
def test_same_command_resumes_without_repeating_a_row(start_cluster, tmp_path, signal_number):
    cluster = start_cluster(1)
    row_count = 300_000
    path = tmp_path / "graph.csv"
    path.write_text("from,to,cost\n" + "".join(f"{row},{row + 1},1\n" for row in range(row_count)))
    process = start_command(cluster, "import", path, "--batch-rows", 1)
    wait_until(lambda: get_stored_version(cluster) > 0, "the import has started")
    process.send_signal(signal_number)
    if signal_number == signal.SIGKILL:
        cluster.stop()
        cluster.start()
    result = cluster.run_json_command("import", path)
    assert result["skipped_row_count"] > 0 and result["total_cost"] == str(row_count)
    process.send_signal(signal.SIGCONT)
    process.communicate(timeout=TIMEOUT_S)
    assert process.returncode != 0 and get_stored_version(cluster) == row_count
    assert cluster.run_json_command("import", path, "--replace")["version"] == 2 * row_count


def test_named_job_resumes_a_pipe_and_can_be_restarted(start_cluster, tmp_path):
    cluster = start_cluster(1)
    path = tmp_path / "graph.csv"
    command = [
        "apply",
        "-",
        "--job",
        "east",
        "--no-bulk",
        "--batch-rows",
        10,
        "--prefetch-rows",
        10,
    ]
    path.write_text(format_path_graph(25) + "25,25,26,x\n")
    for flags, expected_version in [([], 20), ([], 20), (["--restart"], 40)]:
        assert 'cost "x"' in run_with_pipe(cluster, path, *command, *flags)[1]
        assert get_stored_version(cluster) == expected_version
    path.write_text(format_path_graph(26))
    result = json.loads(run_with_pipe(cluster, path, *command)[0])
    assert (result["version"], result["total_cost"]) == (46, "26")


def test_unnamed_pipe_resumes_only_on_request(start_cluster, tmp_path):
    cluster = start_cluster(1)
    path = tmp_path / "graph.csv"
    path.write_text(format_path_graph(25) + "\n" * (4 << 20) + "25,25,26,x\n")
    command = ["import", "-", "--no-bulk", "--batch-rows", 10, "--prefetch-rows", 10]
    assert "rows 1 to 20 were stored" in run_with_pipe(cluster, path, *command)[1]
    path.write_text(path.read_text().replace("x", "1"))
    errors = run_with_pipe(cluster, path, *command)[1]
    job_name = re.search(r"has stored 20 rows.*--job (\w+)", errors)[1]
    assert json.loads(run_with_pipe(cluster, path, *command, "--job", job_name)[0])["version"] == 26


def test_numbered_rows_do_not_replace_stored_links(start_cluster, tmp_path):
    cluster = start_cluster(3)
    self_loop = {"op": "put", "link_id": 3, "site_a": 1, "site_b": 1, "cost": 1}
    cluster.client.write_updates([self_loop])
    path = tmp_path / "graph.csv"
    path.write_text("source,target,weight\n1,2,5\n2,3,6\n3,4,7\n")
    assert "would replace the stored link 3" in cluster.run_client_command("import", path).stderr
    errors = run_with_pipe(cluster, path, "import", "-", "--no-bulk")[1]
    assert "would replace the stored link 3" in errors
    assert cluster.run_json_command("import", path, "--first-link-id", 4)["version"] == 4
    links = cluster.run_json_command("export")["links"]
    assert sorted(link["link_id"] for link in links) == ["4", "5", "6"]

    command = ["import", path, "--first-link-id", 4, "--replace"]
    assert "warning" not in cluster.run_client_command(*command).stderr
    path.write_text("source,target,weight\n1,2,5\n2,3,6\n")
    result = cluster.run_client_command(*command)
    assert result.returncode == 0 and "warning: link 6 follows the last row" in result.stderr


@pytest.mark.parametrize(
    "row_count, flags, stored_row_count",
    [
        (25, [], 0),
        (25, ["--skip-rows", 20], 0),
        (25, ["--bulk", "--batch-rows", 10, "--prefetch-rows", 10], 20),
        (25, ["--no-bulk", "--batch-rows", 10, "--prefetch-rows", 10], 20),
        (1_000_025, [], 990_000),
    ],
)
def test_repeated_link_id_is_refused_before_it_replaces_a_row(
    start_cluster, tmp_path, row_count, flags, stored_row_count
):
    cluster = start_cluster(1)
    path = tmp_path / "graph.csv"
    rows = "".join(f"{link_id},1,2,3\n" for link_id in [*range(row_count), 4])
    path.write_text("id,from,to,cost\n" + rows)
    errors = cluster.run_client_command("import", path, *flags).stderr
    assert f"(row {row_count + 1}): link_id 4 appears twice" in errors
    assert get_stored_version(cluster) == 0
    # The second run resumes after the row that has the id first.
    first_report = f"rows 1 to {stored_row_count} were" if stored_row_count else "no row was"
    for report in [first_report, "no row was"]:
        errors = run_with_pipe(cluster, path, "import", "-", "--job", "east", *flags)[1]
        message = f"row {row_count + 1}: link_id 4 appears twice; {REPEATED_ID_REMEDY}"
        assert f"{message}\n{report} stored" in errors
    wait_until(lambda: get_stored_version(cluster) == stored_row_count, "the status is current")


def test_input_that_would_lose_a_link_or_merge_sites_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(1)
    path = tmp_path / "graph.csv"
    path.write_text("id,from,to,cost\n1,0,2,5\n2,01067,1067,5\n")
    assert 'site_a "01067" has a leading zero' in cluster.run_client_command("import", path).stderr
    result = cluster.run_client_command("import", path, "--site-names", "--first-link-id", 9)
    assert "the input has a link_id column" in result.stderr
    assert get_stored_version(cluster) == 0
    assert cluster.run_json_command("import", path, "--site-names")["site_count"] == 4
    assert cluster.run_json_command("import", path, "--no-site-names")["site_count"] == 2


def test_names_work_in_commands_and_over_http_after_a_restart(start_cluster, tmp_path):
    cluster = start_cluster(3)
    path = tmp_path / "graph.csv"
    path.write_text(NAMED_GRAPH)
    assert cluster.run_json_command("import", path, *COLUMNS)["total_cost"] == "76.5"
    cluster.stop()
    cluster.start()

    cluster.client.fetch_json("/v1/sites/add?literal_names=true", {"sites": [{"name": "7.0"}]})
    path.write_text("id,from,to,cost\n20,7.0,8,1\n")
    assert "both an id and a stored name" in cluster.run_client_command("apply", path).stderr
    expected = {"link_id": "1", "site_a": "Aachen", "site_b": "Köln", "cost": "61.5"}
    assert cluster.run_json_command("path-max", "007", FORMULA_NAME)["link"] == expected
    assert cluster.run_json_command("path-max", "007", "7")["link"]["cost"] == "10"
    assert "stored site name" in cluster.run_client_command("path-max", "Aachn", "7").stderr
    target = "/v1/tree/path-max?site_a=K%C3%B6ln&site_b=7"
    assert cluster.client.fetch_json(target + "&names=true")["link"] == expected
    site_id = cluster.client.fetch_json(target)["link"]["site_a"]
    sites = cluster.client.fetch_json(f"/v1/sites?site_ids=7,{site_id}")["sites"]
    assert sites == [{"site_id": site_id, "name": "Aachen"}]
    queries = [{"type": "path_max", "site_a": site_id, "site_b": name} for name in ("Köln", "Bonn")]
    response = cluster.client.fetch_json("/v1/queries?names=true", {"queries": queries[:1]})
    assert response["results"][0]["link"] == expected
    response = send_request(cluster.endpoints[0], "/v1/queries", json.dumps({"queries": queries}))
    assert response.status == 400 and "Bonn" in response.text

    exported_text = cluster.run_client_command("export").stdout
    http_text = cluster.client.send_with_retries("/v1/tree/links?names=true").text
    assert sorted(http_text.splitlines()) == sorted(exported_text.splitlines())
    actual = {link["site_b"] for link in parse_csv(exported_text)}
    assert actual == {"Köln", "'" + FORMULA_NAME, "7", "007"}
    assert site_id in cluster.run_client_command("export", "--site-ids").stdout

    link = {"link_id": "9", "site_a": "Bonn", "site_b": FORMULA_NAME, "cost": "1"}
    request = {"updates": [{"op": "put", **link}]}
    assert send_request(cluster.endpoints[0], "/v1/updates", json.dumps(request)).status == 400
    cluster.client.fetch_json("/v1/updates?names=true", request)
    change = cluster.run_json_command("watch", "--from-version", 5, "--until-version", 6)
    assert change["added"] == [link]
    connection = open_connection(cluster.endpoints[1])
    connection.request("GET", "/v1/watch?from_version=5&names=true")
    assert json.loads(connection.getresponse().readline()) == change
    connection.close()


def test_geojson_has_a_feature_per_tree_link(start_cluster, tmp_path):
    cluster = start_cluster(1)
    graph_path, sites_path = tmp_path / "graph.csv", tmp_path / "sites.csv"
    graph_path.write_text(NAMED_GRAPH)
    cluster.run_json_command("import", graph_path, *COLUMNS)
    sites_path.write_text("Y\tX\tTown\n50,76\t6,04\tAachen\n51\t7\tKöln\n1\t2\t007\n3\t4\t7\n")
    result = cluster.run_client_command("export", "--sites", sites_path, "--columns", "name=Town")
    assert "1 links have a null geometry" in result.stderr
    collection = json.loads(result.stdout)
    assert (collection["type"], collection["version"]) == ("FeatureCollection", 5)
    actual = {
        feature["properties"]["site_b"]: feature["geometry"] and feature["geometry"]["coordinates"]
        for feature in collection["features"]
    }
    assert actual == {
        "Köln": [[6.04, 50.76], [7, 51]],
        "007": [[6.04, 50.76], [2, 1]],
        "7": [[2, 1], [4, 3]],
        FORMULA_NAME: None,
    }


def test_constant_cost_follows_the_decimal_separator(start_cluster, tmp_path):
    cluster = start_cluster(1)
    path = tmp_path / "graph.csv"
    path.write_text("link_id;site_a;site_b\n1;5;6\n")
    flags = ["--cost", "1.250", "--decimal-separator", "comma"]
    for arguments in (flags, flags[2:] + flags[:2]):
        assert "is ambiguous" in cluster.run_client_command("import", path, *arguments).stderr
    target = "/v1/updates?cost=1.250&decimal_separator=comma"
    response = send_request(cluster.endpoints[0], target, path.read_text(), "text/csv")
    assert response.status == 400 and "is ambiguous" in response.text
    assert get_stored_version(cluster) == 0
    for cost, separator, expected in [
        ("1,250", "comma", "1.25"),
        ("2.5", "comma", "2.5"),
        ("0.125", "comma", "0.125"),
        ("3.250", "point", "3.25"),
    ]:
        flags = ["--cost", cost, "--decimal-separator", separator]
        assert cluster.run_json_command("import", path, *flags)["total_cost"] == expected


def test_empty_site_id_list_selects_no_site(start_cluster):
    client = start_cluster(1).client
    sites = client.fetch_json("/v1/sites/add", {"sites": [{"name": "Aue"}]})
    assert client.fetch_json("/v1/sites")["sites"] == sites["sites"] != []
    assert client.fetch_json("/v1/sites?site_ids=") == {"sites": []}

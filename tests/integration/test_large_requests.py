"""Writes and what-ifs of up to 1,000,000 updates (docs/updates.md)."""

import gzip
import itertools
import struct
import subprocess

import pytest
import spantree
from api_client import iterate_changes, send_request
from cluster_processes import BINARY, TIMEOUT_S, wait_until
from spantree import Delete, Put, Reprice

MAX_UPDATE_COUNT = 1_000_000
PATH_LINK_COUNT = 1000
COST_KEY_OF_ONE = 1 + 20 * 9 * 10**16  # docs/api.md has the encoding.


def format_reprices(row_count, cost):
    """Repeats the links of the path. Only the last row of each has `cost`."""
    rows = "".join(f"reprice,{link_id},{{0}}\n" for link_id in range(PATH_LINK_COUNT))
    cycle_count = row_count // PATH_LINK_COUNT
    return "op,link_id,cost\n" + rows.format(99) * (cycle_count - 1) + rows.format(cost)


def start_with_path(start_cluster, node_count, *flags):
    cluster = start_cluster(node_count, *flags)
    with spantree.Client(cluster.endpoints) as client:
        client.put_links((index, index, index + 1, 50) for index in range(PATH_LINK_COUNT))
    return cluster


def run_with_pipe(cluster, text, *arguments):
    command = [BINARY, *arguments, "-", "--endpoints", ",".join(cluster.endpoints)]
    return subprocess.run(command, input=text, capture_output=True, text=True, timeout=TIMEOUT_S)


def get_version(cluster):
    return cluster.client.fetch_json("/v1/tree")["version"]


def test_each_interface_stores_one_change(start_cluster, tmp_path):
    cluster = start_with_path(start_cluster, 3)

    def post_body(body, content_type):
        response = send_request(cluster.endpoints[1], "/v1/updates", body, content_type)
        assert response.status == 200, response.text

    def check_one_change(update_count, cost):
        nonlocal version
        change = next(iterate_changes(cluster.endpoints[2], version))
        version += update_count
        assert (change["version"], change["total_cost"]) == (version, str(cost * PATH_LINK_COUNT))

    version = PATH_LINK_COUNT
    link_ids = range(PATH_LINK_COUNT)
    body = b"".join(struct.pack("<BQq", 2, link_id, COST_KEY_OF_ONE) for link_id in link_ids)
    post_body(body * 1000, "application/vnd.spantree.updates")
    check_one_change(MAX_UPDATE_COUNT, cost=1)

    post_body(format_reprices(MAX_UPDATE_COUNT, cost=2), "text/csv")
    check_one_change(MAX_UPDATE_COUNT, cost=2)

    rows = ",".join(f'{{"op":"reprice","link_id":{link_id},"cost":3}}' for link_id in link_ids)
    post_body(f'{{"updates":[{",".join([rows] * 1000)}]}}', "application/json")
    check_one_change(MAX_UPDATE_COUNT, cost=3)

    path = tmp_path / "updates.csv.gz"
    path.write_bytes(gzip.compress(format_reprices(MAX_UPDATE_COUNT, cost=4).encode(), 1))
    cluster.run_json_command("apply", "--atomic", path)
    check_one_change(MAX_UPDATE_COUNT, cost=4)

    result = run_with_pipe(cluster, format_reprices(MAX_UPDATE_COUNT, cost=5), "apply", "--atomic")
    assert result.returncode == 0, result.stderr
    check_one_change(MAX_UPDATE_COUNT, cost=5)

    with spantree.Client(cluster.endpoints) as client:
        updates = [Reprice(link_id, 6) for link_id in link_ids] * 150
        result = client.apply_updates([*updates, Delete(PATH_LINK_COUNT)], atomic=True)
        assert result.version_ranges == [range(version + 1, version + 150_002)]
        assert client.find_no_ops(result) == [150_000]
        check_one_change(150_001, cost=6)
        with client.open_source("feed") as source:
            assert len(source.apply_updates(updates, offset="7", atomic=True).version_ranges) == 1
        assert client.list_sources() == [("feed", "7", 0)]


def test_larger_input_stores_nothing(start_cluster, tmp_path):
    cluster = start_with_path(start_cluster, 1)
    text = format_reprices(MAX_UPDATE_COUNT, cost=1) + "reprice,1,1\n"
    (path := tmp_path / "updates.csv").write_text(text)
    for result in (
        cluster.run_client_command("apply", "--atomic", path),
        run_with_pipe(cluster, text, "apply", "--atomic"),
    ):
        assert result.returncode == 1 and "more than 1000000 rows" in result.stderr, result
        assert "no row was stored" in result.stderr
    with spantree.Client(cluster.endpoints) as client:
        with pytest.raises(ValueError, match="more than 1000000 rows"):
            client.apply_updates(map(Delete, itertools.count()), atomic=True)
    assert get_version(cluster) == PATH_LINK_COUNT
    assert cluster.run_json_command("apply", "--atomic", "--skip-rows", 1, path)["row_count"]


def test_invalid_last_row_of_a_pipe_stores_nothing(start_cluster):
    cluster = start_with_path(start_cluster, 1)
    text = format_reprices(300_000, cost=1) + "reprice,1,high\n"
    result = run_with_pipe(cluster, text, "apply", "--atomic")
    assert result.returncode == 1 and "no row was stored" in result.stderr, result
    assert get_version(cluster) == PATH_LINK_COUNT


def test_atomic_command_does_not_resume_a_partly_stored_job(start_cluster):
    cluster = start_with_path(start_cluster, 1)
    text = format_reprices(2000, cost=1)
    flags = ["--job", "prices", "--batch-rows", "1000", "--prefetch-rows", "1000", "--no-bulk"]
    assert run_with_pipe(cluster, text + "reprice,1,high\n" * 5000, "apply", *flags).returncode
    assert (version := get_version(cluster)) > PATH_LINK_COUNT

    text += "reprice,1,2\n"
    result = run_with_pipe(cluster, text, "apply", "--atomic", "--job", "prices")
    assert result.returncode == 1 and "pass --restart" in result.stderr, result
    assert get_version(cluster) == version
    result = run_with_pipe(cluster, text, "apply", "--atomic", "--job", "prices", "--restart")
    assert result.returncode == 0 and get_version(cluster) == version + 2001, result


def test_small_node_refuses_the_request_and_accepts_batches(start_cluster, tmp_path):
    cluster = start_with_path(start_cluster, 1, "--memory-limit", "400MiB")
    (path := tmp_path / "updates.csv").write_text(format_reprices(MAX_UPDATE_COUNT, cost=1))
    for target in ("/v1/updates", "/v1/what-if"):

        def is_refused():
            response = send_request(cluster.endpoints[0], target, path.read_text(), "text/csv")
            assert response.status in (429, 503), response.text
            return response.parse_json()["error"]["code"] == "memory_full"

        wait_until(is_refused, f"{target} reports memory_full")
    result = cluster.run_client_command("apply", "--atomic", path)
    assert result.returncode == 1 and "memory" in result.stderr, result
    assert get_version(cluster) == PATH_LINK_COUNT
    assert cluster.run_json_command("apply", path)["total_cost"] == str(PATH_LINK_COUNT)


def test_graph_with_names_survives_catch_up_and_backup(start_cluster, tmp_path):
    """Each of 50,000 pairs of neighboring sites has 20 links, which cost 1 to 20."""
    pair_count = 50_000
    pairs = [f"Site {index},Site {index + 1}" for index in range(pair_count)]
    rows = (f"{i},{pairs[i % pair_count]},{1 + i // pair_count}\n" for i in range(MAX_UPDATE_COUNT))
    (path := tmp_path / "graph.csv").write_text("link_id,site_a,site_b,cost\n" + "".join(rows))
    cluster = start_cluster(3)
    cluster.kill_node(2)
    assert cluster.run_json_command("what-if", path)["after"]["total_cost"] == str(pair_count)
    assert cluster.client.fetch_json("/v1/sites") == {"sites": []}
    assert cluster.run_json_command("import", "--atomic", path)["total_cost"] == str(pair_count)
    assert next(iterate_changes(cluster.endpoints[0], 0))["version"] == MAX_UPDATE_COUNT
    cluster.restart_node(2)
    cluster.client.wait_until_healthy()
    cluster.kill_node(0)

    updates = [*map(Delete, range(3 * pair_count)), Put(0, "Site 0", "Depot", 7)]
    with spantree.Client(cluster.endpoints) as client:
        answer = client.run_what_if(updates)
        assert answer.after.total_cost == 4 * pair_count + 7
        assert answer.entered[0] == (0, "Site 0", "Depot", 7)
        client.apply_updates(updates, atomic=True)
        assert client.get_total().total_cost == answer.after.total_cost

    cluster.run_json_command("backup", tmp_path / "backup")
    restored = start_cluster(1)
    restored.run_json_command("restore", tmp_path / "backup")
    assert restored.client.fetch_json("/v1/tree")["total_cost"] == str(4 * pair_count + 7)

"""The package in clients/python, against real clusters."""

import http.server
import os
import pickle
import random
import shutil
import signal
import subprocess
import sys
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import networkx
import numpy
import pandas
import pytest
import spantree
from api_client import send_request
from cluster_processes import REPOSITORY, Cluster, run_command, wait_until
from graph_model import ExpectedTree
from spantree import Delete, Link, Put, Reprice

MAX_ID = 2**64 - 1


@pytest.fixture
def start_lossy_proxy():
    """The proxy forwards each POST, and drops the response if should_drop(path) is true."""
    servers = []

    def start_proxy(endpoint, should_drop):
        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"])).decode()
                response = send_request(endpoint, self.path, body)
                if not should_drop(self.path):
                    self.send_response_only(response.status)
                    self.end_headers()
                    self.wfile.write(response.text.encode())

        servers.append(http.server.HTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=servers[-1].serve_forever, args=[0.01]).start()
        return f"127.0.0.1:{servers[-1].server_port}"

    yield start_proxy
    for server in servers:
        server.shutdown()
        server.server_close()


def test_every_kind_of_source_gives_the_same_exact_links(start_cluster):
    client = spantree.Client(start_cluster(1).endpoints)
    rows = [(MAX_ID, MAX_ID - 1, 1, 0.1), (2**53 + 1, 1, 2, 1e-20)]
    frame = pandas.DataFrame(rows, columns=["ID", "From", "To", "Weight"])
    graph = networkx.MultiDiGraph((row[1], row[2], {"id": row[0], "cost": row[3]}) for row in rows)
    expected = [Link(*row[:3], Decimal(str(row[3]))) for row in sorted(rows)]
    tree = spantree.Tree(0, expected)
    for source in [
        iter(rows),
        [Put(*map(str, row)) for row in rows],
        frame,
        frame.astype({"ID": "UInt64", "To": float, "Weight": "float32"}).set_index("ID"),
        frame.to_dict("records"),
        frame[["Weight", "To", "From", "ID"]].itertuples(),
        graph,
        tree.to_dataframe(),
    ]:
        version = client.put_links(source).version
        actual = client.export_tree()
        assert (actual.version, sorted(actual.links)) == (version, expected)
        client.apply_updates(Delete(row[0]) for row in rows)
    client.put_links(tree.to_networkx())
    updates = {"op": ["reprice", "delete"], "link_id": [MAX_ID, 5], "km": [0.1 + 0.2, None]}
    client.apply_updates(pandas.DataFrame(updates), columns={"cost": "km"})
    assert client.get_total().total_cost == Decimal("0.30000000000000004001")


@pytest.mark.parametrize(
    "row, expected",
    [
        ((float(2**53), 1, 2, 3), "link_id .* may have lost digits"),
        ((1, numpy.float32(2**24), 2, 3), "site_a .* may have lost digits"),
        ((2**64, 1, 2, 3), "link_id .* is not an unsigned"),
        ((1, -1, 2, 3), "site_a -1"),
        ((1, 1.5, 2, 3), "site_a 1.5"),
        ((1, True, 2, 3), "site_a True"),
        ((1, 1, float("nan"), 3), "site_b nan"),
        ((1, 1, pandas.NA, 3), "site_b <NA>"),
        ((1, 1, 2, None), "cost None"),
        ((1, 1, 2, float("inf")), "cost inf"),
        ((1, 1, 2, '1","op":"delete'), "is not a decimal number"),
        ((1, 1, 2, Decimal(0.1)), "17 significant digits"),
        ((1, 1, 2, 1e21), "magnitude"),
        ((0, 1, 2, 3), "link_id 0 appears twice"),
        ((1, 2, 3), "only some rows have a link_id"),
    ],
)
def test_inexact_value_is_refused_before_any_request(start_lossy_proxy, row, expected):
    client = spantree.Client(start_lossy_proxy(None, None), timeout_s=0)
    with pytest.raises(ValueError, match=f"row at index 1: .*{expected}"):
        client.put_links([(0, 1, 2, 3), row])


def test_file_name_is_not_taken_for_rows(start_lossy_proxy):
    with pytest.raises(ValueError, match="spantree import"):
        spantree.Client(start_lossy_proxy(None, None)).put_links("graph.csv")


def test_queries_on_a_named_graph(start_cluster):
    client = spantree.Client(start_cluster(3).endpoints)
    sites = ["Köln & Bonn+1", '=A1,"x"', "'=A1", "007", 7]
    graph = networkx.DiGraph()
    graph.add_weighted_edges_from(zip(sites, [*sites[1:], sites[0]], [1, 2.5, 3, 4, 9]))
    client.put_links(graph)
    links = [Link(index + 1, *edge) for index, edge in enumerate(graph.edges(data="weight"))]
    assert sorted(client.export_tree().links) == links[:4]
    assert client.get_path(sites[0], 7) == spantree.Path(5, True, Decimal("10.5"), links[:4])
    assert client.get_link(5) == spantree.LinkDetails(5, links[4], False)
    assert client.get_tolerance(2) == spantree.Tolerance(
        5, links[1], True, "tree", links[4], 9, False
    )
    assert client.get_tolerances([5, 2]) == [client.get_tolerance(5), client.get_tolerance(2)]
    queries = [
        spantree.TotalQuery(),
        spantree.InTreeQuery(5),
        spantree.PathMaxQuery(sites[0], "007"),
    ]
    expected = [client.get_total(), client.is_in_tree(5), client.get_path_max(sites[0], "007")]
    assert client.run_queries(queries) == expected
    assert not expected[1] and expected[2].link == links[2]

    with pytest.raises(spantree.SpantreeError, match="invalid_argument: .*Bonn"):
        client.get_path_max("Bonn", 7)
    with pytest.raises(ValueError, match="would replace the stored link 5"):
        client.put_links(graph, first_link_id=5)
    with pytest.raises(ValueError, match="the links have ids"):
        client.put_links([{"id": 5, "from": 1, "to": 2, "cost": 3}], first_link_id=900)
    with pytest.raises(ValueError, match="would be one site"):
        client.put_links(networkx.Graph([(7, "7")]))
    with pytest.raises(spantree.WriteError, match="stored_count=0, unknown_count=0"):
        client.apply_updates([Delete(1)] * 100_000 + [Put(1, "a\tb", 1, 1)])
    result = client.apply_updates([Reprice(1, 1)] * 100_000 + [Delete(5), Delete(5)])
    assert (result.version, client.find_no_ops(result)) == (100_007, [100_001])


def test_threads_write_exactly_once_and_watch_is_gapless_while_nodes_fail(start_cluster):
    cluster = start_cluster(3)
    client = spantree.Client(cluster.endpoints)
    changes = client.watch_tree()
    mirror, version = set(), 0
    for node_id, is_paused in [(0, False), (1, True), (2, False)]:
        batches = [cluster.generator.generate_updates(10) for _ in range(40)]
        with ThreadPoolExecutor(4) as executor:
            futures = [executor.submit(client.apply_updates, batch) for batch in batches]
            futures[0].result()
            if is_paused:
                os.kill(cluster.nodes[node_id]["pid"], signal.SIGSTOP)
            else:
                cluster.kill_node(node_id)
        for last_version, batch in sorted(
            zip((future.result().version for future in futures), batches)
        ):
            cluster.model.apply_updates(batch)
            assert last_version == cluster.model.version
        assert client.get_total().version == cluster.model.version
        while version < cluster.model.version:
            change = next(changes)
            assert change.from_version == version
            mirror, version = mirror - set(change.removed) | set(change.added), change.version
        assert mirror == set(client.export_tree().links)
        assert {str(link.link_id) for link in mirror} == ExpectedTree(cluster.model).links.keys()
        if is_paused:
            os.kill(cluster.nodes[node_id]["pid"], signal.SIGCONT)
        else:
            cluster.restart_node(node_id)
        cluster.client.wait_until_healthy()

    cluster.kill_node(0)
    cluster.kill_node(1)
    assert client.get_total(min_version=0, consistency="local").version == version
    floor_client = spantree.Client(cluster.endpoints, linearizable=False, min_version=version)
    assert floor_client.get_total().version == version
    with pytest.raises(spantree.WriteError, match="unavailable.*unknown_count=0"):
        spantree.Client(cluster.endpoints, timeout_s=0.5).apply_updates([Delete(1)])


def test_lost_responses_and_expired_sessions_never_repeat_a_write(start_cluster, start_lossy_proxy):
    cluster = start_cluster(1, "--session-timeout", "2")
    generator = random.Random(1)

    def wait_for_expiry():
        def has_no_session():
            services = cluster.client.fetch_json("/v1/status")["services"]
            return [
                entry["metrics"]["sessions"] for entry in services if entry["role"] == "log"
            ] == [0]

        wait_until(has_no_session, "all sessions have expired")
        return True

    endpoint = start_lossy_proxy(cluster.endpoints[0], lambda path: generator.random() < 0.3)
    lossy_client, client = spantree.Client(endpoint), spantree.Client(cluster.endpoints)
    assert [lossy_client.apply_updates([Delete(1)]).version for _ in range(9)] == [*range(1, 10)]
    assert client.apply_updates([Delete(1)]).version == 10

    outcomes = iter([lambda: False, wait_for_expiry])
    endpoint = start_lossy_proxy(cluster.endpoints[0], lambda path: next(outcomes, bool)())
    with pytest.raises(spantree.WriteError, match="outcome_unknown.*unknown_count=1"):
        spantree.Client(endpoint).apply_updates([Delete(1)])
    assert client.apply_updates([Delete(1)]).version == 12


def test_token_and_certificate_authority(tmp_path):
    assert run_command("security", "init", "--dir", tmp_path / "keys").returncode == 0
    ca_file = tmp_path / "keys/ca.crt"
    cluster = Cluster(
        tmp_path / "cluster", 1, ["--security-dir", f"{tmp_path}/keys/hosts/localhost"]
    )
    cluster.start()
    try:
        writer, reader = (
            spantree.Client(cluster.endpoints, token_file=tmp_path / "keys" / name, ca_file=ca_file)
            for name in ("write.token", "read.token")
        )
        writer.put_links([("A", "B", 2)])
        assert next(reader.watch_tree(0)).added == [Link(1, "A", "B", 2)]
        with pytest.raises(spantree.WriteError, match="forbidden"):
            reader.apply_updates([Delete(1)])
        assert (tmp_path / "keys/read.token").read_bytes().strip() not in pickle.dumps(reader)
        assert pickle.loads(pickle.dumps(reader)).get_total().version == 1

        (token_file := tmp_path / "rotated.token").write_text("obsolete")
        client = spantree.Client(cluster.endpoints[0], token_file=token_file, ca_file=ca_file)
        with pytest.raises(spantree.SpantreeError, match="unauthenticated"):
            client.get_total()
        shutil.copy(tmp_path / "keys/write.token", token_file)
        assert client.apply_updates([Delete(2)] * 100_000).version == 100_001

        with pytest.raises(spantree.SpantreeError, match="CERTIFICATE_VERIFY_FAILED"):
            spantree.Client(cluster.endpoints).get_total()
    finally:
        cluster.stop()
    # The constructor opens no connection.
    with pytest.raises(ValueError, match="clear text"):
        spantree.Client("http://node.invalid:8000", token="secret")


def test_both_project_files_describe_one_package():
    root, package = (
        tomllib.loads((REPOSITORY / directory / "pyproject.toml").read_text())
        for directory in (".", "clients/python")
    )
    assert root["project"] == package["project"]


@pytest.mark.parametrize("project_directory", [".", "clients/python"])
def test_installed_wheel_runs_the_main_job(start_cluster, tmp_path, project_directory):
    def run_program(*command, **options):
        return subprocess.check_output(command, cwd=tmp_path, text=True, **options)

    shutil.copytree(REPOSITORY / "clients/python", tmp_path / "source/clients/python")
    shutil.copy(REPOSITORY / "pyproject.toml", tmp_path / "source")
    source_directory = tmp_path / "source" / project_directory
    run_program(
        sys.executable, "-m", "build", "--wheel", "--no-isolation", "-o", ".", source_directory
    )
    run_program(sys.executable, "-m", "venv", "--without-pip", "environment")
    python = tmp_path / "environment/bin/python"
    run_program(
        sys.executable,
        "-m",
        "pip",
        "--python",
        python,
        "install",
        "--no-index",
        *tmp_path.glob("*.whl"),
    )
    assert list(tmp_path.glob("environment/lib/*/site-packages/spantree/py.typed"))
    program = """
import spantree
with spantree.Client() as client:
    client.put_links([("A", "B", "2.5"), ("B", "C", 4), ("A", "C", 9)])
    changes = client.watch_tree()
    client.apply_updates([spantree.Delete(2)])
    print(next(changes).total_cost, *client.get_path_max("B", "C").link)
"""
    environment = {"SPANTREE_ENDPOINTS": ",".join(start_cluster(3).endpoints)}
    assert run_program(python, "-I", "-c", program, env=environment) == "11.5 3 A C 9\n"


def test_change_distinguishes_swaps_from_reprices(start_cluster):
    with spantree.Client(start_cluster(1).endpoints) as client:
        client.put_links([(1, 10, 20, 1), (2, 10, 20, 2), (3, 20, 30, 3), (4, 30, 40, 4)])
        changes = client.watch_tree()
        client.put_links([(1, 10, 20, 5), (3, 20, 30, 6), (4, 20, 40, 4)])
        change = next(changes)
    assert sorted(change.entered) == [(2, 10, 20, 2), (4, 20, 40, 4)]
    assert sorted(change.left) == [(1, 10, 20, 1), (4, 30, 40, 4)]
    assert change.repriced == [spantree.RepricedLink(3, 20, 30, cost=6, old_cost=3)]

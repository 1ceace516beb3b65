"""The questions about parts of the tree, through each interface, against NetworkX."""

import copy
import decimal
import io
import json
import random
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import networkx
import pytest
import spantree
from api_client import ApiClient, send_request
from cluster_processes import BINARY, TIMEOUT_S, wait_until
from documented_examples import run_script
from graph_model import (
    EXACT_CONTEXT,
    LINK_FIELDS,
    ExpectedTree,
    UpdateGenerator,
    format_cost,
    get_order_key,
    parse_csv,
)


EXTREME_COSTS = ["1e20", "-1e20", "1e-20", "-1e-20", "9999999999999999.9"]
# The second component has a name that CSV must quote, and one that it must guard.
NAMED_GRAPH = """link_id,site_a,site_b,cost
1,Aachen,Köln,61.5
2,Köln,Bonn,24
3,Aachen,Bonn,73
4,Köln,Essen,58
5,"Frankfurt, Oder",'=Ost,7
"""
SITES = "name,lon,lat\nAachen,6,50.8\nKöln,7,50.9\nBonn,7.1,50.7\nEssen,7,51.5\n"


def sum_costs(links):
    with decimal.localcontext(EXACT_CONTEXT):
        return format_cost(sum((Decimal(link["cost"]) for link in links), Decimal(0)))


class Oracle:
    """The answers at the version of `model`."""

    def __init__(self, model):
        self.model = copy.deepcopy(model)
        self.tree = ExpectedTree(model)
        self.forest = networkx.Graph()
        for link in self.tree.links.values():
            self.forest.add_edge(link["site_a"], link["site_b"], link=link)

    def find_subtree(self, link_id, root_site):
        """Returns None unless the link is in the tree of `root_site`."""
        link = self.tree.links.get(link_id)
        if link is None or not networkx.has_path(self.forest, root_site, link["site_a"]):
            return None
        ends = link["site_a"], link["site_b"]
        rest = networkx.restricted_view(self.forest, [], [ends])
        far_site = ends[networkx.has_path(rest, root_site, ends[0])]
        part = rest.subgraph(networkx.node_connected_component(rest, far_site))
        total_cost = sum_costs(link for _, _, link in part.edges(data="link"))
        return {"version": self.model.version, "site_count": len(part), "total_cost": total_cost}

    def find_heaviest_links(self, limit):
        return sorted(self.tree.links.values(), key=get_order_key, reverse=True)[:limit]

    def find_connecting_subtree(self, sites):
        paths = [self.tree.find_path(site_a, site_b) for site_a in sites for site_b in sites]
        links = {int(link["link_id"]): link for path in paths for link in path or []}
        components = networkx.connected_components(self.forest)
        return {
            "version": self.model.version,
            "component_count": sum(not each.isdisjoint(sites) for each in components),
            "total_cost": sum_costs(links.values()),
            "links": [links[link_id] for link_id in sorted(links)],
        }

    def find_components(self, max_cost):
        """Searches the whole graph, not its tree."""
        graph = networkx.empty_graph(self.forest.nodes)
        for link in self.model.links.values():
            is_loop = link["site_a"] == link["site_b"]
            if not is_loop and (max_cost is None or Decimal(link["cost"]) <= Decimal(max_cost)):
                graph.add_edge(link["site_a"], link["site_b"])
        components = networkx.connected_components(graph)
        return sorted((site, min(sites, key=int)) for sites in components for site in sites)


def fetch_csv(client, path, count_header):
    response = client.send_with_retries(path)
    assert response.status == 200, response.text
    rows = parse_csv(response.text)
    assert int(response.headers[count_header]) == len(rows)
    return int(response.headers["Spantree-Version"]), rows


def ask_questions(client, seed, link_ids, sites, read_options=""):
    """Returns a function that compares the answers with a dictionary of oracles by version."""
    generator = random.Random(seed)
    root_site, *terminals = generator.sample(sites, 6)
    link_ids = generator.sample(link_ids, 25)
    limit, max_cost = generator.choice([1, 10, 1000]), generator.choice([None, "0", "1.5", "-1e20"])
    subtrees = client.fetch_json(
        f"/v1/tree/subtrees?root_site={root_site}&{read_options}",
        {"links": [{"link_id": link_id} for link_id in link_ids]},
    )
    connecting_subtree = client.fetch_json(
        f"/v1/tree/connecting-subtree?{read_options}",
        {"sites": [{"site": site} for site in terminals]},
    )
    heaviest_version, heaviest_links = fetch_csv(
        client,
        f"/v1/tree/links?order=cost_desc&limit={limit}&{read_options}",
        "Spantree-Link-Count",
    )
    cost_option = f"max_cost={max_cost}&" if max_cost else ""
    components_version, components = fetch_csv(
        client, f"/v1/tree/components?{cost_option}{read_options}", "Spantree-Site-Count"
    )

    def check_answers(oracles):
        oracle = oracles[subtrees["version"]]
        assert [None if "error" in result else result for result in subtrees["results"]] == [
            oracle.find_subtree(link_id, root_site) for link_id in link_ids
        ]
        oracle = oracles[connecting_subtree["version"]]
        assert connecting_subtree == oracle.find_connecting_subtree(terminals)
        # A cost may have a marker.
        links = [link | {"cost": format_cost(Decimal(link["cost"]))} for link in heaviest_links]
        assert links == oracles[heaviest_version].find_heaviest_links(limit)
        rows = sorted((row["site"], row["component"]) for row in components)
        assert rows == oracles[components_version].find_components(max_cost)

    return check_answers


def start_random_graph(start_cluster, node_count):
    """Returns the cluster, its link ids, and sites that keep a link whatever is updated."""
    cluster = start_cluster(node_count)
    cluster.generator = UpdateGenerator(cluster.model, seed=node_count, site_count=150)
    cluster.import_random_graph(130)
    sites = sorted(Oracle(cluster.model).forest)[:40]
    # The model's links are the candidates for random updates, so these are put again after each.
    cluster.anchors = [
        {"op": "put", **dict(zip(LINK_FIELDS, [str(index), site, str(index), cost]))}
        for index, (site, cost) in enumerate(zip(sites, 8 * EXTREME_COSTS))
    ]
    write_updates(cluster, 0)
    return cluster, list(cluster.model.links), sites


def write_updates(cluster, update_count):
    updates = cluster.generator.generate_updates(update_count) + cluster.anchors
    cluster.client.write_updates(updates)
    cluster.model.apply_updates(updates)


def test_answers_are_exact_during_updates_and_node_failures(start_cluster):
    cluster, link_ids, sites = start_random_graph(start_cluster, 3)
    cluster.client.wait_until_healthy()
    models = {cluster.model.version: copy.deepcopy(cluster.model)}
    checks = []

    def ask_during_updates():
        with ThreadPoolExecutor(3) as pool:
            readers = [
                pool.submit(
                    ask_questions,
                    ApiClient(cluster.endpoints),
                    seed,
                    link_ids,
                    sites,
                    f"consistency=local&min_version={min(models)}" if seed % 2 else "",
                )
                for seed in range(len(checks), len(checks) + 9)
            ]
            while not all(reader.done() for reader in readers):
                write_updates(cluster, 6)
                models[cluster.model.version] = copy.deepcopy(cluster.model)
        checks.extend(reader.result() for reader in readers)

    ask_during_updates()
    snapshot_version = cluster.client.fetch_json("/v1/snapshots", {})["version"]
    cluster.kill_node(cluster.client.fetch_json("/v1/status")["leader"])
    ask_during_updates()
    write_updates(cluster, 100)
    ask_questions(cluster.client, 0, link_ids, sites, f"at_version={snapshot_version}")(
        {snapshot_version: Oracle(models[snapshot_version])}
    )

    class Oracles(dict):
        def __missing__(self, version):
            return self.setdefault(version, Oracle(models[version]))

    oracles = Oracles()
    for check_answers in checks:
        check_answers(oracles)
    assert len(oracles) > 1


@pytest.fixture
def named_cluster(start_cluster, tmp_path):
    cluster = start_cluster(1)
    (tmp_path / "graph.csv").write_text(NAMED_GRAPH)
    cluster.run_json_command("import", tmp_path / "graph.csv", "--literal-names")
    sites = cluster.client.fetch_json("/v1/sites")["sites"]
    cluster.site_ids = {site["name"]: int(site["site_id"]) for site in sites}
    groups = [["Köln", "Bonn", "Essen"], ["Aachen"], ["Frankfurt, Oder", "=Ost"]]
    # Under a cost of 58.
    cluster.components = {
        site: min(group, key=cluster.site_ids.get) for group in groups for site in group
    }
    return cluster


def test_commands_use_site_names(named_cluster):
    def read_output(*arguments):
        result = named_cluster.run_client_command(*arguments)
        assert result.returncode == 0, result.stderr
        return result.stdout, result.stderr

    assert read_output("subtree", 1, "--root-site", "Aachen")[0] == (
        "version: 5\nsite_count: 3\ntotal_cost: 82\n"
    )
    assert read_output("subtrees", 1, 3, 4, 5, "--root-site", "Bonn") == (
        "link_id,site_count,total_cost\n1,1,0\n3,,\n4,1,0\n5,,\n",
        "warning: link 3 is not in the tree at version 5\n"
        "warning: link 5 is not in the component of root_site at version 5\n"
        "4 links at version 5\n",
    )
    assert read_output("heaviest", 2)[0] == (
        "link_id,site_a,site_b,cost\n1,Aachen,Köln,61.5\n4,Köln,Essen,58\n"
    )
    assert read_output("connecting-subtree", "Bonn", "Essen", "=Ost") == (
        "link_id,site_a,site_b,cost\n2,Köln,Bonn,24\n4,Köln,Essen,58\n",
        "exported 2 links at version 5, component_count 2, total_cost 82\n",
    )
    body = {"sites": [{"site": "Aachen"}, {"site": "Bonn"}]}
    assert named_cluster.run_json_command(
        "connecting-subtree", "Aachen", "Bonn"
    ) == named_cluster.client.fetch_json("/v1/tree/connecting-subtree?names=true", body)

    expected = named_cluster.components
    text, summary = read_output("components", "--max-cost", 58)
    assert summary == "exported 6 sites in 3 components at version 5\n"
    assert "'=Ost," in text
    rows = parse_csv(text.replace("'=", "="))
    assert {row["site"]: row["component"] for row in rows} == expected
    answer = named_cluster.run_json_command("components", "--max-cost", 58)
    assert answer == {"sites": rows, "version": 5}
    http_path = "/v1/tree/components?max_cost=58&names=true"
    assert named_cluster.client.send_with_retries(http_path).text == text
    id_rows = parse_csv(read_output("components", "--site-ids")[0])
    assert {int(row["site"]) for row in id_rows} == set(named_cluster.site_ids.values())
    assert len({row["component"] for row in id_rows}) == 2

    for arguments, message in [
        (["subtree", 3, "--root-site", "Bonn"], "link 3 is not in the tree at version 5"),
        (["subtree", 1, "--root-site", "Ulm"], '--root-site "Ulm" is not'),
        (["subtree", 1, 2, "--root-site", "Bonn"], "not expected: 2"),
        (["subtrees", 1, "--root-site", 9], "site 9 does not exist at version 5"),
        (["connecting-subtree", "Bonn", 9], "site 9 does not exist at version 5"),
        (["heaviest", 250_001], "limit 250001 is more than 250000"),
        (["components", "--max-cost", "1,5"], 'cost "1,5" is not a decimal number'),
    ]:
        result = named_cluster.run_client_command(*arguments)
        assert (result.returncode != 0, result.stdout) == (True, ""), arguments
        assert message in result.stderr


def test_commands_that_print_links_print_geojson(named_cluster, tmp_path):
    sites_path, updates_path = tmp_path / "sites.csv", tmp_path / "updates.csv"
    sites_path.write_text(SITES)
    updates_path.write_text("op,link_id,cost\nreprice,3,1\nreprice,2,20\n")

    def read_features(*arguments, properties=()):
        result = named_cluster.run_client_command(*arguments, "--sites", sites_path)
        assert result.returncode == 0 and "warning" not in result.stderr, result.stderr
        assert arguments[0] != "watch" or result.stdout.count("\n") == 1
        members = json.loads(result.stdout)
        assert members.pop("type") == "FeatureCollection"
        features = members.pop("features")
        assert all(feature["geometry"]["type"] == "LineString" for feature in features)
        names = ["link_id", *properties]
        return [tuple(map(feature["properties"].get, names)) for feature in features], members

    assert read_features("path", "Bonn", "Aachen", properties=["site_a"]) == (
        [("2", "Köln"), ("1", "Aachen")],
        {"version": 5, "connected": True, "total_cost": "85.5"},
    )
    assert read_features("path", "Bonn", "=Ost")[0] == []
    assert read_features("path-max", "Bonn", "Essen")[0] == [("4",)]
    assert read_features("link", 3) == ([("3",)], {"version": 5, "in_tree": False})
    features, members = read_features("tolerance", 3, properties=["role"])
    assert (features, members["swap_cost"]) == ([("3", "link"), ("1", "swap_link")], "61.5")
    assert read_features("heaviest", 2) == ([("1",), ("4",)], {"version": 5})
    assert read_features("connecting-subtree", "Bonn", "Essen") == (
        [("2",), ("4",)],
        {"version": 5, "component_count": 1, "total_cost": "82"},
    )

    changes = [("1", "left", 61.5, None), ("3", "entered", 1, None), ("2", "repriced", 20, 24)]
    properties = ["change", "cost", "old_cost"]
    assert read_features(
        "what-if", updates_path, "--sites-columns", "name=name", properties=properties
    ) == (changes, {"version": 5, "old_total_cost": "150.5", "total_cost": "86"})
    named_cluster.run_json_command("apply", updates_path)
    assert read_features(
        "watch", "--from-version", 5, "--until-version", 7, properties=properties
    ) == (changes, {"from_version": 5, "version": 7, "total_cost": "86"})


def test_python_client_uses_site_names(named_cluster):
    with spantree.Client(named_cluster.endpoints) as client:
        assert client.get_subtree(1, "Aachen") == spantree.Subtree(5, 3, Decimal(82))
        assert client.get_subtrees([2, 3, 5], "Bonn") == [
            spantree.Subtree(5, 3, Decimal("119.5")),
            None,
            None,
        ]
        links = [spantree.Link(1, "Aachen", "Köln", Decimal("61.5"))]
        assert client.get_heaviest_links(1) == spantree.Tree(5, links)
        assert client.get_connecting_subtree(["Köln", "Aachen", "=Ost"]) == (
            spantree.ConnectingSubtree(5, 2, Decimal("61.5"), links)
        )
        stream = client.export_components(58)
        assert (stream.version, dict(stream)) == (5, named_cluster.components)
        assert len({row.component for row in client.export_components()}) == 2
        assert client.export_components(0).write_csv(io.BytesIO()) == 6

        with pytest.raises(spantree.SpantreeError, match="link 3 is not in the tree") as error:
            client.get_subtree(3, "Bonn")
        assert error.value.code == "not_found"
        with pytest.raises(ValueError, match="not a collection of ids"):
            client.get_subtrees("12", "Bonn")
        with pytest.raises(ValueError, match="not a decimal number"):
            client.export_components(float("nan"))
        client.apply_updates([spantree.Delete(5)])
        with pytest.raises(spantree.SpantreeError, match='site "=Ost" does not exist at version 6'):
            client.get_connecting_subtree(["Bonn", "=Ost"])


def test_metrics_have_the_total_cost_and_the_component_count(named_cluster):
    def has_samples(*lines):
        text = named_cluster.client.send_with_retries("/metrics").text
        return {f"spantree_forest_{line}" for line in lines} <= set(text.splitlines())

    wait_until(lambda: has_samples("total_cost 150.5", "components 2"), "the metrics are set")
    named_cluster.client.write_updates(
        [{"op": "delete", "link_id": 5}, {"op": "reprice", "link_id": 2, "cost": "-1e20"}]
    )
    wait_until(
        lambda: has_samples("total_cost -99999999999999999880.5", "components 1"),
        "the metrics follow the tree",
    )


def start_long_path(start_cluster, tmp_path):
    cluster = start_cluster(1)
    # A path of 1,000,001 links, which every 50,000th link divides under a cost of 1.
    rows = (f"{i},{i},{i + 1},{1 if (i + 1) % 50_000 else 2}\n" for i in range(1_000_001))
    graph_path = tmp_path / "graph.csv"
    graph_path.write_text(",".join(LINK_FIELDS) + "\n" + "".join(rows))
    cluster.run_json_command("import", graph_path, "--bulk")
    return cluster


def test_large_answers_and_invalid_requests(start_cluster, tmp_path):
    cluster = start_long_path(start_cluster, tmp_path)

    def format_sites(sites):
        return json.dumps({"sites": [{"site": site} for site in sites]})

    for sites in ([0, 300], [0, 5000], range(0, 3000, 10), []):
        response = cluster.client.send_with_retries(
            "/v1/tree/connecting-subtree", format_sites(sites)
        )
        link_ids = [int(link["link_id"]) for link in response.parse_json()["links"]]
        assert link_ids == list(range(max(sites, default=0)))
    subtree = cluster.client.fetch_json("/v1/tree/links/49999/subtree?root_site=0")
    assert (subtree["site_count"], subtree["total_cost"]) == (950_002, "950020")

    # Without chunks, the node reads the export twice.
    with socket.create_connection(("127.0.0.1", cluster.base_port), TIMEOUT_S) as connection:
        connection.sendall(b"GET /v1/tree/components?max_cost=1 HTTP/1.0\r\n\r\n")
        header, _, body = connection.makefile("rb").read().decode().partition("\r\n\r\n")
    assert f"Content-Length: {len(body)}" in header.splitlines()
    expected_lines = {f"{site},{site - site % 50_000}" for site in range(1_000_002)}
    assert set(body.splitlines()) == expected_lines | {"site,component"}

    connecting_path = "/v1/tree/connecting-subtree"
    large_batch = json.dumps({"links": [{"link_id": 1}] * 10_001})
    for path, body, status, message in [
        (connecting_path, format_sites([0, 1_000_001]), 413, "more than 1000000 links"),
        (connecting_path, format_sites([1] * 100_001), 413, "more than 100000 sites"),
        (connecting_path, format_sites([1, 2_000_000]), 404, "site 2000000 does not exist"),
        (connecting_path, format_sites(["Ulm"]), 400, "stored site name"),
        ("/v1/tree/subtrees?root_site=0", large_batch, 413, "more than 10000 links"),
        ("/v1/tree/links/1/subtree", None, 400, "root_site is missing"),
        ("/v1/tree/links/x/subtree?root_site=0", None, 400, "link_id"),
        ("/v1/tree/links/2000000/subtree?root_site=0", None, 404, "link 2000000 is not in the"),
        ("/v1/tree/links/1/subtree?root_site=2000000", None, 404, "site 2000000 does not exist"),
        ("/v1/tree/links?order=cost_desc&limit=250001", None, 413, "more than 250000"),
        ("/v1/tree/links?order=cost_desc", None, 400, "order needs a limit"),
        ("/v1/tree/links?limit=5", None, 400, "limit needs order=cost_desc"),
        ("/v1/tree/links?order=cost&limit=5", None, 400, "is not cost_desc"),
        ("/v1/tree/components?max_cost=", None, 400, "max_cost"),
        ("/v1/tree/components?max_cost=1e21", None, 400, "out of range"),
    ]:
        response = send_request(cluster.endpoints[0], path, body)
        assert response.status == status, (path, response.text[:200])
        assert message in response.parse_json()["error"]["message"]


def test_components_that_are_cut_off_never_look_complete(start_cluster, tmp_path):
    cluster = start_long_path(start_cluster, tmp_path)
    # The rows exceed the buffers of the socket and the pipe.
    arguments = [BINARY, "components", "--max-cost=0", "--endpoints", cluster.endpoints[0]]
    with (
        subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True) as command,
        spantree.Client(cluster.endpoints) as client,
    ):
        stream = client.export_components(0)
        assert command.stdout.readline() == "site,component\n"
        cluster.kill_node(0)
        with pytest.raises(spantree.SpantreeError, match="the export is incomplete"):
            list(stream)
        assert command.stdout.read().endswith("\nerror: the export is incomplete\n")
    assert command.returncode != 0


def test_timing_script_asks_every_question(tmp_path):
    script = (
        "start_example_cluster\npython3 bench/time_subtrees.py --endpoint http://127.0.0.1:8000"
    )
    exit_status, output = run_script(script, tmp_path)
    assert exit_status == 0 and "components, Python" in output, output

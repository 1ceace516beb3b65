"""Paths, link details, tolerances and no-ops of a running cluster, against NetworkX."""

import copy
import json
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

from api_client import ApiClient, send_request
from graph_model import LINK_FIELDS, ExpectedTree, GraphModel, UpdateGenerator, format_cost


def compute_tree_ids(model, link_id, cost):
    """Returns the ids of the tree links if `link_id` had `cost`."""
    changed = GraphModel()
    changed.links = {**model.links, link_id: {**model.links[link_id], "cost": cost}}
    return ExpectedTree(changed).links.keys()


def compute_tolerance(model, link_id):
    link = model.links.get(link_id)
    tree_ids = ExpectedTree(model).links.keys()
    in_tree = link_id in tree_ids
    expected = {"version": model.version, "link": link, "in_tree": in_tree, "kind": "absent"}
    expected |= dict.fromkeys(["swap_link", "swap_cost", "swaps_at_equal_cost"])
    if link is None:
        return expected
    swapped_ids = tree_ids ^ compute_tree_ids(model, link_id, "1e20" if in_tree else "-1e20")
    if not swapped_ids:
        return expected | {"kind": "bridge" if in_tree else "self_loop"}
    (swap_link,) = (model.links[other_id] for other_id in swapped_ids - {link_id})
    return expected | {
        "kind": "tree" if in_tree else "non_tree",
        "swap_link": swap_link,
        "swap_cost": swap_link["cost"],
        "swaps_at_equal_cost": compute_tree_ids(model, link_id, swap_link["cost"]) != tree_ids,
    }


def start_small_graph(start_cluster, node_count):
    cluster = start_cluster(node_count)
    cluster.generator = UpdateGenerator(cluster.model, seed=1, site_count=25)
    cluster.import_random_graph(90)
    cluster.write_random_updates(40)
    return cluster


def test_details_tolerances_and_paths_match_networkx(start_cluster):
    cluster = start_small_graph(start_cluster, 7)
    model, client = cluster.model, cluster.client
    link_ids = [*model.links, "0"]
    expected = [compute_tolerance(model, link_id) for link_id in link_ids]
    cases = Counter((result["kind"], result["swaps_at_equal_cost"]) for result in expected)
    assert len(cases) == 7, cases

    body = {"links": [{"link_id": link_id} for link_id in link_ids]}
    assert client.fetch_json("/v1/link-queries?tolerance=true", body)["results"] == expected
    details = [{name: row[name] for name in ("version", "link", "in_tree")} for row in expected]
    assert client.fetch_json("/v1/link-queries", body)["results"] == details
    assert [client.fetch_json(f"/v1/links/{link_id}") for link_id in link_ids] == details
    assert [client.fetch_json(f"/v1/links/{link_id}/tolerance") for link_id in link_ids] == expected

    tree = ExpectedTree(model)
    for query in cluster.generator.generate_queries(40)[2::2]:
        links = tree.find_path(query["site_a"], query["site_b"])
        total_cost = sum((Decimal(link["cost"]) for link in links or []), Decimal(0))
        path = client.fetch_json("/v1/tree/path?site_a={site_a}&site_b={site_b}".format(**query))
        assert path == {
            "version": model.version,
            "connected": links is not None,
            "total_cost": format_cost(total_cost),
            "links": links or [],
        }


def test_answers_are_exact_during_updates_with_a_node_down(start_cluster):
    cluster = start_small_graph(start_cluster, 5)
    cluster.client.wait_until_healthy()
    cluster.kill_node(4)
    link_ids = list(cluster.model.links)
    models = {cluster.model.version: copy.deepcopy(cluster.model)}
    reader = ApiClient(cluster.endpoints[:4])
    with ThreadPoolExecutor(4) as pool:
        paths = [f"/v1/links/{link_id}/tolerance" for link_id in link_ids]
        answers = [pool.submit(reader.fetch_json, path) for path in paths]
        while not all(answer.done() for answer in answers):
            cluster.write_random_updates(2)
            models[cluster.model.version] = copy.deepcopy(cluster.model)
    for link_id, answer in zip(link_ids, answers):
        assert answer.result() == compute_tolerance(models[answer.result()["version"]], link_id)

    cluster.write_random_updates(300)
    no_ops = reader.fetch_json(f"/v1/no-ops?first_version=1&version={cluster.model.version}")
    assert no_ops["no_op_versions"] == cluster.model.no_op_versions != []


def test_commands_print_text_and_json(start_cluster):
    cluster = start_cluster(1)
    rows = [(1, 10, 20, "4.5"), (2, 30, 20, "2"), (3, 10, 30, "7"), (4, 30, 40, "1")]
    updates = [{"op": "put", **dict(zip(LINK_FIELDS, row))} for row in rows]
    cluster.client.write_updates([*updates, {"op": "delete", "link_id": 9}])

    def read_lines(*arguments):
        return cluster.run_client_command(*arguments).stdout.splitlines()

    assert read_lines("path", 30, 10)[2:] == [
        "total_cost: 6.5",
        "link_count: 2",
        "link: 2 (30 - 20, cost 2)",
        "link: 1 (10 - 20, cost 4.5)",
    ]
    assert [read_lines("tolerance", link_id)[-1] for link_id in (1, 3, 4, 9)] == [
        "tolerance: at cost > 7 it is replaced by link 3 (10 - 30, cost 7)",
        "tolerance: at cost < 4.5 it replaces link 1 (10 - 20, cost 4.5)",
        "tolerance: a bridge is in the tree at any cost",
        "tolerance: the link does not exist",
    ]
    assert read_lines("link", 3)[-2:] == ["cost: 7", "in_tree: false"]
    assert read_lines("no-ops", 1, 5)[-1] == "no_op_versions: [5]"
    for arguments, path in [
        (("path", 10, 40), "/v1/tree/path?site_a=10&site_b=40"),
        (("link", 3), "/v1/links/3"),
        (("tolerance", 2), "/v1/links/2/tolerance"),
        (("no-ops", 5, 5), "/v1/no-ops?first_version=5&version=5"),
    ]:
        assert cluster.run_json_command(*arguments) == cluster.client.fetch_json(path)


def test_requests_beyond_the_limits_are_refused(start_cluster, tmp_path):
    cluster = start_cluster(1)
    rows = (f"{index},{index},{index + 1},{index * 7919 % 1009}\n" for index in range(250_001))
    graph_path = tmp_path / "graph.csv"
    graph_path.write_text(",".join(LINK_FIELDS) + "\n" + "".join(rows))
    cluster.run_json_command("import", graph_path, "--bulk")
    links = cluster.client.fetch_json("/v1/tree/path?site_a=0&site_b=250000")["links"]
    assert [int(link["link_id"]) for link in links] == list(range(250_000))

    large_batch = json.dumps({"links": [{"link_id": 1}] * 10_001})
    for path, body, status, message in [
        ("/v1/tree/path?site_a=0&site_b=250001", None, 413, "more than 250000 links"),
        ("/v1/tree/path?site_a=0", None, 400, "site_b"),
        ("/v1/links/x/tolerance", None, 400, "link_id"),
        ("/v1/links/1/other", None, 404, "unknown"),
        ("/v1/link-queries", large_batch, 413, "more than 10000 links"),
        ("/v1/link-queries?tolerance=true", large_batch, 413, "more than 1000 links"),
        ("/v1/link-queries?tolerance=1", '{"links": []}', 400, "true or false"),
        ("/v1/no-ops?first_version=0&version=1", None, 400, "first_version 0"),
        ("/v1/no-ops?first_version=2&version=1", None, 400, "first_version 2"),
        ("/v1/no-ops?first_version=1&version=1000001", None, 413, "more than 1000000 versions"),
        ("/v1/no-ops?first_version=1&version=9", None, 410, "start at version"),
        ("/v1/no-ops?first_version=300000&version=300000", None, 503, "version 300000"),
    ]:
        response = send_request(cluster.endpoints[0], path, body)
        assert (response.status, message in response.text) == (status, True), response.text

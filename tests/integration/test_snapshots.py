"""Snapshots and diffs through HTTP, the commands and Python, against NetworkX."""

import copy
import gzip
import json
import re
import subprocess
import threading
from contextlib import closing, contextmanager
from decimal import Decimal

import pytest
import spantree
from api_client import RETRIED_STATUSES, ApiClient, open_connection, send_request
from cluster_processes import BINARY, run_command, wait_until
from graph_model import LINK_FIELDS, ExpectedTree, format_csv, index_links, parse_csv
from verified_cluster import VerifiedCluster, assert_contains

DIFF_LISTS = ("entered", "left", "repriced")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = VerifiedCluster(tmp_path_factory.mktemp("snapshots") / "cluster", 4)
    cluster.start()
    cluster.import_random_graph()
    yield cluster
    cluster.stop()


def create_snapshot(cluster, **body):
    """Returns the snapshot, and the expected tree. No write may be in progress."""
    snapshot = cluster.client.fetch_json("/v1/snapshots", body)
    assert snapshot["version"] == cluster.model.version
    return snapshot, ExpectedTree(cluster.model)


def release_snapshot(endpoint, target):
    """Returns the final status and its body."""
    results = []

    def send_attempt():
        with closing(open_connection(endpoint)) as connection:
            connection.request("DELETE", f"/v1/snapshots/{target}")
            response = connection.getresponse()
            results.append((response.status, json.load(response)))
        return response.status not in RETRIED_STATUSES

    wait_until(send_attempt, "the release has a final response")
    return results[-1]


def list_snapshots(client, version):
    snapshots = client.fetch_json("/v1/snapshots")["snapshots"]
    return [snapshot for snapshot in snapshots if snapshot["version"] == version]


def wait_for_replica_count(client, version, replica_count):
    wait_until(
        lambda: [each["replica_count"] for each in list_snapshots(client, version)]
        == [replica_count],
        f"{replica_count} replicas hold version {version}",
    )


def normalize_costs(links):
    """An export may mark the decimal point with a zero."""
    return index_links({**link, "cost": Decimal(link["cost"])} for link in links)


def verify_snapshot(cluster, endpoint, version, expected):
    client, at_version = ApiClient([endpoint]), f"at_version={version}"
    export = client.send_with_retries(f"/v1/tree/links?{at_version}")
    assert export.status == 200, export.text
    assert int(export.headers["Spantree-Version"]) == version
    assert normalize_costs(parse_csv(export.text)) == normalize_costs(expected.links.values())
    # The last size takes the path of large batches.
    for pair_count in (3, 600):
        queries = cluster.generator.generate_queries(pair_count)
        response = client.fetch_json("/v1/queries", {"queries": queries, "at_version": version})
        for query, result in zip(queries, response["results"], strict=True):
            assert_contains(result, {"version": version, **expected.answer_query(query)})
    _, in_tree, path_max = queries[:3]
    sites = f"site_a={path_max['site_a']}&site_b={path_max['site_b']}"
    for target, answer in {
        "/v1/tree?": expected.answer_query({"type": "total"}),
        f"/v1/tree/links/{in_tree['link_id']}?": expected.answer_query(in_tree),
        f"/v1/tree/path-max?{sites}&": expected.answer_query(path_max),
        f"/v1/tree/path?{sites}&": {
            "links": expected.find_path(path_max["site_a"], path_max["site_b"]) or []
        },
    }.items():
        assert_contains(client.fetch_json(target + at_version), {"version": version, **answer})


def assert_expired(endpoint, version):
    response = ApiClient([endpoint]).send_with_retries(f"/v1/tree?at_version={version}")
    assert response.status == 410, response.text
    assert response.parse_json()["error"]["code"] == "snapshot_expired"
    assert f"version {version}" in response.text


def compute_diff(old_links, new_links):
    def index_by_ends(links):
        return {
            (int(link["link_id"]), link["site_a"], link["site_b"]): link for link in links.values()
        }

    old, new = index_by_ends(old_links), index_by_ends(new_links)
    return {
        "entered": [new[key] for key in sorted(new.keys() - old.keys())],
        "left": [old[key] for key in sorted(old.keys() - new.keys())],
        "repriced": [
            {**new[key], "old_cost": old[key]["cost"]}
            for key in sorted(old.keys() & new.keys())
            if old[key] != new[key]
        ],
    }


def assert_diff(diff, old, new):
    expected = compute_diff(old.links, new.links)
    for name in DIFF_LISTS:
        assert sorted(diff[name], key=lambda link: int(link["link_id"])) == expected[name]
        assert diff[f"{name}_count"] == len(expected[name])
    for name, tree in (("before", old), ("after", new)):
        totals = tree.answer_query({"type": "total"})
        assert_contains(
            diff[name], {field: totals[field] for field in ("total_cost", "link_count")}
        )


def fetch_diff(client, query):
    response = client.send_with_retries(f"/v1/tree/diff?{query}")
    assert response.status == 200, response.text
    header, *parts, counts = (json.loads(line) for line in response.text.splitlines() if line)
    return (
        header
        | counts
        | {name: [link for part in parts for link in part[name]] for name in DIFF_LISTS}
    )


@contextmanager
def write_in_background(cluster):
    """Yields the model's links by version, which it fills."""
    links_by_version = {cluster.model.version: copy.deepcopy(cluster.model)}
    stop_event = threading.Event()

    def write_updates():
        while not stop_event.is_set():
            cluster.write_random_updates(5)
            links_by_version[cluster.model.version] = copy.deepcopy(cluster.model)

    thread = threading.Thread(target=write_updates)
    thread.start()
    try:
        yield links_by_version
    finally:
        stop_event.set()
        thread.join()


def test_every_node_answers_at_each_snapshot_after_further_updates(cluster):
    snapshots = []
    for _ in range(3):
        snapshots.append(create_snapshot(cluster))
        cluster.write_random_updates(300)
    assert snapshots[0][0]["ttl_s"] == 300
    for snapshot, expected in snapshots:
        for endpoint in cluster.endpoints:
            verify_snapshot(cluster, endpoint, snapshot["version"], expected)
    cluster.verify_state()


def test_snapshots_that_are_created_during_writes_are_exact_on_all_replicas(cluster):
    client = ApiClient(cluster.endpoints)
    with write_in_background(cluster) as models:
        versions = set()
        while len(versions) < 4:
            acknowledged_version = cluster.model.version
            version = client.fetch_json("/v1/snapshots", {})["version"]
            assert version >= acknowledged_version - 5  # The model may be inside a request.
            versions.add(version)
    for version in versions:
        for endpoint in cluster.endpoints:
            verify_snapshot(cluster, endpoint, version, ExpectedTree(models[version]))


def test_only_a_snapshots_version_is_readable(cluster):
    cluster.write_random_updates()
    version = cluster.model.version
    for endpoint in cluster.endpoints:
        for unknown_version in (version - 1, version, version + 1, 2**64 - 1):
            assert_expired(endpoint, unknown_version)
    for target, body in [
        ("/v1/tree/links?at_version=", None),
        ("/v1/tree/path?site_a=1&site_b=2&at_version=", None),
        ("/v1/tree/diff?from_version=", None),
        ("/v1/queries?at_version=", '{"queries": []}'),
    ]:
        assert cluster.client.send_with_retries(f"{target}{version}", body).status == 410
    assert cluster.client.send_with_retries(f"/v1/snapshots/{version}/renew", "").status == 410


def test_snapshot_ignores_the_version_floor_of_its_connection(cluster):
    snapshot, _ = create_snapshot(cluster)
    cluster.write_random_updates()
    for endpoint in cluster.endpoints:
        with closing(open_connection(endpoint)) as connection:
            versions = []
            for query in (
                "",
                f"at_version={snapshot['version']}&consistency=local",
                "consistency=local",
            ):
                connection.request("GET", f"/v1/tree?{query}")
                versions.append(json.load(connection.getresponse())["version"])
        assert versions == [cluster.model.version, snapshot["version"], cluster.model.version]


def test_release_ends_only_its_own_snapshot_of_a_version(cluster):
    cluster.write_random_updates()
    (first, expected), (second, _) = create_snapshot(cluster), create_snapshot(cluster)
    version, endpoint = first["version"], cluster.endpoints[3]
    cluster.write_random_updates()
    status, body = release_snapshot(endpoint, version)
    assert status == 409 and first["snapshot_id"] in body["error"]["message"]
    status, body = release_snapshot(endpoint, f"{version}?snapshot_id={first['snapshot_id']}")
    assert [each["snapshot_id"] for each in body["snapshots"]] == [first["snapshot_id"]]
    assert [each["snapshot_id"] for each in list_snapshots(cluster.client, version)] == [
        second["snapshot_id"]
    ]
    verify_snapshot(cluster, endpoint, version, expected)
    assert release_snapshot(endpoint, version)[0] == 200
    for each_endpoint in cluster.endpoints:
        assert_expired(each_endpoint, version)
    assert release_snapshot(endpoint, version) == (200, {"snapshots": []})


def test_snapshot_expires_unless_it_is_renewed(cluster):
    cluster.write_random_updates()
    renewed, expected = create_snapshot(cluster, ttl_s=3)
    target = f"/v1/snapshots/{renewed['version']}/renew"
    assert cluster.client.fetch_json(target, {"ttl_s": 3600})["ttl_s"] == 3600
    assert cluster.client.fetch_json(f"{target}?ttl_s=1", {})["ttl_s"] > 3000
    cluster.write_random_updates()
    expiring, _ = create_snapshot(cluster, ttl_s=3)
    wait_until(lambda: not list_snapshots(cluster.client, expiring["version"]), "it has expired")
    for endpoint in cluster.endpoints:
        assert_expired(endpoint, expiring["version"])
    verify_snapshot(cluster, cluster.endpoints[0], renewed["version"], expected)


@pytest.mark.parametrize(
    "target, body, text",
    [
        ("/v1/snapshots", '{"ttl_s": 0}', "ttl_s 0 is not between 1 and 3600"),
        ("/v1/snapshots?ttl_s=3601", "", "ttl_s 3601 is not between 1 and 3600"),
        ("/v1/snapshots?ttl_s=18446744073709551615", "", "is not between 1 and 3600"),
        ("/v1/snapshots", '{"ttl_s": 1.5}', "ttl_s"),
        ("/v1/snapshots", '{"ttl_s": -1}', "ttl_s"),
        ("/v1/snapshots", '{"ttl": 5}', "ttl"),
        ("/v1/snapshots", '{"ttl_s": [5]}', "ttl_s"),
        ("/v1/snapshots", "ttl_s=5", "JSON"),
        ("/v1/snapshots?ttl_s=5", '{"ttl_s": 6}', "5 in the URL but 6 in the body"),
        ("/v1/snapshots?id_prefix=1099511627776", "", "has more than 40 bits"),
        ("/v1/snapshots/x/renew", "", "version"),
        ("/v1/snapshots/1/renew?snapshot_id=0", "", "snapshot_id 0"),
        ("/v1/tree?at_version=-1", None, "at_version"),
        ("/v1/tree?at_version=", None, "at_version"),
        ("/v1/tree?at_version=1&min_version=2", None, "min_version 2 is above at_version 1"),
        ("/v1/queries?at_version=1", '{"at_version": 2, "queries": []}', "1 in the URL but 2"),
        ("/v1/queries?at_version=1", '{"min_version": 2, "queries": []}', "is above at_version"),
        ("/v1/tree/diff", None, "from_version"),
        ("/v1/links/1?at_version=1", None, "at_version"),
        ("/v1/watch?at_version=1", None, "at_version"),
    ],
)
def test_invalid_request_is_refused_and_creates_nothing(cluster, target, body, text):
    cluster.write_random_updates(1)
    response = send_request(cluster.endpoints[0], target, body)
    assert response.status == 400 and text in response.parse_json()["error"]["message"]
    assert not list_snapshots(cluster.client, cluster.model.version)


def test_diff_is_the_same_between_snapshots_files_and_the_current_tree(cluster, tmp_path):
    sides = []
    for index in range(2):
        cluster.write_random_updates(400)
        snapshot, expected = create_snapshot(cluster)
        path = tmp_path / f"plan-{index}.csv"
        path.write_text(cluster.run_client_command("export").stdout)
        sides.append((snapshot["version"], path, expected))
    (old_version, old_path, old), (new_version, new_path, new) = sides
    assert all(compute_diff(old.links, new.links).values())
    compressed_path = tmp_path / "plan.csv.gz"
    compressed_path.write_bytes(gzip.compress(old_path.read_bytes()))
    for old_argument in (old_version, old_path, compressed_path):
        assert_diff(cluster.run_json_command("diff", old_argument), old, new)
    cluster.write_random_updates(400)
    for old_argument in (old_version, old_path):
        for new_argument in (new_version, new_path):
            diff = cluster.run_json_command("diff", old_argument, new_argument)
            assert_diff(diff, old, new)
            assert diff["from_version"] == (old_version if old_argument == old_version else None)
            assert_diff(cluster.run_json_command("diff", new_argument, old_argument), new, old)
    assert_diff(cluster.run_json_command("diff", old_version, old_version), old, old)
    assert_diff(
        fetch_diff(cluster.client, f"from_version={old_version}&at_version={new_version}"), old, new
    )
    diff = fetch_diff(cluster.client, f"from_version={old_version}")
    assert_diff(diff, old, ExpectedTree(cluster.model))
    assert (diff["from_version"], diff["version"]) == (old_version, cluster.model.version)


def test_diff_of_many_pages_and_of_spilled_files(start_cluster, tmp_path):
    """Every link of a path is a tree link. There are more than a page compares."""
    cluster, link_count = start_cluster(1), 300_000
    paths = [tmp_path / "old.csv", tmp_path / "updates.csv"]
    paths[0].write_text(
        "link_id,site_a,site_b,cost\n" + "".join(f"{i},{i},{i + 1},1\n" for i in range(link_count))
    )
    rows = [f"reprice,{i},,,2\n" for i in range(0, link_count, 6)]
    rows += [f"delete,{i},,,\n" for i in range(1, link_count, 12)]
    rows += [f"put,{link_count + i},{i},{i + 1},3\n" for i in range(1, link_count, 24)]
    paths[1].write_text("op,link_id,site_a,site_b,cost\n" + "".join(rows))
    cluster.run_json_command("import", paths[0])
    version = cluster.run_json_command("snapshots", "create")["version"]
    cluster.run_json_command("apply", paths[1])
    for old in (version, paths[0]):
        diff = cluster.run_json_command("diff", old)
        ids = {name: sorted(int(link["link_id"]) for link in diff[name]) for name in DIFF_LISTS}
        assert ids == {
            "entered": list(range(link_count + 1, 2 * link_count, 24)),
            "left": list(range(1, link_count, 12)),
            "repriced": list(range(0, link_count, 6)),
        }


def test_commands_and_python_use_site_names(start_cluster, tmp_path):
    cluster = start_cluster(1)
    with spantree.Client(cluster.endpoints) as client:
        links = [
            (1, "Oslo", "Bergen", "4.5"),
            (2, "Bergen", "NA", 2),
            (3, "Oslo", "NA", 9),
            (4, "NA", "=A,1", 1),
        ]
        client.put_links(links, literal_names=True)
        plan_path = tmp_path / "plan.csv"
        plan_path.write_text(cluster.run_client_command("export").stdout)
        created = cluster.run_client_command("snapshots", "create", "--ttl", 600)
        assert created.stdout == "4\n" and "expires in 600 s" in created.stderr
        with client.create_snapshot(ttl_s=20) as snapshot:
            client.apply_updates([spantree.Reprice(3, 3), spantree.Reprice(4, "1.5")])
            assert (snapshot.version, client.get_total().total_cost) == (4, Decimal("6.5"))
            assert snapshot.get_total() == spantree.Total(4, Decimal("7.5"), 3, 4, 1)
            assert snapshot.is_in_tree(1) and not client.is_in_tree(1)
            assert snapshot.get_path_max("Oslo", "NA").link == (1, "Oslo", "Bergen", Decimal("4.5"))
            assert [link.link_id for link in snapshot.get_path("Oslo", "NA").links] == [1, 2]
            assert [link.link_id for link in snapshot.get_heaviest_links(2).links] == [1, 2]
            assert snapshot.get_subtree(1, "Oslo").total_cost == 3
            assert snapshot.get_connecting_subtree(["Oslo", "NA"]).total_cost == Decimal("6.5")
            assert len({row.component for row in snapshot.export_components(max_cost=4)}) == 2
            assert sorted(snapshot.export_tree().links)[0].site_a == "Oslo"
            assert snapshot.run_queries([spantree.InTreeQuery(3)]) == [spantree.InTree(4, False)]
            diff = client.diff_trees(snapshot)
            assert (diff.from_version, diff.version, diff.after.total_cost) == (
                4,
                6,
                Decimal("6.5"),
            )
            assert diff.entered == [(3, "Oslo", "NA", 3)] and diff.left[0].link_id == 1
            assert diff.repriced == [(4, "NA", "=A,1", Decimal("1.5"), 1)]
            snapshot.renew(ttl_s=900)
            assert sorted(each.ttl_s > 800 for each in client.list_snapshots()) == [False, True]
        assert len(client.list_snapshots()) == 1
        assert client.open_snapshot(4).get_total().version == 4
        assert client.version_floor == client.get_total().version == 6

        changes = '- 1,Oslo,Bergen,4.5\n+ 3,Oslo,NA,3\n~ 4,NA,"\'=A,1",1.5 (was 1)\n'
        totals = "new: version 6\ntotal_cost: 7.5 -> 6.5\nlink_count: 3 -> 3\n"
        counts = "links: 1 entered, 1 left, 1 repriced\n"
        for old, name in ((4, "version 4"), (plan_path, plan_path)):
            assert (
                cluster.run_client_command("diff", old).stdout
                == f"old: {name}\n{totals}{changes}{counts}"
            )
        assert (
            cluster.run_client_command("diff", 4, "--summary").stdout
            == f"old: version 4\n{totals}{counts}"
        )
        sites_path = tmp_path / "sites.csv"
        sites_path.write_text("name,longitude,latitude\nOslo,10.7,59.9\nBergen,5.3,60.4\n")
        features = json.loads(cluster.run_client_command("diff", 4, "--sites", sites_path).stdout)[
            "features"
        ]
        assert [each["properties"]["change"] for each in features] == [
            "left",
            "entered",
            "repriced",
        ]
        assert features[0]["geometry"]["coordinates"] == [[10.7, 59.9], [5.3, 60.4]]
        for arguments in (
            ["total"],
            ["in-tree", 3],
            ["path-max", "Oslo", "NA"],
            ["path", "Oslo", "NA"],
            ["export"],
            ["subtree", 1, "--root-site", "Oslo"],
            ["heaviest", 2],
            ["connecting-subtree", "Oslo", "NA"],
            ["components"],
        ):
            assert cluster.run_json_command(*arguments, "--at-version", 4)["version"] == 4
        assert cluster.run_client_command("in-tree", 3, "--at-version", 4).stderr == ""
        assert (
            cluster.run_client_command("export", "--at-version", 4).stdout == plan_path.read_text()
        )

        assert cluster.run_json_command("snapshots", "renew", 4, "--ttl", 3600)["ttl_s"] == 3600
        assert cluster.run_client_command("snapshots", "list").stdout.split()[4] == "4"
        cluster.run_json_command("snapshots", "release", 4)
        for arguments in (
            ["snapshots", "release", 4],
            ["snapshots", "renew", 4],
            ["total", "--at-version", 4],
            ["diff", 4],
            ["diff", plan_path, 4],
        ):
            result = cluster.run_client_command(*arguments)
            assert (result.returncode, result.stdout) == (1, "")
            assert "no snapshot has version 4" in result.stderr
        with pytest.raises(spantree.SpantreeError, match="snapshot_expired"):
            snapshot.get_total()
        for ttl_s in (0, 3601, 1.5, "60", True):
            with pytest.raises(ValueError, match="ttl_s"):
                client.create_snapshot(ttl_s=ttl_s)


@pytest.mark.parametrize(
    "text, message",
    [
        ("link_id,site_a,site_b,cost\n1,1,2,3\n1,2,3,4\n", "link_id 1 appears twice"),
        ("op,link_id,site_a,site_b,cost\ndelete,1,,,\n", "op column"),
        ("link_id,site_a,site_b,cost\n1,1,2,3\nerror: the export is incomplete\n", "line 3"),
        ("site_a,site_b,cost\n1,2,3\n", "link_id"),
        ("", "empty"),
    ],
)
def test_diff_refuses_a_file_that_is_no_exported_tree(tmp_path, text, message):
    invalid_path, valid_path = tmp_path / "invalid.csv", tmp_path / "valid.csv"
    invalid_path.write_text(text)
    valid_path.write_text(format_csv([], LINK_FIELDS))
    for arguments in ((invalid_path, valid_path), (valid_path, invalid_path)):
        result = run_command("diff", *arguments)
        assert result.returncode == 1
        assert "invalid.csv" in result.stderr and message in result.stderr


def test_diff_of_two_files_needs_no_cluster_and_reads_a_pipe(tmp_path):
    path = tmp_path / "old.csv"
    path.write_text('link_id,site_a,site_b,cost\n1,"Oslo","Bergen",3\n')
    new_text = 'link_id,site_a,site_b,cost\n1,"Oslo","Bodø",3\n'
    result = subprocess.run(
        [BINARY, "diff", path, "-"], input=new_text, capture_output=True, text=True
    )
    assert "- 1,Oslo,Bergen,3\n+ 1,Oslo,Bodø,3\n" in result.stdout, result.stderr


def test_snapshot_outlasts_the_restart_of_every_node_in_turn(start_cluster):
    cluster = start_cluster(3)
    cluster.import_random_graph()
    snapshot, expected = create_snapshot(cluster)
    version = snapshot["version"]
    wait_for_replica_count(cluster.client, version, 3)
    for node in range(3):
        cluster.kill_node(node)
        cluster.write_random_updates()
        verify_snapshot(cluster, cluster.endpoints[(node + 1) % 3], version, expected)
        if node == 1:
            cluster.empty_data_directory(node)
        cluster.restart_node(node)
        verify_snapshot(cluster, cluster.endpoints[node], version, expected)
        wait_for_replica_count(cluster.client, version, 3)
        cluster.client.wait_until_healthy()
    assert_diff(cluster.run_json_command("diff", version), expected, ExpectedTree(cluster.model))
    # The last node answers from its copy, without the log's majority.
    cluster.kill_node(0)
    cluster.kill_node(1)
    verify_snapshot(cluster, cluster.endpoints[2], version, expected)
    response = send_request(cluster.endpoints[2], "/v1/snapshots", "")
    assert response.status == 503 and "needs 2 forest replicas" in response.text


def test_paused_replica_learns_of_a_creation_and_a_release(start_cluster):
    cluster = start_cluster(3)
    cluster.import_random_graph()
    released, _ = create_snapshot(cluster)
    cluster.client = ApiClient(cluster.endpoints[:2])
    with cluster.pause_node(2):
        cluster.write_random_updates()
        created, expected = create_snapshot(cluster)
        assert created["replica_count"] == 2
        assert release_snapshot(cluster.endpoints[0], released["version"])[0] == 200
        cluster.write_random_updates()
    client = ApiClient(cluster.endpoints[2:])
    wait_for_replica_count(client, created["version"], 3)
    wait_until(lambda: not list_snapshots(client, released["version"]), "the release has arrived")
    verify_snapshot(cluster, cluster.endpoints[2], created["version"], expected)
    assert_expired(cluster.endpoints[2], released["version"])


def test_recovery_ends_all_snapshots(start_cluster):
    cluster = start_cluster(3)
    cluster.import_random_graph()
    snapshot, _ = create_snapshot(cluster)
    for node in range(3):
        cluster.kill_node(node)
    cluster.recover_nodes([0])
    client = ApiClient(cluster.endpoints[:1])
    version = client.fetch_json("/v1/snapshots", {})["version"]
    assert version > snapshot["version"]
    assert_expired(cluster.endpoints[0], snapshot["version"])
    verify_snapshot(cluster, cluster.endpoints[0], version, ExpectedTree(cluster.model))


def test_snapshot_beyond_the_budget_is_refused_and_writes_continue(start_cluster):
    """Each round reprices every link, so that its view shares little with the others."""
    cluster, link_count = start_cluster(1, "--memory-limit", "512MiB"), 100_000
    versions = []
    for cost in range(1, 100):
        rows = "".join(f"{i},{i},{i + 1},{cost}\n" for i in range(link_count))
        body = "link_id,site_a,site_b,cost\n" + rows
        assert cluster.client.send_with_retries("/v1/updates", body, "text/csv").status == 200
        response = send_request(cluster.endpoints[0], "/v1/snapshots", "")
        if response.status != 200:
            break
        versions.append(response.parse_json()["version"])
    assert response.parse_json()["error"]["code"] == "memory_full"
    assert len(versions) > 1 and "release one" in response.text
    metrics = send_request(cluster.endpoints[0], "/metrics").text
    assert 0 < int(re.search(r"^spantree_node_snapshot_bytes (\d+)", metrics, re.M)[1]) <= 128 << 20
    total = cluster.client.fetch_json(f"/v1/tree?at_version={versions[-1]}")
    assert total["total_cost"] == str(len(versions) * link_count)
    cluster.client.write_updates(
        [{"op": "put", "link_id": "0", "site_a": "0", "site_b": "2", "cost": "1"}]
    )
    for version in versions:
        assert release_snapshot(cluster.endpoints[0], version)[0] == 200
    cluster.client.fetch_json("/v1/snapshots", {})

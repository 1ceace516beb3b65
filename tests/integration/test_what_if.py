"""What-if scenarios through HTTP, the command and the Python package, against NetworkX."""

import copy
import gzip
import itertools
import json
import struct
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import networkx
import pandas
import pytest
import spantree
from graph_model import UPDATE_FIELDS, ExpectedTree, format_csv
from spantree import Delete, Put, Reprice

NAMED_LINKS = [(1, "Aachen", "Köln", 60), (2, "Köln", "Bonn", 25), (3, "Aachen", "Bonn", 73)]


def compute_what_if(model, updates):
    changed = copy.deepcopy(model)
    changed.apply_updates(updates)
    trees = ExpectedTree(model), ExpectedTree(changed)
    before, after = (
        {(int(key), link["site_a"], link["site_b"]): link for key, link in tree.links.items()}
        for tree in trees
    )
    return {
        "version": model.version,
        "before": trees[0].answer_query({"type": "total"}),
        "after": trees[1].answer_query({"type": "total"}),
        "entered": [after[key] for key in sorted(after.keys() - before.keys())],
        "left": [before[key] for key in sorted(before.keys() - after.keys())],
        "repriced": [
            {**after[key], "old_cost": before[key]["cost"]}
            for key in sorted(before.keys() & after.keys())
            if before[key] != after[key]
        ],
        "no_op_indexes": [
            version - model.version - 1
            for version in changed.no_op_versions[len(model.no_op_versions) :]
        ],
    }


@pytest.fixture
def named_cluster(start_cluster):
    """Asserts afterwards that no update and no name was stored."""
    cluster = start_cluster(1)
    with spantree.Client(cluster.endpoints) as client:
        client.put_links(NAMED_LINKS)
    yield cluster
    assert cluster.client.fetch_json("/v1/status")["version"] == 3
    assert len(cluster.client.fetch_json("/v1/sites")["sites"]) == 3


def test_every_encoding_and_the_command_match_the_model(start_cluster, tmp_path):
    cluster = start_cluster(3)
    for update_count in (5, 1, 30, 300, 3000):  # The first scenario has an empty graph.
        updates = cluster.generator.generate_updates(update_count)
        expected = compute_what_if(cluster.model, updates)
        assert cluster.client.fetch_json("/v1/what-if", {"updates": updates}) == expected
        text = format_csv(updates, UPDATE_FIELDS)
        assert cluster.client.send_with_retries("/v1/what-if", text).parse_json() == expected
        (path := tmp_path / "updates.csv.gz").write_bytes(gzip.compress(text.encode()))
        assert cluster.run_json_command("what-if", path) == expected
        if not cluster.model.links:
            cluster.import_random_graph()
    assert all(expected.values())
    cluster.verify_state()
    cluster.verify_links()


def test_answer_is_exact_at_its_version_during_writes_and_a_failure(start_cluster):
    cluster = start_cluster(3)
    cluster.import_random_graph()
    updates = cluster.generator.generate_updates(200)
    models = {cluster.model.version: copy.deepcopy(cluster.model)}

    def request_answers():
        return [cluster.client.fetch_json("/v1/what-if", {"updates": updates}) for _ in range(15)]

    with ThreadPoolExecutor(1) as executor:
        for failed_node in (None, 1):
            answers = executor.submit(request_answers)
            if failed_node is not None:
                cluster.kill_node(failed_node)
            while not answers.done():
                cluster.write_random_updates(10)
                models[cluster.model.version] = copy.deepcopy(cluster.model)
            for answer in answers.result():
                assert answer == compute_what_if(models[answer["version"]], updates)
    assert answer["version"] > min(models)


def test_command_reads_a_dialect_with_new_names(named_cluster, tmp_path):
    path = tmp_path / "scenario.csv"
    rows = "reprice;1;;;80,5\nreprice;2;;;26\nput;4;Bonn;Düren;40\ndelete;9;;;\n"
    path.write_text("Action;ID;From;To;km\n" + rows, "windows-1252")
    flags = ["--encoding", "windows-1252", "--columns", "cost=km"]
    result = named_cluster.run_client_command("what-if", path, *flags)
    assert result.stdout.splitlines() == [
        "version: 3",
        "total_cost: 85 -> 139",
        "link_count: 2 -> 3",
        "site_count: 3 -> 4",
        "component_count: 1 -> 1",
        "links: 2 entered, 1 left, 1 repriced",
        "- 1,Aachen,Köln,60",
        "+ 3,Aachen,Bonn,73",
        "+ 4,Bonn,Düren,40",
        "~ 2,Köln,Bonn,26 (was 25)",
    ]
    assert "1 of 4 rows delete or reprice an absent link; the first is row 4" in result.stderr
    target = "/v1/what-if?names=true&encoding=windows-1252&columns=cost=km"
    answer = named_cluster.client.send_with_retries(target, path.read_bytes()).parse_json()
    assert answer == named_cluster.run_json_command("what-if", path, *flags)

    link = named_cluster.run_json_command("what-if", path, *flags, "--site-ids")["entered"][1]
    body = struct.pack("<B4Q", 0, 4, 0, int(link["site_a"]), int(link["site_b"]))
    response = named_cluster.client.send_with_retries(
        "/v1/what-if?names=true&name_bytes=7",
        body + "Düren\n".encode(),
        "application/vnd.spantree.updates",
    )
    assert response.parse_json()["entered"] == [{**answer["entered"][1], "cost": "0"}]


def test_new_name_that_resembles_an_id_stays_text(named_cluster):
    site_id = named_cluster.client.fetch_json("/v1/sites")["sites"][0]["site_id"]
    with spantree.Client(named_cluster.endpoints) as client:
        for name in f'{site_id} "east"', f"0{site_id}", str(2**64):
            answer = client.run_what_if([Put(4, name, "Bonn", 1)], literal_names=True)
            assert answer.entered == [(4, name, "Bonn", 1)]


def test_python_takes_the_inputs_of_writes(named_cluster):
    with spantree.Client(named_cluster.endpoints) as client:
        assert client.run_what_if([Delete(1), Reprice(2, 0.1), Delete(1)]) == spantree.WhatIf(
            version=3,
            before=spantree.TreeSummary(85, 2, 3, 1),
            after=spantree.TreeSummary(Decimal("73.1"), 2, 3, 1),
            entered=[NAMED_LINKS[2]],
            left=[NAMED_LINKS[0]],
            repriced=[(2, "Köln", "Bonn", Decimal("0.1"), 25)],
            no_op_indexes=[2],
        )
        frame = pandas.DataFrame({"From": ["Bonn"], "To": ["NA"], "km": [5]})
        for source, options in [
            (frame.assign(id=4), {"columns": {"cost": "km"}}),
            (frame, {"columns": {"cost": "km"}, "first_link_id": 4, "min_version": 3}),
            (networkx.Graph([("Bonn", "NA", {"weight": 5})]), {"first_link_id": 4}),
        ]:
            answer = client.run_what_if(source, literal_names=True, **options)
            assert answer.entered == [(4, "Bonn", "NA", 5)]
        for source, options, expected in [
            ([], {}, "empty"),
            (map(Delete, itertools.count()), {}, "more than 1000000 rows"),
            ([(1, 2, 3)], {}, "first_link_id"),
            ([(1, 2, 3)], {"first_link_id": 3}, "would replace the stored link 3"),
        ]:
            with pytest.raises(ValueError, match=expected):
                client.run_what_if(source, **options)


def test_invalid_input_is_refused_as_for_a_write(named_cluster, tmp_path):
    path = tmp_path / "scenario.csv"
    for text, status, expected in [
        ("op,link_id\n" + "delete,1\n" * 1_000_001, 413, "more than 1000000"),
        ("op,link_id,cost\nreprice,1,high\n", 400, '"high"'),
        ("link_id,site_a,site_b,cost\n7,1,2,3\n7,2,3,4\n", 400, "link_id 7 appears twice"),
        ("link_id,site_a,site_b,cost\n7,Bonn,Ulm,3\n8,Ulm,NA,4\n", 400, "missing-value marker"),
        ("site_a,site_b,cost\n1,2,3\n", 400, "link_id"),
        ("op,link_id\n", 400, "row"),
    ]:
        response = named_cluster.client.send_with_retries("/v1/what-if?names=true", text)
        assert response.status == status and expected in response.parse_json()["error"]["message"]
        path.write_text(text)
        result = named_cluster.run_client_command("what-if", path)
        assert (result.returncode, result.stdout) == (1, "") and expected in result.stderr


def test_largest_scenario_predicts_the_write(start_cluster):
    cluster = start_cluster(3)
    with spantree.Client(cluster.endpoints) as client:
        client.put_links((index, index // 2, index // 2 + 1, index + 1) for index in range(200_000))
        updates = [{"op": "delete", "link_id": 2 * index} for index in range(100_000)]
        response = cluster.client.send_with_retries("/v1/what-if", json.dumps({"updates": updates}))
        answer = response.parse_json()
        assert [int(link["link_id"]) for link in answer["entered"]] == list(range(1, 200_000, 2))
        client.apply_updates(updates)
        assert str(client.get_total().total_cost) == answer["after"]["total_cost"]

"""Updates, queries, export and watch through HTTP and the CLI, on healthy clusters."""

import json

import pytest
from api_client import iterate_changes, send_request
from graph_model import UPDATE_FIELDS, ExpectedTree, format_csv, index_links, parse_csv
from verified_cluster import assert_contains

NODE_COUNTS = [1, 2, 3, 9]
VALID_UPDATE = {"op": "put", "link_id": "1", "site_a": "2", "site_b": "3", "cost": "4"}


def get_query_path(query):
    return {
        "total": "/v1/tree?",
        "in_tree": "/v1/tree/links/{link_id}?",
        "path_max": "/v1/tree/path-max?site_a={site_a}&site_b={site_b}&",
    }[query["type"]].format(**query)


@pytest.mark.parametrize("node_count", NODE_COUNTS)
def test_http_answers_are_exact_at_every_node(start_cluster, node_count):
    cluster = start_cluster(node_count)
    cluster.verify_state()
    for update_count in [1, 1000, 1, 10, 300]:
        cluster.write_random_updates(update_count)
        cluster.verify_state()

    updates = cluster.generator.generate_updates(100)
    response = send_request(
        cluster.endpoints[-1], "/v1/updates", format_csv(updates, UPDATE_FIELDS), "text/csv"
    )
    cluster.model.apply_updates(updates)
    version = cluster.model.version
    assert response.parse_json()["version"] == version

    expected_tree = ExpectedTree(cluster.model)
    for query in cluster.generator.generate_queries(3):
        expected = {"version": version, **expected_tree.answer_query(query)}
        versioned_path = f"{get_query_path(query)}min_version={version}"
        for path in [
            get_query_path(query)[:-1],
            versioned_path,
            f"{versioned_path}&consistency=local",
        ]:
            for _ in cluster.endpoints:
                assert_contains(cluster.client.fetch_json(path), expected)


@pytest.mark.parametrize("node_count", NODE_COUNTS)
def test_commands_are_exact(start_cluster, node_count, tmp_path):
    cluster = start_cluster(node_count)
    cluster.import_random_graph()
    updates = cluster.generator.generate_updates(500)
    (tmp_path / "updates.csv").write_text(format_csv(updates, UPDATE_FIELDS))
    cluster.run_json_command("apply", tmp_path / "updates.csv")
    cluster.model.apply_updates(updates)

    expected_tree = ExpectedTree(cluster.model)
    for query in cluster.generator.generate_queries(3):
        query_type, *ids = query.values()
        assert_contains(
            cluster.run_json_command(query_type.replace("_", "-"), *ids),
            {"version": cluster.model.version, **expected_tree.answer_query(query)},
        )
    exported_links = parse_csv(cluster.run_client_command("export").stdout)
    assert index_links(exported_links) == expected_tree.links
    assert cluster.run_json_command("status")["version"] == cluster.model.version


@pytest.mark.parametrize("search_mode", ["flat", "levels"])
def test_search_modes_are_exact(start_cluster, search_mode):
    cluster = start_cluster(4, "--search", search_mode)
    cluster.import_random_graph(20_000)
    for update_count in [10, 3000, 100]:
        cluster.write_random_updates(update_count)
        cluster.verify_state()


def test_watch_replays_into_the_current_tree(start_cluster):
    cluster = start_cluster(3)
    cluster.import_random_graph()
    mirror = ExpectedTree(cluster.model).links
    version = cluster.model.version
    changes = iterate_changes(cluster.endpoints[1], version)
    for _ in range(5):
        cluster.write_random_updates()
        change = next(changes)
        assert (change["from_version"], change["version"]) == (version, cluster.model.version)
        version = change["version"]
        for link in change["removed"]:
            assert mirror.pop(link["link_id"]) == link
        mirror.update(index_links(change["added"]))
        removed, added = (
            {(link["link_id"], link["site_a"], link["site_b"]) for link in change[key]}
            for key in ("removed", "added")
        )
        kinds = {"entered": added - removed, "left": removed - added, "repriced": added & removed}
        for kind, links in kinds.items():
            assert sorted(change[f"{kind}_ids"]) == sorted(link[0] for link in links)
        expected_tree = ExpectedTree(cluster.model)
        assert mirror == expected_tree.links
        assert change["total_cost"] == expected_tree.answer_query({"type": "total"})["total_cost"]


def test_retry_at_any_node_returns_the_original_versions(start_cluster):
    cluster = start_cluster(3)
    updates = cluster.write_random_updates(7)
    for _ in cluster.endpoints:
        versions = cluster.client.repeat_last_write(updates)
        assert_contains(versions, {"first_version": 1, "version": 7})
    with pytest.raises(AssertionError, match="sequence_conflict"):
        cluster.client.repeat_last_write([VALID_UPDATE])
    cluster.verify_state()


def test_malformed_input_names_the_value_and_applies_nothing(start_cluster, tmp_path):
    cluster = start_cluster(3)
    cluster.write_random_updates()
    invalid_fields = [
        ("cost", "NaN"),
        ("cost", "1.23456789012345678"),
        ("cost", "1e21"),
        ("link_id", "18446744073709551616"),
        ("site_a", "-1"),
        ("op", "insert"),
    ]
    for name, value in invalid_fields:
        updates = [VALID_UPDATE, {**VALID_UPDATE, name: value}]
        csv_text = format_csv(updates, UPDATE_FIELDS)
        bodies = {"application/json": json.dumps({"updates": updates}), "text/csv": csv_text}
        for content_type, body in bodies.items():
            response = send_request(cluster.endpoints[0], "/v1/updates", body, content_type)
            assert response.status == 400
            message = response.parse_json()["error"]["message"]
            assert name in message and value in message
        (tmp_path / "updates.csv").write_text(csv_text)
        result = cluster.run_client_command("apply", tmp_path / "updates.csv")
        assert result.returncode == 1 and value in result.stderr

    truncated_body = json.dumps({"updates": [VALID_UPDATE]})[:-1]
    assert send_request(cluster.endpoints[0], "/v1/updates", truncated_body).status == 400
    oversized_body = format_csv([VALID_UPDATE] * 1_000_001, UPDATE_FIELDS)
    response = send_request(cluster.endpoints[0], "/v1/updates", oversized_body, "text/csv")
    assert response.status == 413
    cluster.verify_state()

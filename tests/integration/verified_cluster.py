"""A running cluster together with the model of everything that it has acknowledged."""

import re
from pathlib import Path
from typing import Any, Mapping, Sequence

from api_client import ApiClient
from cluster_processes import Cluster
from graph_model import (
    LINK_FIELDS,
    ExpectedTree,
    GraphModel,
    Update,
    UpdateGenerator,
    format_csv,
    index_links,
    parse_csv,
)


def assert_contains(actual: Mapping[str, Any], expected: Mapping[str, Any]) -> None:
    """The API may add fields."""
    assert {name: actual.get(name) for name in expected} == expected


class VerifiedCluster(Cluster):
    def __init__(self, directory: Path, node_count: int, flags: Sequence[str] = ()) -> None:
        super().__init__(directory, node_count, flags)
        self.model = GraphModel()
        self.generator = UpdateGenerator(self.model, seed=node_count, site_count=300)
        ports = range(self.base_port, self.base_port + node_count)
        self.client = ApiClient([f"http://127.0.0.1:{port}" for port in ports])

    def import_file(self, path: Path) -> None:
        self.run_json_command("import", path)
        self.model.apply_updates(parse_csv(path.read_text()))
        self.generator = UpdateGenerator(self.model, seed=self.model.version, site_count=20)

    def import_random_graph(self, link_count: int = 600) -> None:
        path = self.directory / "graph.csv"
        path.write_text(format_csv(self.generator.generate_links(link_count), LINK_FIELDS))
        self.import_file(path)

    def write_random_updates(self, update_count: int = 100) -> list[Update]:
        updates = self.generator.generate_updates(update_count)
        versions = self.client.write_updates(updates)
        first_version = self.model.version + 1
        self.model.apply_updates(updates)
        assert_contains(versions, {"first_version": first_version, "version": self.model.version})
        return updates

    def verify_links(self) -> None:
        request = {"links": [{"link_id": link_id} for link_id in self.model.links]}
        results = self.client.fetch_json("/v1/link-queries", request)["results"]
        assert [result["link"] for result in results] == list(self.model.links.values())

    def verify_state(self) -> None:
        """Compares a linearizable export and batch of queries with the model."""
        expected_tree = ExpectedTree(self.model)
        export = self.client.send_with_retries("/v1/tree/links")
        assert export.status == 200, export.text
        assert int(export.headers["Spantree-Version"]) == self.model.version
        exported_links = parse_csv(export.text)
        # Only the first cost with a fraction may have a leading zero, if it is ambiguous (1.251).
        if link := next((each for each in exported_links if "." in each["cost"]), None):
            link["cost"] = re.sub(r"^(-?)0(?=[1-9][0-9]{0,2}\.[0-9]{3}\Z)", r"\1", link["cost"])
        assert len(exported_links) == len(expected_tree.links)
        assert index_links(exported_links) == expected_tree.links

        queries = self.generator.generate_queries(10)
        response = self.client.fetch_json("/v1/queries", {"queries": queries})
        assert response["version"] == self.model.version
        for query, result in zip(queries, response["results"], strict=True):
            assert_contains(result, expected_tree.answer_query(query))

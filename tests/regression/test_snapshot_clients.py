"""The clients' snapshot requests after a lost response, and without the log's majority."""

import json

import pytest
import spantree
from cluster_processes import run_command
from fault_cluster import wait_for_result
from http_proxy import run_http_proxy


def create_with_command(endpoint):
    result = run_command("snapshots", "create", "--json", "--endpoints", endpoint)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)["version"]


def create_with_python(endpoint):
    with spantree.Client(endpoint, discover_nodes=False) as client:
        return client.create_snapshot().version


@pytest.mark.parametrize("create_snapshot", [create_with_command, create_with_python])
def test_creation_releases_the_snapshots_of_its_lost_responses(make_cluster, create_snapshot):
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    other_version = cluster.fetch_json(0, "/v1/snapshots", "")["version"]
    lost_responses = []

    def lose_two_responses(target, forward):
        response = forward()
        if not target.startswith("/v1/snapshots?") or len(lost_responses) == 2:
            return response
        lost_responses.append(response)
        if len(lost_responses) == 1:
            cluster.put_link(0, 1)
        return None

    with run_http_proxy(cluster.get_http_port(0), lose_two_responses) as endpoint:
        version = create_snapshot(endpoint)

    assert [status for status, _, _ in lost_responses] == [200, 200]
    snapshots = cluster.fetch_json(0, "/v1/snapshots")["snapshots"]
    assert [snapshot["version"] for snapshot in snapshots] == [other_version, version]


def test_commands_export_a_snapshot_with_names_without_the_majority(make_cluster):
    cluster = make_cluster(3, uses_proxy=False)
    cluster.start_and_wait(cluster.members)
    graph = "link_id,site_a,site_b,cost\n1,Aachen,Bonn,2\n2,Bonn,Celle,3\n"
    assert cluster.run_command("import", "-", input=graph).returncode == 0
    version = cluster.fetch_json(0, "/v1/snapshots", "")["version"]
    wait_for_result(
        lambda: all(
            snapshot["replica_count"] == 3
            for snapshot in cluster.fetch_json(0, "/v1/snapshots")["snapshots"]
        ),
        "all replicas hold the snapshot",
    )
    assert "Aachen" in cluster.fetch_json(0, "/v1/tree/links?names=true")["csv"]
    cluster.kill_nodes([1, 2])

    for command in (["export"], ["components"]):
        result = cluster.run_command(*command, "--at-version", version, "--timeout", 5, nodes=[0])
        assert result.returncode == 0 and "Aachen" in result.stdout, result.stderr

"""Real processes in a cluster that is large enough to use hubs."""

import os

from api_client import ApiClient
from cluster_processes import run_command, wait_until

CLUSTER_SIZE = int(os.environ.get("SPANTREE_LARGE_CLUSTER_SIZE", 65))


def test_peers_are_few_and_load_is_exact_after_hubs_die(start_cluster, tmp_path):
    cluster = start_cluster(CLUSTER_SIZE, "--http-threads", "1", "--compute-threads", "1")
    shard_endpoints = [node["http"] for node in cluster.nodes if node["roles"] == ["shard"]][:5]
    selection = ("metro", "--sites", 2000, "--seed", 3)

    def run_at_shard_nodes(*arguments):
        result = run_command(*arguments, "--endpoints", ",".join(shard_endpoints))
        assert result.returncode == 0, result.stderr

    def list_peer_counts():
        services = cluster.client.fetch_json("/v1/status?detail=full")["services"]
        return [each["metrics"].get("recent_peers") for each in services if each["role"] != "log"]

    assert run_command("generate", *selection, "-o", tmp_path).returncode == 0
    run_at_shard_nodes("import", tmp_path / "graph.csv", "--bulk")
    wait_until(lambda: all(list_peer_counts()), "all nodes have counted their peers")
    status = cluster.client.fetch_json("/v1/status?detail=full")
    assert max(each["metrics"].get("recent_peers", 0) for each in status["services"]) <= 48

    cell = next(each["node"] for each in status["services"] if each["metrics"].get("is_cell"))
    for node_id in (status["leader"], cell):
        cluster.kill_node(node_id)
    for endpoint in shard_endpoints:
        ApiClient([endpoint]).fetch_json("/healthz")
    load = ("--duration", 2, "--update-rate", 1000, "--query-rate", 200)
    run_at_shard_nodes("bench", *selection, *load, "-o", tmp_path / "run")
    run_at_shard_nodes("verify", "--run", tmp_path / "run")

"""Upgrades a cluster of release 0.2.0 node by node, beside the real program of that release."""

import pytest
from api_client import ApiClient
from cluster_processes import BINARY, PREVIOUS_RELEASE_BINARY, run_command
from previous_release import needs_previous_release
from test_rolling_upgrade import create_client, run_verified_load, wait_for_checkpoints
from verified_cluster import VerifiedCluster

pytestmark = needs_previous_release


def replace_binaries(cluster, node_ids, binary):
    """Odd nodes lose their power instead of being stopped."""
    for node_id in node_ids:
        (cluster.kill_node if node_id % 2 else cluster.stop_node)(node_id)
        cluster.restart_with_binary(node_id, binary)
        ApiClient([cluster.endpoints[node_id]]).fetch_json("/healthz")


@pytest.fixture(params=[3, 5])
def cluster(request, tmp_path):
    cluster = VerifiedCluster(tmp_path / "cluster", request.param, ["--checkpoint-interval", "0.5"])
    cluster.start(PREVIOUS_RELEASE_BINARY)
    yield cluster
    cluster.stop()
    print(cluster.read_logs())


def test_upgrade_rollback_and_finalization_under_load(cluster):
    node_ids = range(cluster.node_count)
    cluster.import_random_graph()
    with run_verified_load(cluster):
        replace_binaries(cluster, node_ids, BINARY)
        wait_for_checkpoints(cluster)
        replace_binaries(cluster, node_ids, PREVIOUS_RELEASE_BINARY)
        wait_for_checkpoints(cluster)
        assert cluster.run_json_command("cluster", "finalize-upgrade")["protocol_version"] == 6

        replace_binaries(cluster, reversed(node_ids), BINARY)
        versions = cluster.run_json_command("cluster", "finalize-upgrade")
        assert versions == {"previous_protocol_version": 6, "protocol_version": 7}
        wait_for_checkpoints(cluster)
        cluster.kill_node(0)
        refusal = run_command(*cluster.nodes[0]["command"][1:], binary=PREVIOUS_RELEASE_BINARY)
        assert refusal.returncode == 1 and "has protocol version 7" in refusal.stderr
        cluster.restart_node(0)
        create_client(cluster).wait_until_healthy()
    cluster.verify_links()
    assert "is unreadable" not in cluster.read_logs()

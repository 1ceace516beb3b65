"""A node joins the copy of a `cluster up` directory that runs at another base port."""

import json
import shutil

import pytest
from api_client import ApiClient, send_request
from cluster_processes import Cluster
from fault_cluster import make_put, poll_until


def is_write_refused(cluster: Cluster) -> bool:
    body = json.dumps({"updates": [make_put(1, 0, 1, 1)]})
    return send_request(cluster.endpoints[0], "/v1/updates", body).status == 503


@pytest.mark.parametrize("has_run_at_original_port", [False, True])
def test_node_that_joins_a_copy_stops_neither_cluster(
    start_cluster, nodes, tmp_path, has_run_at_original_port
) -> None:
    original = start_cluster(3)
    assert not is_write_refused(original)
    original.stop()
    copy_directory = shutil.copytree(original.directory, tmp_path / "copy")
    if has_run_at_original_port:
        copy = Cluster(copy_directory, 3)
        copy.base_port = original.base_port
        try:
            copy.start()
        finally:
            copy.stop()
    original.start()
    copy = Cluster(copy_directory, 3)

    def is_any_write_refused() -> bool:
        return is_write_refused(original) or is_write_refused(copy)

    try:
        copy.start()
        command = copy.nodes[0]["command"]
        cluster_name = command[command.index("--cluster-name") + 1]
        seed = f"127.0.0.1:{copy.base_port + copy.node_count}"
        nodes.start_node(0, [], "--cluster-name", cluster_name, seeds_text=seed)
        poll_until(is_any_write_refused, 10)
        # An election refuses writes only briefly.
        assert poll_until(lambda: not is_any_write_refused(), 4), "a cluster has stopped"

        ApiClient([nodes.get_url(0)]).write_updates([make_put(2, 1, 2, 10)])
        original.stop()
        original.start()
        original.client.write_updates([make_put(3, 1, 3, 100)])
        for cluster, total_cost, node_count in ((original, "101", 3), (copy, "11", 4)):
            assert cluster.run_json_command("total")["total_cost"] == total_cost
            assert len(cluster.run_json_command("nodes", "list")["nodes"]) == node_count
    finally:
        copy.stop()

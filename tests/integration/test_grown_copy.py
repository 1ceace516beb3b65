"""A node joins the copy of a `cluster up` directory that runs at another base port."""

import json
import shutil

from api_client import send_request
from cluster_processes import Cluster
from fault_cluster import make_put, poll_until
from known_issues import check_promise, mark_known_issue


def is_write_refused(cluster: Cluster) -> bool:
    body = json.dumps({"updates": [make_put(1, 0, 1, 1)]})
    return send_request(cluster.endpoints[0], "/v1/updates", body).status == 503


@mark_known_issue("the copy advertises the peer addresses of the original", is_strict=False)
def test_node_that_joins_a_copy_stops_neither_cluster(start_cluster, nodes, tmp_path) -> None:
    original = start_cluster(3)
    assert not is_write_refused(original)
    original.stop()
    copy_directory = shutil.copytree(original.directory, tmp_path / "copy")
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
        check_promise(poll_until(lambda: not is_any_write_refused(), 4), "a cluster has stopped")
    finally:
        copy.stop()

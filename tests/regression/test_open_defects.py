"""Known issues of versions, of the node list and of node changes."""

import contextlib
import http.client
import json

from cluster_processes import TIMEOUT_S
from fault_cluster import make_put, wait_for_result
from known_issues import check_promise, mark_known_issue


def start_cluster(make_cluster, node_count, flags=()):
    cluster = make_cluster(node_count, flags, uses_proxy=False)
    cluster.start_and_wait(cluster.members)
    return cluster


def fetch_version(connection, method, target, body=None):
    """Returns None for an error response."""
    connection.request(method, target, body)
    return json.load(connection.getresponse()).get("version")


# Not strict: the read must arrive before the node's forest replica has applied the epoch.
@mark_known_issue("a connection does not remember the versions that it returned", is_strict=False)
def test_version_does_not_decrease_on_one_connection(make_cluster):
    cluster = start_cluster(make_cluster, 3)
    for node in cluster.members:
        port = cluster.get_http_port(node)
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=TIMEOUT_S)
        with contextlib.closing(connection):
            for cost in range(150):
                body = json.dumps({"updates": [make_put(1, 1, 2, cost)]})
                written_version = fetch_version(connection, "POST", "/v1/updates", body)
                read_version = fetch_version(connection, "GET", "/v1/tree?min_version=0")
                check_promise(
                    None in (written_version, read_version) or read_version >= written_version,
                    f"version {read_version} follows version {written_version}",
                )


# Not strict: a late report also makes the list show a node as unhealthy.
@mark_known_issue("the node list ignores a stall of the shard service", is_strict=False)
def test_node_with_a_stalled_shard_service_is_listed_as_unhealthy(make_cluster):
    cluster = make_cluster(4, ["--checkpoint-interval", 0.5], uses_proxy=False)
    cluster.node_flags = {node: ["--role", "shard" if node else "log+forest"] for node in range(4)}
    cluster.start_and_wait(cluster.members)
    node_id = cluster.wait_until_settled()[3]["id"]
    version = cluster.put_link(0, 1)
    wait_for_result(
        lambda: cluster.fetch_json(0, "/v1/status")["truncated_version"] >= version,
        f"the log is truncated at version {version}",
    )
    cluster.kill_nodes([3])
    cluster.set_library_faults(3, HANG_READ_PATH=".checkpoint")
    cluster.start_nodes([3])

    def is_shard_stalled():
        services = cluster.fetch_json(0, "/v1/status")["services"]
        return any(entry["node"] == node_id and entry["state"] == "stalled" for entry in services)

    wait_for_result(is_shard_stalled, "the status shows the stall")
    entry = wait_for_result(cluster.list_nodes, "a node lists the nodes")[3]
    check_promise(not entry["healthy"], entry)


@mark_known_issue("a drain that changes nothing takes no revision")
def test_repeated_drain_cancels_a_delayed_role_change(make_cluster):
    cluster = start_cluster(make_cluster, 4)
    table = cluster.wait_until_settled()
    node = next(node for node, entry in table.items() if not entry["log_member"])
    drain = f"/v1/admin/nodes/drain?nodes={table[node]['id']}"
    cluster.fetch_json(0, drain, "")
    cluster.wait_until_settled()

    # A request that got 504 carries this revision, and can reach the leader after the next one.
    revision = cluster.fetch_json(0, "/v1/admin/nodes")["revision"]
    set_role = f"/v1/admin/nodes/set-role?nodes={table[node]['id']}&role=auto&revision={revision}"
    cluster.fetch_json(0, drain, "")
    wait_for_result(
        lambda: cluster.send_request(0, set_role, "")[0] in (200, 409), "set-role is decided"
    )
    entry = wait_for_result(cluster.list_nodes, "a node lists the nodes")[node]
    check_promise(entry["state"] != "active", entry)

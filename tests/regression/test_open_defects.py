"""Known issues of the node list and of node changes."""

from fault_cluster import wait_for_result
from known_issues import check_promise, mark_known_issue


def start_cluster(make_cluster, node_count, flags=()):
    cluster = make_cluster(node_count, flags, uses_proxy=False)
    cluster.start_and_wait(cluster.members)
    return cluster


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

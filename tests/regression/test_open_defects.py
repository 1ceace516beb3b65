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


def open_session(cluster):
    return cluster.fetch_json(0, "/v1/sessions", {})["session"]


def make_write_request(session, sequence):
    update = make_put(sequence, sequence, sequence + 1, 1)
    return f"/v1/updates?session={session}&sequence={sequence}", {"updates": [update]}


def move_cluster(cluster, forced_node):
    """Restarts all nodes from copies of their directories, which loses no entry."""
    cluster.kill_nodes(cluster.members)
    for node in cluster.members:
        cluster.replace_disk(node, cluster.copy_disk(node, f"copy-{node}"))
    cluster.start_nodes([forced_node], ["--force-log-recovery"])
    cluster.start_and_wait(cluster.members)


# Not strict: a leader that has noticed the loss of its followers does not append the write.
@mark_known_issue("the lost versions start at the last epoch", is_strict=False)
def test_write_that_is_acknowledged_after_a_forced_recovery_can_be_read(make_cluster):
    cluster = start_cluster(make_cluster, 3)
    cluster.wait_until_settled()
    session = open_session(cluster)
    cluster.fetch_json(0, *make_write_request(session, 1))
    leader = cluster.find_leader(0)
    cluster.kill_nodes(cluster.members - {leader})
    request = make_write_request(session, 2)
    assert cluster.send_request(leader, *request, timeout_s=1)[0] != 200
    move_cluster(cluster, leader)

    version = cluster.fetch_json(0, *request)["version"]
    assert cluster.fetch_json(0)["total_cost"] == "2"
    status, body = cluster.send_request(0, f"/v1/links/2?min_version={version}")
    check_promise(status != 410, f"min_version={version}: {body}")


@mark_known_issue("other_update_count is a difference of versions, which includes the gap")
def test_version_gap_does_not_count_as_updates_outside_a_job(make_cluster):
    cluster = start_cluster(make_cluster, 1)
    session = open_session(cluster)
    cluster.fetch_json(0, f"/v1/jobs?key=7&session={session}", {})
    cluster.fetch_json(0, *make_write_request(session, 1))
    move_cluster(cluster, 0)

    job = cluster.fetch_json(0, f"/v1/jobs?key=7&session={open_session(cluster)}", {})
    assert job["update_count"] == 1
    check_promise(job["other_update_count"] == 0, job)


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

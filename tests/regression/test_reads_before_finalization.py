"""A new leader must not make linearizable reads wait for writes that await their epoch."""

import signal

import pytest
from cluster_processes import BINARY, PREVIOUS_RELEASE_BINARY
from fault_cluster import wait_for_result
from known_issues import check_promise, mark_known_issue
from previous_release import needs_previous_release

LOG_NODES, FOREST_NODE, SHARD_NODE = range(3), 3, 4
KNOWN_ISSUE = mark_known_issue("a former leader of 0.2.0 may have revealed them", is_strict=False)


@needs_previous_release
@pytest.mark.parametrize("is_finalized", [True, pytest.param(False, marks=KNOWN_ISSUE)])
def test_read_after_a_leader_change_awaits_no_pending_write(make_cluster, is_finalized):
    cluster = make_cluster(5, uses_proxy=False)
    roles = ["log"] * len(LOG_NODES) + ["forest", "shard"]
    cluster.node_flags = {node: ["--role", role] for node, role in enumerate(roles)}
    cluster.binary = str(PREVIOUS_RELEASE_BINARY)
    cluster.start_and_wait(cluster.members)
    cluster.kill_processes(cluster.members, signal.SIGINT)
    cluster.binary = str(BINARY)
    cluster.start_and_wait(cluster.members)
    if is_finalized:
        result = cluster.run_command("cluster", "finalize-upgrade")
        assert result.returncode == 0, result.stderr
    cluster.put_link(FOREST_NODE, 1)
    leader = cluster.find_leader(FOREST_NODE)

    # The delete of a tree link gets no epoch while the shard node is paused.
    cluster.pause_node(SHARD_NODE)
    cluster.send_updates(FOREST_NODE, {"op": "delete", "link_id": 1})
    cluster.kill_processes([leader], signal.SIGTERM)

    def read_tree():
        status, reply = cluster.send_request(FOREST_NODE, "/v1/tree")
        return (status == 200 or "needs version" in str(reply)) and (status, reply)

    status, reply = wait_for_result(read_tree, "a new leader gives a read index")
    check_promise(status == 200, reply)

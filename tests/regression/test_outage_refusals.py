"""A change that cannot take effect is refused, and the status shows the outage."""

import time

import pytest
from fault_cluster import make_put, wait_for_result


@pytest.mark.parametrize(
    "own_roles, other_roles, cause",
    [
        ("log", "forest+shard", "the replicas of the forest"),
        ("log+forest", "shard", "the replicas of slot 0"),
    ],
)
def test_write_is_refused_without_a_replica(make_cluster, own_roles, other_roles, cause):
    cluster = make_cluster(4, uses_proxy=False)
    cluster.node_flags = {n: ["--role", other_roles if n else own_roles] for n in range(4)}
    cluster.start_and_wait(range(4))
    version = cluster.put_link(0, 1)
    cluster.kill_nodes([1, 2, 3])
    time.sleep(3)
    status, reply = cluster.send_updates(0, make_put(2, 2, 3, 1))
    assert status == 503 and cause in reply["error"]["message"], reply
    assert cluster.send_request(0, "/v1/sessions", "")[0] == 200

    cluster.start_and_wait(range(4))
    assert cluster.send_updates(0, make_put(3, 3, 4, 1))[1].get("version") == version + 1


@pytest.mark.parametrize(
    "own_roles, other_role", [("log+shard", "forest"), ("log+forest", "shard")]
)
def test_write_directly_after_the_loss_has_a_known_outcome(make_cluster, own_roles, other_role):
    cluster = make_cluster(2, uses_proxy=False)
    cluster.node_flags = {0: ["--role", own_roles], 1: ["--role", other_role]}
    cluster.start_and_wait(range(2))
    version = cluster.put_link(0, 1)
    cluster.kill_nodes([1])
    status, reply = cluster.send_updates(0, make_put(2, 2, 3, 1))
    if status != 503:
        version += 1
        assert (status, reply["error"].get("committed_version")) == (504, version), reply

    cluster.start_and_wait(range(2))
    assert cluster.send_updates(0, make_put(3, 3, 4, 1))[1].get("version") == version + 1


def test_status_is_unavailable_while_the_disks_of_the_majority_hang(make_cluster, tmp_path):
    cluster = make_cluster(4, flags=["--log-members", 3], uses_proxy=False)
    for node in range(4):
        cluster.set_library_faults(node, HANG_WRITE_FLAG_FILE=tmp_path / f"hang-{node}")
    cluster.start_and_wait(range(4))
    table = cluster.wait_until_settled()
    leader = cluster.find_leader(0)
    flag_files = [tmp_path / f"hang-{node}" for node in cluster.get_log_members() - {leader}]
    for path in flag_files:
        path.touch()
    wait_for_result(
        lambda: "stalled" in str(cluster.send_updates(leader, make_put(1, 1, 2, 1))[1]),
        "a write is refused",
    )
    status, reply = cluster.send_request(leader, "/v1/status")
    assert status != 200 or not reply["available"]
    other_id = next(entry["id"] for entry in table.values() if not entry["log_member"])
    for target, body in [("/healthz", None), (f"/v1/admin/nodes/drain?nodes={other_id}", "")]:
        assert cluster.send_request(leader, target, body)[0] == 503, target

    for path in flag_files:
        path.unlink()
    wait_for_result(lambda: cluster.are_nodes_ready(range(4)), "all nodes are ready")
    assert cluster.wait_until_settled()[3]["state"] == table[3]["state"]

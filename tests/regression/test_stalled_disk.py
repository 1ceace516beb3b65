"""System calls that do not return."""

from fault_cluster import wait_for_result

FLAGS = ["--checkpoint-interval", "0.5", "--replacement-timeout", 4]


def get_state(cluster, gateway, node_id, role):
    services = cluster.fetch_json(gateway, "/v1/status")["services"]
    states = {(service["node"], service["role"]): service["state"] for service in services}
    return states.get((node_id, role))


def wait_until_truncated(cluster, version):
    wait_for_result(
        lambda: cluster.fetch_json(0, "/v1/status")["truncated_version"] >= version,
        f"the log is truncated at version {version}",
    )


def test_replica_whose_checkpoint_read_hangs_is_replaced(make_cluster):
    cluster = make_cluster(4, FLAGS, uses_proxy=False)
    cluster.start_and_wait(range(4))
    wait_until_truncated(cluster, cluster.put_link(0, 1))
    cluster.kill_nodes([3])
    cluster.set_library_faults(3, HANG_READ_PATH=".checkpoint")
    cluster.start_nodes([3])

    wait_until_truncated(cluster, cluster.put_link(0, 2))
    wait_for_result(
        lambda: "a disk operation has not returned" in cluster.read_log(3), "the stall is logged"
    )
    assert cluster.fetch_json(0)["total_cost"] == "2"


def test_node_serves_while_its_standard_error_hangs(make_cluster, tmp_path):
    flag_file = tmp_path / "hang"
    flag_file.touch()
    cluster = make_cluster(1, uses_proxy=False)
    cluster.set_library_faults(0, HANG_OUTPUT_FLAG_FILE=flag_file)
    cluster.start_and_wait([0])
    cluster.put_link(0, 1, cost=7)
    assert cluster.fetch_json(0)["total_cost"] == "7"
    assert cluster.read_log(0) == ""

    flag_file.unlink()
    wait_for_result(lambda: cluster.read_log(0), "the blocked line is written")


def test_log_member_whose_write_hangs_is_reported_until_it_returns(make_cluster, tmp_path):
    cluster = make_cluster(3, uses_proxy=False)
    for node in range(3):
        cluster.set_library_faults(node, HANG_WRITE_FLAG_FILE=tmp_path / f"hang-{node}")
    cluster.start_and_wait(range(3))
    leader = cluster.find_leader(0)
    leader_id = cluster.wait_until_settled()[leader]["id"]
    gateway = (leader + 1) % 3

    (tmp_path / f"hang-{leader}").touch()
    cluster.put_link(gateway, 1)
    wait_for_result(
        lambda: get_state(cluster, gateway, leader_id, "log") == "stalled",
        "the leader has stepped down and is reported as stalled",
    )
    assert not cluster.fetch_json(gateway, "/v1/status")["healthy"]

    (tmp_path / f"hang-{leader}").unlink()
    wait_for_result(
        lambda: cluster.fetch_json(gateway, "/v1/status")["healthy"], "the cluster is healthy"
    )
    assert cluster.fetch_json(leader)["total_cost"] == "1"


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
    assert not entry["healthy"]

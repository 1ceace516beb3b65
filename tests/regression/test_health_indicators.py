"""The indicators that docs/operations.md tells an operator to wait for."""

from fault_cluster import make_put, wait_for_result

LINK_COUNT = 200


def test_founder_of_a_grown_cluster_is_rebuilt_once_the_new_nodes_are_ready(make_cluster):
    flags = ["--checkpoint-interval", 1, "--slots", 8]
    cluster = make_cluster(1, flags, max_node_count=3, uses_proxy=False)
    cluster.start_and_wait([0])
    # Only the first of these parallel links is in the tree, so only the slots store the others.
    puts = [make_put(link_id, 1, 2, link_id) for link_id in range(1, LINK_COUNT + 1)]
    version = cluster.fetch_json(0, "/v1/updates", {"updates": puts})["version"]
    wait_for_result(
        lambda: cluster.fetch_json(0, "/v1/status")["truncated_version"] >= version,
        "the log is truncated",
    )

    cluster.seeds = [0, 1, 2]
    cluster.start_nodes([1, 2])
    wait_for_result(lambda: cluster.are_nodes_ready([1, 2]), "the new nodes are ready")
    cluster.kill_nodes([0])
    cluster.replace_disk(0)
    cluster.start_nodes([0])

    wait_for_result(lambda: cluster.are_nodes_ready([0]), "node 0 is rebuilt")
    for link_id in range(1, LINK_COUNT + 1):
        assert cluster.fetch_json(0, f"/v1/links/{link_id}")["link"]["cost"] == str(link_id)


def test_node_that_cannot_store_its_history_makes_the_cluster_unhealthy(make_cluster, tmp_path):
    cluster = make_cluster(3, uses_proxy=False)
    failing_path = tmp_path / "failing"
    cluster.set_library_faults(2, FAIL_FSYNC_PATH=failing_path)
    cluster.start_and_wait(range(3))
    wait_for_result(lambda: cluster.fetch_json(0, "/v1/status")["healthy"], "it is healthy")

    failing_path.symlink_to(cluster.get_data_directory(2) / "gateway")
    cluster.put_link(0, 1)
    expected_problem = "node 2 cannot write the files in its directory gateway; check its disk"
    wait_for_result(
        lambda: expected_problem in cluster.fetch_json(0, "/v1/status")["problems"],
        "the status names the failure",
    )
    assert not cluster.fetch_json(0, "/v1/status")["healthy"]
    assert "spantree_node_has_storage_failure 1" in str(cluster.send_request(2, "/metrics"))

    failing_path.unlink()
    wait_for_result(lambda: cluster.fetch_json(0, "/v1/status")["healthy"], "it is healthy again")
    assert cluster.fetch_json(0, "/v1/status")["problems"] == []

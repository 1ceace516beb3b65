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

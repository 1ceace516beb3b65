"""Nodes whose seeds do not all belong to their cluster."""

from fault_cluster import wait_for_result


def wait_for_health_message(cluster, node, text):
    def has_message():
        status, body = cluster.send_request(node, "/healthz")
        return status == 503 and text in body["error"]["message"]

    wait_for_result(has_message, f"node {node} reports {text!r}")


def start_two_clusters(make_cluster, flags_of_second=()):
    """Nodes 0 and 1 form the first cluster. Node 2 is the second, and a seed of later nodes."""
    cluster = make_cluster(2, max_node_count=4, uses_proxy=False)
    cluster.start_and_wait([0, 1])
    cluster.put_link(0, 1, cost=5)
    cluster.seeds, cluster.founding_flags = [2], ["--founding-delay", 0.01]
    cluster.node_flags[2] = flags_of_second
    cluster.is_founded = False
    cluster.start_and_wait([2])
    cluster.put_link(2, 1, cost=7)
    cluster.seeds = [0, 2]
    return cluster


def count_nodes(cluster, node):
    return len(cluster.fetch_json(node, "/v1/admin/nodes")["nodes"])


def test_emptied_node_returns_to_the_cluster_that_lists_it(make_cluster):
    cluster = start_two_clusters(make_cluster)
    cluster.replace_disk(1)
    cluster.start_nodes([1])
    assert cluster.fetch_json(1)["total_cost"] == "5"

    cluster.start_nodes([3])
    wait_for_health_message(cluster, 3, "several clusters")
    assert [count_nodes(cluster, node) for node in (0, 2)] == [2, 1]


def test_seed_with_another_cluster_name_is_ignored(make_cluster):
    cluster = start_two_clusters(make_cluster, ["--cluster-name", "other"])
    cluster.replace_disk(1)
    cluster.start_nodes([1, 3])
    assert [cluster.fetch_json(node)["total_cost"] for node in (1, 3)] == ["5", "5"]


def test_emptied_member_that_is_its_own_seed_rejoins(make_cluster):
    cluster = make_cluster(4, ["--log-members", 3], uses_proxy=False)
    cluster.start_and_wait(range(4))
    cluster.put_link(0, 1, cost=5)
    assert 3 not in cluster.get_log_members()
    cluster.replace_disk(3)
    cluster.seeds, cluster.founding_flags = [3], []
    cluster.start_nodes([3])
    assert cluster.fetch_json(3)["total_cost"] == "5"
    assert "cluster_exists" in cluster.run_command("cluster", "init", nodes=[3]).stderr


def test_removed_nodes_exit_at_each_start_without_the_cluster(make_cluster):
    gateways = range(1, 9)
    cluster = make_cluster(1, max_node_count=9, uses_proxy=False)
    cluster.start_and_wait([0])
    for node in gateways:
        # Nodes that start together would also store their maps at the same moment.
        cluster.node_flags[node] = ["--role", "gateway"]
        cluster.start_and_wait([node])
    removal = cluster.run_command("nodes", "remove", *gateways, "--wait", nodes=[0])
    assert removal.returncode == 0, removal.stderr
    for _ in range(2):
        wait_for_result(lambda: len(cluster.list_exited_nodes()) == 8, "the removed nodes exit")
        assert set(cluster.list_exited_nodes().values()) == {3}
        cluster.kill_nodes(range(9))
        cluster.start_nodes(gateways)

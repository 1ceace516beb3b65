"""A recovery that gives the forest or a slot to a survivor with too little memory."""

from fault_cluster import wait_for_result
from known_issues import check_promise, mark_known_issue
from test_admission_limits import read_peak_mib
from test_epoch_memory import Workload

LINK_COUNT = 700_000  # Each has two sites of its own.
LIMIT_MIB = 100
SURVIVOR, SHARD_NODE, FOREST_NODE, NEW_FOREST_NODE = range(4)
FOREST_FLAGS = ["--role", "forest", "--memory-limit", "2GiB"]


def start_cluster_with_graph(make_cluster, tmp_path, checkpoint_interval_s):
    rows = (f"{each},{2 * each},{2 * each + 1},1\n" for each in range(LINK_COUNT))
    (tmp_path / "graph.csv").write_text("link_id,site_a,site_b,cost\n" + "".join(rows))
    flags = ["--checkpoint-interval", checkpoint_interval_s]
    cluster = make_cluster(3, flags, max_node_count=4, uses_proxy=False)
    cluster.node_flags = {
        SURVIVOR: ["--role", "log", "--memory-limit", "2GiB"],  # The plan selects the largest.
        SHARD_NODE: ["--role", "shard", "--memory-limit", "1GiB"],
        FOREST_NODE: FOREST_FLAGS,
        NEW_FOREST_NODE: FOREST_FLAGS,
    }
    cluster.start_and_wait(cluster.members)
    result = cluster.run_command("import", tmp_path / "graph.csv")
    assert result.returncode == 0, result.stderr
    return cluster


def recover_with_small_survivor(cluster):
    cluster.kill_nodes([SURVIVOR, SHARD_NODE, FOREST_NODE])
    cluster.node_flags[SURVIVOR][-1] = f"{LIMIT_MIB}MiB"
    cluster.recover_nodes([SURVIVOR, SHARD_NODE], waits=False)


def has_refused_or_answered(cluster):
    status, body = cluster.send_request(SURVIVOR, "/v1/tree")
    return status == 200 or f"do not fit into its --memory-limit of {LIMIT_MIB}" in str(body)


def test_small_survivor_names_its_memory_and_a_new_forest_node_takes_over(make_cluster, tmp_path):
    cluster = start_cluster_with_graph(make_cluster, tmp_path, checkpoint_interval_s=1)
    wait_for_result(
        lambda: cluster.fetch_json(SURVIVOR, "/v1/status")["truncated_version"] == LINK_COUNT,
        "the log is truncated",
    )
    recover_with_small_survivor(cluster)

    wait_for_result(lambda: has_refused_or_answered(cluster), "the recomputation of the tree ends")
    assert read_peak_mib(cluster, SURVIVOR) <= LIMIT_MIB

    cluster.start_nodes([NEW_FOREST_NODE])
    assert cluster.fetch_json(NEW_FOREST_NODE, "/v1/tree")["link_count"] == LINK_COUNT
    assert read_peak_mib(cluster, SURVIVOR) <= LIMIT_MIB


def test_self_loops_do_not_count_as_sites_in_a_recomputation(make_cluster, tmp_path):
    rows = (f"{each},{each},{each},1\n" for each in range(1, LINK_COUNT))
    (tmp_path / "graph.csv").write_text("link_id,site_a,site_b,cost\n0,1,2,1\n" + "".join(rows))
    cluster = make_cluster(2, ["--checkpoint-interval", 1], uses_proxy=False)
    cluster.node_flags = {0: ["--role", "log+shard", "--memory-limit", "2GiB"], 1: FOREST_FLAGS}
    cluster.start_and_wait(cluster.members)
    result = cluster.run_command("import", tmp_path / "graph.csv")
    assert result.returncode == 0, result.stderr
    wait_for_result(
        lambda: cluster.fetch_json(0, "/v1/status")["truncated_version"] == LINK_COUNT,
        "the log is truncated",
    )
    cluster.replace_disk(1)
    cluster.node_flags[1] = ["--role", "forest", "--memory-limit", f"{LIMIT_MIB}MiB"]
    cluster.start_nodes([1])

    wait_for_result(lambda: has_refused_or_answered(cluster), "the recomputation of the tree ends")
    assert cluster.send_request(0, "/v1/tree")[1].get("link_count") == 1


def test_small_survivor_can_give_up_the_forest_role_beside_two_forest_nodes(make_cluster, tmp_path):
    cluster = start_cluster_with_graph(make_cluster, tmp_path, checkpoint_interval_s=1)
    wait_for_result(
        lambda: cluster.fetch_json(SURVIVOR, "/v1/status")["truncated_version"] == LINK_COUNT,
        "the log is truncated",
    )
    cluster.flags += ["--replacement-timeout", 4]
    recover_with_small_survivor(cluster)
    cluster.replace_disk(FOREST_NODE)
    cluster.start_and_wait([FOREST_NODE, NEW_FOREST_NODE])

    def set_role(roles, node):
        return cluster.run_command("nodes", "set-role", roles, cluster.get_address(node))

    wait_for_result(lambda: set_role("log", SURVIVOR).returncode == 0, "the role has changed")
    cluster.wait_until_settled(range(4))
    wait_for_result(lambda: cluster.fetch_json(SURVIVOR, "/v1/status")["healthy"], "it is healthy")
    cluster.start_and_wait([SURVIVOR])
    assert "1 nodes would remain for the role forest" in set_role("log", FOREST_NODE).stderr


@mark_known_issue("the replay of the log checks no memory", is_strict=False)
def test_small_survivor_replays_an_untruncated_log_within_its_limit(make_cluster, tmp_path):
    cluster = start_cluster_with_graph(make_cluster, tmp_path, checkpoint_interval_s=3600)
    recover_with_small_survivor(cluster)

    def has_exceeded_limit():
        return read_peak_mib(cluster, SURVIVOR) > LIMIT_MIB

    wait_for_result(
        lambda: has_exceeded_limit() or has_refused_or_answered(cluster), "the replay ends"
    )
    check_promise(not has_exceeded_limit(), f"the peak is {read_peak_mib(cluster, SURVIVOR)} MiB")


@mark_known_issue("the replay of the log checks no memory", is_strict=False)
def test_small_survivor_replays_a_slot_within_its_limit(make_cluster):
    cluster = make_cluster(3, ["--checkpoint-interval", 3600], uses_proxy=False)
    cluster.node_flags = {
        SURVIVOR: ["--role", "log", "--memory-limit", "4GiB"],  # The plan selects the largest.
        SHARD_NODE: ["--role", "shard", "--memory-limit", "1GiB"],
        FOREST_NODE: FOREST_FLAGS,
    }
    cluster.start_and_wait(cluster.members)
    Workload(cluster, seed=1, site_count=5_000).store_graph("random", 1_500_000)
    cluster.kill_nodes(cluster.members)
    cluster.node_flags[SURVIVOR][-1] = f"{LIMIT_MIB}MiB"
    cluster.recover_nodes([SURVIVOR, FOREST_NODE], waits=False)

    def has_ended_replay():
        status, body = cluster.send_request(SURVIVOR, "/v1/links/1")
        return status == 200 or "--memory-limit" in str(body)

    wait_for_result(has_ended_replay, "the replay ends")
    peak_mib = read_peak_mib(cluster, SURVIVOR)
    check_promise(peak_mib <= LIMIT_MIB, f"{peak_mib=}")

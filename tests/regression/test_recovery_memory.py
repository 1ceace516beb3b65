"""A recovery that gives the forest to a survivor with too little memory."""

from fault_cluster import wait_for_result
from test_admission_limits import read_peak_mib

LINK_COUNT = 700_000  # Each has two sites of its own.
LIMIT_MIB = 100
SURVIVOR, SHARD_NODE, FOREST_NODE, NEW_FOREST_NODE = range(4)
FOREST_FLAGS = ["--role", "forest", "--memory-limit", "2GiB"]


def test_small_survivor_names_its_memory_and_a_new_forest_node_takes_over(make_cluster, tmp_path):
    rows = (f"{each},{2 * each},{2 * each + 1},1\n" for each in range(LINK_COUNT))
    (tmp_path / "graph.csv").write_text("link_id,site_a,site_b,cost\n" + "".join(rows))
    cluster = make_cluster(3, ["--checkpoint-interval", 1], max_node_count=4, uses_proxy=False)
    cluster.node_flags = {
        SURVIVOR: ["--role", "log", "--memory-limit", "2GiB"],  # The plan selects the largest.
        SHARD_NODE: ["--role", "shard", "--memory-limit", "1GiB"],
        FOREST_NODE: FOREST_FLAGS,
        NEW_FOREST_NODE: FOREST_FLAGS,
    }
    cluster.start_and_wait(cluster.members)
    result = cluster.run_command("import", tmp_path / "graph.csv")
    assert result.returncode == 0, result.stderr
    wait_for_result(
        lambda: cluster.fetch_json(SURVIVOR, "/v1/status")["truncated_version"] == LINK_COUNT,
        "the log is truncated",
    )
    cluster.kill_nodes([SURVIVOR, SHARD_NODE, FOREST_NODE])

    cluster.node_flags[SURVIVOR][-1] = f"{LIMIT_MIB}MiB"
    cluster.recover_nodes([SURVIVOR, SHARD_NODE], waits=False)

    def has_refused_or_answered():
        status, body = cluster.send_request(SURVIVOR, "/v1/tree")
        return status == 200 or f"do not fit into its --memory-limit of {LIMIT_MIB}" in str(body)

    wait_for_result(has_refused_or_answered, "the recomputation of the tree ends")
    assert read_peak_mib(cluster, SURVIVOR) <= LIMIT_MIB

    cluster.start_nodes([NEW_FOREST_NODE])
    assert cluster.fetch_json(NEW_FOREST_NODE, "/v1/tree")["link_count"] == LINK_COUNT
    assert read_peak_mib(cluster, SURVIVOR) <= LIMIT_MIB

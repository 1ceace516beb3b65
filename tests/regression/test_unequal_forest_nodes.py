"""Forest nodes with different memory limits, as during the remedy for memory_full."""

import signal
import time

import pytest
from fault_cluster import wait_for_result

LINK_COUNT = 1_000_000  # Each has two sites of its own.
# It holds the sites at 150 bytes each, but not at the 200 bytes of a site that is replayed.
SMALL_NODE_FLAGS = ["--role", "forest", "--memory-limit", "400MiB"]
LARGE_NODE_FLAGS = ["--role", "forest", "--memory-limit", "2GiB"]
LARGE_NODE = 3
SMALL_NODE = 4
# Several reports, and the time for which a new leader assumes that a forest replica serves.
OBSERVATION_S = 2.5


def restart_node(cluster, node, flags):
    cluster.kill_processes([node], signal.SIGTERM)
    cluster.node_flags[node] = flags
    cluster.start_and_wait([node])


@pytest.fixture(name="cluster")
def start_full_cluster(make_cluster, tmp_path):
    """Both forest nodes are small and serve."""
    rows = (f"{each},{2 * each},{2 * each + 1},1\n" for each in range(LINK_COUNT))
    (tmp_path / "graph.csv").write_text("link_id,site_a,site_b,cost\n" + "".join(rows))
    cluster = make_cluster(5, ["--checkpoint-interval", 1], uses_proxy=False)
    cluster.node_flags = {0: ["--role", "log+shard"], 1: ["--role", "log"], 2: ["--role", "log"]}
    cluster.node_flags |= dict.fromkeys((LARGE_NODE, SMALL_NODE), LARGE_NODE_FLAGS)
    cluster.start_and_wait(cluster.members)
    result = cluster.run_command("import", tmp_path / "graph.csv")
    assert result.returncode == 0, result.stderr
    for node in (LARGE_NODE, SMALL_NODE):
        directory = cluster.get_data_directory(node)
        wait_for_result(
            lambda directory=directory: any(
                path.stat().st_size > LINK_COUNT * 88 for path in directory.rglob("*.checkpoint")
            ),
            f"node {node} has a checkpoint of the graph",
        )
    cluster.kill_processes([LARGE_NODE, SMALL_NODE], signal.SIGTERM)
    cluster.node_flags |= dict.fromkeys((LARGE_NODE, SMALL_NODE), SMALL_NODE_FLAGS)
    cluster.start_and_wait([LARGE_NODE])
    cluster.start_and_wait([SMALL_NODE])
    return cluster


def check_small_node_serves(cluster):
    time.sleep(OBSERVATION_S)
    assert "stopping the replica" not in cluster.read_log(SMALL_NODE)
    assert cluster.fetch_json(SMALL_NODE, "/v1/tree")["link_count"] == LINK_COUNT


def test_more_memory_for_one_node_stops_no_other_replica(cluster):
    restart_node(cluster, LARGE_NODE, LARGE_NODE_FLAGS)
    check_small_node_serves(cluster)
    # Its checkpoint fits as it did before.
    restart_node(cluster, SMALL_NODE, SMALL_NODE_FLAGS)
    check_small_node_serves(cluster)


def test_election_stops_no_replica_for_a_larger_node_that_is_down(cluster):
    cluster.kill_processes([SMALL_NODE], signal.SIGTERM)
    restart_node(cluster, LARGE_NODE, LARGE_NODE_FLAGS)
    cluster.kill_processes([LARGE_NODE])
    time.sleep(OBSERVATION_S)
    cluster.start_and_wait([SMALL_NODE])
    leader = cluster.find_leader(0)
    restart_node(cluster, leader, cluster.node_flags[leader])
    check_small_node_serves(cluster)

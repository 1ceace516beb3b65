"""Nodes that have too little memory for the graph, or for requests of the default size."""

import concurrent.futures
import time

import pytest
import spantree
from cluster_processes import TIMEOUT_S
from fault_cluster import wait_for_result
from test_admission_limits import read_peak_mib
from test_buffer_memory import fill_with_path_graph

LONG_TIMEOUT_S = 2 * TIMEOUT_S  # run_command fails before it expires.


def test_puts_are_refused_before_a_serving_forest_replica_is_stopped(make_cluster, tmp_path):
    limit_mib = 1500  # Smaller nodes reserve a larger share for an epoch, and so are full earlier.
    with open(tmp_path / "graph.csv", "w") as graph_file:
        graph_file.write("link_id,site_a,site_b,cost\n")
        graph_file.writelines(f"{each},{2 * each},{2 * each + 1},1\n" for each in range(4_500_000))
    cluster = make_cluster(2, uses_proxy=False)
    cluster.node_flags = {
        0: ["--role", "log+forest+shard", "--memory-limit", "16GiB"],
        1: ["--role", "forest", "--memory-limit", f"{limit_mib}MiB"],
    }
    cluster.start_and_wait(cluster.members)

    result = cluster.run_command("import", tmp_path / "graph.csv", "--no-bulk", "--timeout", 5)
    assert "do not fit into" not in cluster.read_log(1)
    assert result.returncode == 1 and "node 1 " in result.stderr, result.stderr
    assert read_peak_mib(cluster, 1) <= limit_mib


@pytest.mark.parametrize("mode", ["--bulk", "--no-bulk"])
@pytest.mark.parametrize("outage", ["killed", "paused"])
def test_small_forest_node_stays_within_its_limit_while_it_replays_large_epochs(
    make_cluster, tmp_path, mode, outage
):
    limit_mib = 60
    rows = (f"{each},{2 * each},{2 * each + 1},1\n" for each in range(800_000))
    (tmp_path / "graph.csv").write_text("link_id,site_a,site_b,cost\n" + "".join(rows))
    cluster = make_cluster(2, uses_proxy=False)
    cluster.node_flags = {
        0: ["--role", "log+forest+shard", "--memory-limit", "4GiB"],
        1: ["--role", "forest", "--memory-limit", f"{limit_mib}MiB"],
    }
    cluster.start_and_wait(cluster.members)
    if outage == "killed":
        cluster.kill_nodes([1])
    else:
        cluster.pause_node(1)
    result = cluster.run_command("import", tmp_path / "graph.csv", mode, nodes=[0])
    assert result.returncode == 0, result.stderr

    if outage == "killed":
        cluster.start_nodes([1])
    else:
        cluster.resume_node(1)
    wait_for_result(lambda: "do not fit into" in cluster.read_log(1), "node 1 stops its replica")
    assert read_peak_mib(cluster, 1) <= limit_mib


def test_batch_that_cannot_fit_fails_long_before_the_timeout(make_cluster, tmp_path):
    rows = (f"delete,{link_id}\n" for link_id in range(100_000))
    (path := tmp_path / "deletes.csv").write_text("op,link_id\n" + "".join(rows))
    cluster = make_cluster(1, ["--memory-limit", "150MiB"], uses_proxy=False)
    cluster.start_and_wait([0])
    fill_with_path_graph(cluster)

    result = cluster.run_command("apply", path, "--timeout", LONG_TIMEOUT_S)
    assert result.returncode == 1, result.stderr
    assert "--batch-rows" in result.stderr and "no row was stored" in result.stderr
    with spantree.Client(cluster.get_endpoints(), timeout_s=LONG_TIMEOUT_S) as client:
        start_time = time.monotonic()
        with pytest.raises(spantree.WriteError, match="memory_full.*smaller request"):
            client.apply_updates(map(spantree.Delete, range(100_000)))
        assert time.monotonic() - start_time < TIMEOUT_S
    result = cluster.run_command("apply", path, "--batch-rows", 10_000)
    assert result.returncode == 0, result.stderr


def test_clients_divide_a_default_batch_that_cannot_fit(make_cluster, tmp_path):
    """Each client deletes 120,000 absent links, and a version counts each stored update."""
    row_count = 120_000
    deletes = [spantree.Delete(2**40 + index) for index in range(row_count)]
    rows = (f"delete,{2**40 + index}\n" for index in range(row_count))
    (path := tmp_path / "deletes.csv").write_text("op,link_id\n" + "".join(rows))
    cluster = make_cluster(1, ["--memory-limit", "250MiB"], uses_proxy=False)
    cluster.start_and_wait([0])
    fill_with_path_graph(cluster)
    first_version = cluster.fetch_json(0)["version"]
    _, reply = cluster.send_request(0, "/v1/updates", "op,link_id\n" + "delete,0\n" * 100_000)
    assert reply["error"]["is_size_refusal"], reply

    def apply_file(client):
        result = cluster.run_command("apply", path)
        assert result.returncode == 0, result.stderr

    def apply_updates(client):
        assert sum(map(len, client.apply_updates(deletes).version_ranges)) == row_count

    def write_source(client):
        with client.open_source("feed") as source:
            source.apply_updates(deletes, offset="end")

    def submit_updates(client):
        with client.create_batch_writer() as writer:
            results = [writer.submit_update(update) for update in deletes]
        versions = [result.result() for result in results]
        assert versions == sorted(set(versions))

    def run_writer(write):
        with spantree.Client(cluster.get_endpoints(), timeout_s=TIMEOUT_S) as client:
            write(client)

    writers = [apply_file, apply_updates, write_source, submit_updates]
    with concurrent.futures.ThreadPoolExecutor(len(writers)) as executor:
        list(executor.map(run_writer, writers))
    assert cluster.fetch_json(0)["version"] == first_version + len(writers) * row_count
    assert read_peak_mib(cluster, 0) <= 250


def test_idle_node_says_that_it_is_too_small_for_a_what_if(make_cluster, tmp_path):
    """The node has the memory for the body or for the computation, but not for both."""
    cluster = make_cluster(1, ["--memory-limit", "1000MiB"], uses_proxy=False)
    cluster.start_and_wait([0])
    body = "op,link_id\n" + "".join(f"delete,{link_id}\n" for link_id in range(1_000_000))
    status, reply = cluster.send_request(0, "/v1/what-if", body, timeout_s=TIMEOUT_S)
    assert (status, reply["error"]["code"]) == (503, "memory_full"), reply

    (path := tmp_path / "deletes.csv").write_text(body)
    result = cluster.run_command("what-if", path, "--timeout", LONG_TIMEOUT_S)
    assert result.returncode == 1 and "smaller request" in result.stderr, result.stderr

"""SIGTERM and `nodes remove` must not cut off an export."""

import http.client
import signal
import socket
import subprocess
from contextlib import closing

import pytest
import spantree
from cluster_processes import TIMEOUT_S
from fault_cluster import wait_for_result

# Their CSV is several times as large as the socket buffers and the pages that are read ahead.
LINK_COUNT = 300_000
FIRST_ID = 10**18


def start_cluster_with_path(make_cluster, roles):
    cluster = make_cluster(len(roles), max_node_count=len(roles) + 3, uses_proxy=False)
    cluster.seeds = [0]
    cluster.node_flags = {node: ["--role", role] for node, role in enumerate(roles)}
    cluster.start_and_wait(cluster.members)
    ids = range(FIRST_ID, FIRST_ID + LINK_COUNT)
    path = cluster.directory / "path.csv"
    rows = "".join(f"{each},{each},{each + 1},{each % 1000}\n" for each in ids)
    path.write_text("link_id,site_a,site_b,cost\n" + rows)
    result = cluster.run_command("import", path, nodes=[0])
    assert result.returncode == 0, result.stderr
    return cluster


def open_export(cluster, node, target):
    """Returns a response whose body is unread."""
    connection = http.client.HTTPConnection("127.0.0.1", cluster.get_http_port(node), TIMEOUT_S)
    connection.connect()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    connection.request("GET", target, headers={"Connection": "close"})
    response = connection.getresponse()
    assert response.status == 200
    return closing(response)


def assert_all_links(link_ids):
    assert sorted(map(int, link_ids)) == list(range(FIRST_ID, FIRST_ID + LINK_COUNT))


def assert_complete_csv(content):
    assert_all_links(line.partition(b",")[0] for line in content.splitlines()[1:])


@pytest.mark.parametrize("operation", ["restart", "remove"])
def test_exports_outlast_the_node_that_holds_their_data(make_cluster, operation):
    cluster = start_cluster_with_path(make_cluster, ["log", "forest+shard"])
    command = cluster.make_command("export", nodes=[0])
    with (
        open_export(cluster, 0, "/v1/tree/links") as tree,
        open_export(cluster, 0, "/v1/links") as graph,
        subprocess.Popen(command, stdout=subprocess.PIPE) as process,
        spantree.Client(cluster.get_endpoints([0])) as client,
    ):
        command_output = process.stdout.read(1)
        python_links = iter(client.export_graph())
        first_link = next(python_links)
        if operation == "restart":
            cluster.kill_processes([1], signal.SIGTERM)
            cluster.start_and_wait([1])
        else:
            cluster.node_flags |= dict.fromkeys([2, 3, 4], cluster.node_flags[1])
            cluster.start_and_wait([2, 3, 4])
            result = cluster.run_command("nodes", "remove", cluster.get_address(1), nodes=[0])
            assert result.returncode == 0, result.stderr
            assert cluster.processes[1].wait(TIMEOUT_S) == 3

        assert_complete_csv(tree.read())
        assert_complete_csv(graph.read())
        assert_complete_csv(command_output + process.stdout.read())
        assert_all_links(link.link_id for link in (first_link, *python_links))
    assert process.returncode == 0


def test_removed_node_exits_after_the_exports_of_its_own_clients(make_cluster):
    cluster = start_cluster_with_path(make_cluster, ["log+forest+shard", "gateway"])
    with (
        open_export(cluster, 1, "/v1/tree/links") as tree,
        open_export(cluster, 1, "/v1/links") as graph,
    ):
        result = cluster.run_command("nodes", "remove", cluster.get_address(1), nodes=[0])
        assert result.returncode == 0, result.stderr
        wait_for_result(
            lambda: "for exports" in cluster.read_log(1) or cluster.list_exited_nodes(),
            "the node has stopped waiting for its other requests",
        )
        assert_complete_csv(tree.read())
        assert_complete_csv(graph.read())
    assert cluster.processes[1].wait(TIMEOUT_S) == 3


def test_stalled_watch_does_not_count_as_an_export_at_an_exit(make_cluster):
    cluster = start_cluster_with_path(make_cluster, ["log+forest+shard", "gateway"])
    with open_export(cluster, 1, f"/v1/watch?from_version={LINK_COUNT}"):
        rows = "".join(f"{FIRST_ID + index},delete\n" for index in range(LINK_COUNT))
        (cluster.directory / "deletes.csv").write_text("link_id,op\n" + rows)
        result = cluster.run_command("apply", cluster.directory / "deletes.csv", nodes=[0])
        assert result.returncode == 0, result.stderr
        cluster.kill_processes([1], signal.SIGTERM)
    assert "for exports" not in cluster.read_log(1)

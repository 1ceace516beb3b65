"""The buffers of clients keep a full node within --memory-limit."""

import http.client
import socket
import time
from contextlib import ExitStack, closing

import pytest
from cluster_processes import TIMEOUT_S
from fault_cluster import poll_until
from test_admission_limits import read_peak_mib

MEMORY_LIMIT_MIB = 150
BATCH_ROW_COUNT = 10_000


def fill_with_path_graph(cluster):
    """Puts links from site N to N + 1 until the node answers memory_full."""
    for first_id in range(0, 2_000_000, BATCH_ROW_COUNT):
        link_ids = range(first_id, first_id + BATCH_ROW_COUNT)
        body = "link_id,site_a,site_b,cost\n" + "".join(f"{i},{i},{i + 1},1\n" for i in link_ids)
        while (response := cluster.send_request(0, "/v1/updates", body))[0] == 429:
            time.sleep(0.1)
        if response[0] != 200:
            break
    assert "memory_full" in str(response), response


@pytest.mark.parametrize(
    "connection_count, target, body_bytes",
    [
        pytest.param(900, "/v1/updates", 127 << 10, id="small_bodies"),
        pytest.param(24, "/v1/tree/path?site_a=0&site_b=100000", 0, id="paths"),
    ],
)
def test_buffers_stay_within_the_memory_limit(make_cluster, connection_count, target, body_bytes):
    cluster = make_cluster(1, ["--memory-limit", f"{MEMORY_LIMIT_MIB}MiB"], uses_proxy=False)
    cluster.start_and_wait([0])
    fill_with_path_graph(cluster)
    assert read_peak_mib(cluster) <= MEMORY_LIMIT_MIB
    with ExitStack() as stack:
        for _ in range(connection_count):
            connection = http.client.HTTPConnection("127.0.0.1", cluster.get_http_port(0))
            stack.enter_context(closing(connection)).connect()
            if body_bytes:
                # The node buffers the body while it waits for the last byte.
                headers = {"Content-Length": body_bytes + 1}
                connection.request("POST", target, b" " * body_bytes, headers)
            else:
                # The node buffers the response body, which the client does not read.
                connection.request("GET", target)
                connection.sock.recv(1, socket.MSG_PEEK)
        poll_until(lambda: read_peak_mib(cluster) > MEMORY_LIMIT_MIB, timeout_s=3)
    assert read_peak_mib(cluster) <= MEMORY_LIMIT_MIB


def test_full_node_answers_a_connecting_subtree_by_the_size_of_its_result(make_cluster):
    limit_mib = 400
    cluster = make_cluster(1, ["--memory-limit", f"{limit_mib}MiB"], uses_proxy=False)
    cluster.start_and_wait([0])
    fill_with_path_graph(cluster)
    tree_link_count = cluster.fetch_json(0)["link_count"]
    assert tree_link_count > 500_000  # A full node grants the memory for about 420,000 links.

    def connect_sites(*sites):
        body = {"sites": [{"site": site} for site in sites]}
        return cluster.send_request(0, "/v1/tree/connecting-subtree", body, timeout_s=TIMEOUT_S)

    status, reply = connect_sites(0, 5000)
    assert (status, reply.get("total_cost")) == (200, "5000"), reply
    status, reply = connect_sites(0, tree_link_count)
    assert status == 503 or reply.get("total_cost") == str(tree_link_count), reply
    assert read_peak_mib(cluster) <= limit_mib

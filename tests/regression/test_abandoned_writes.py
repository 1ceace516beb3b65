"""A write that awaits a log leader does not apply after its disconnected client's next write."""

import itertools
import json
import socket
import time

from fault_cluster import make_put, wait_for_result


def start_half_closed_write(cluster, node, update):
    """The node sees a client that has disconnected, and the test still sees the response."""
    body = json.dumps({"updates": [update]})
    header = f"POST /v1/updates HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n"
    connection = socket.create_connection(("127.0.0.1", cluster.get_http_port(node)), timeout=30)
    connection.sendall((header + body).encode())
    connection.shutdown(socket.SHUT_WR)
    return connection


def test_abandoned_write_is_not_sent_to_the_next_leader(make_cluster):
    cluster = make_cluster(3, uses_proxy=False)
    cluster.start_and_wait(range(3))
    leader = cluster.find_leader(0)
    gateway, other_node = cluster.members - {leader}
    # No election can end before the gateway has the request.
    for node in leader, other_node:
        cluster.pause_node(node)
    with start_half_closed_write(cluster, gateway, make_put(1, 1, 2, 1)) as connection:
        time.sleep(0.5)
        cluster.resume_node(other_node)
        cluster.put_link(other_node, 1, cost=2)
        assert connection.recv(12) == b"HTTP/1.1 503"
    cluster.resume_node(leader)
    assert cluster.fetch_json(gateway, "/v1/links/1")["link"]["cost"] == "2"


def test_abandoned_write_is_refused_although_the_election_ends_in_time(make_cluster):
    """A majority answers throughout, so only the closed connection can refuse the write."""
    cluster = make_cluster(3, uses_proxy=False)
    cluster.start_and_wait(range(3))
    link_ids = itertools.count(1)

    # An attempt fails if the election ends before its request arrives.
    def try_abandoned_write():
        leader, link_id = cluster.find_leader(0), next(link_ids)
        gateway = min(cluster.members - {leader})
        cluster.pause_node(leader)
        with start_half_closed_write(cluster, gateway, make_put(link_id, 1, 2, 1)) as connection:
            response = connection.makefile("rb").read()
        cluster.resume_node(leader)
        return b"closed its connection" in response and link_id

    link_id = wait_for_result(try_abandoned_write, "a write is refused as abandoned")
    cluster.put_link(0, next(link_ids))
    assert not cluster.list_link_ids(0, [link_id])


def test_half_closed_write_is_applied_without_a_fault(make_cluster):
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])

    def try_write():
        with start_half_closed_write(cluster, 0, make_put(1, 1, 2, 1)) as connection:
            return connection.recv(12) == b"HTTP/1.1 200"

    wait_for_result(try_write, "the half-closed write is acknowledged")
    assert cluster.fetch_json(0, "/v1/links/1")["link"]["cost"] == "1"

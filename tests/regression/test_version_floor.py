"""A connection returns no version below one that it has returned, nor does a healthy node."""

import contextlib
import http.client
import json
import time

from cluster_processes import TIMEOUT_S
from fault_cluster import make_put, wait_for_result


def open_connection(cluster, node):
    port = cluster.get_http_port(node)
    return contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=TIMEOUT_S))


def fetch_version(connection, method, target, body=None):
    """Returns None for an error response."""
    connection.request(method, target, body)
    return json.load(connection.getresponse()).get("version")


def put_link(connection, cost):
    body = json.dumps({"updates": [make_put(1, 1, 2, cost)]})
    return fetch_version(connection, "POST", "/v1/updates", body)


def test_version_does_not_decrease_on_one_connection(make_cluster):
    cluster = make_cluster(3, uses_proxy=False)
    cluster.start_and_wait(cluster.members)
    for node in cluster.members:
        versions = []
        with open_connection(cluster, node) as connection:
            for cost in range(150):
                written_version = put_link(connection, cost)
                read_version = fetch_version(
                    connection, "GET", "/v1/tree?consistency=local&min_version=0"
                )
                if None not in (written_version, read_version):
                    versions += [written_version, read_version]
        assert versions and versions == sorted(versions)


def test_version_does_not_decrease_across_the_connections_of_a_node(make_cluster):
    cluster = make_cluster(3, uses_proxy=False)
    cluster.start_and_wait(cluster.members)
    for node in cluster.members:
        versions = []
        with open_connection(cluster, node) as writer, open_connection(cluster, node) as reader:
            for cost in range(150):
                written_version = put_link(writer, cost)
                read_version = fetch_version(
                    reader, "GET", "/v1/tree?consistency=local&min_version=0"
                )
                if None not in (written_version, read_version):
                    versions += [written_version, read_version]
        assert versions and versions == sorted(versions)


def test_version_does_not_decrease_for_a_client_that_passes_no_floor(make_cluster):
    cluster = make_cluster(3)
    cluster.start_and_wait(cluster.members)
    cluster.wait_until_settled()
    cluster.add_partition([2], [0, 1])
    seen_version = cluster.put_link(0, 1)
    assert cluster.fetch_json(2, "/v1/tree?consistency=local")["version"] == 0
    status, reply = cluster.send_request(2, "/v1/tree?min_version=0")
    assert status == 503 and "consistency=local" in reply["error"]["message"], reply
    target = f"/v1/tree?consistency=local&min_version={seen_version}"
    assert cluster.send_request(2, target)[0] == 503
    assert cluster.fetch_json(1, "/v1/tree?min_version=0")["version"] >= seen_version


def test_node_that_is_ahead_of_its_replica_reads_in_a_partition(make_cluster):
    cluster = make_cluster(5)
    cluster.node_flags = {n: ["--role", "forest+shard" if n else "log"] for n in range(4)}
    cluster.node_flags[4] = ["--role", "shard"]
    cluster.start_and_wait(cluster.members)
    cluster.wait_until_settled()
    old_version = cluster.put_link(3, 1)
    cluster.fetch_json(3, f"/v1/tree?consistency=local&min_version={old_version}")
    cluster.add_partition([3], [0, 1, 2])
    assert cluster.put_link(4, 2) > old_version
    cluster.add_partition([4], [0, 1, 2])
    assert (
        cluster.fetch_json(3, "/v1/tree?consistency=local&min_version=0")["version"] == old_version
    )
    for _ in range(3):
        status, reply = cluster.send_request(
            4, f"/v1/tree?consistency=local&min_version={old_version}"
        )
        assert (status, reply.get("version")) == (200, old_version), reply


def test_connection_reads_in_a_partition_after_its_write(make_cluster):
    cluster = make_cluster(3)
    cluster.start_and_wait(cluster.members)
    cluster.wait_until_settled()
    with open_connection(cluster, 2) as connection:
        wait_for_result(lambda: put_link(connection, 1), "a write is acknowledged")
        cluster.add_partition([2], [0, 1])
        cluster.put_link(0, 2)
        wait_for_result(
            lambda: fetch_version(connection, "GET", "/v1/tree?consistency=local&min_version=0")
            is not None,
            "the isolated node answers",
        )


def test_isolated_node_resolves_names_that_it_has_not_been_asked_for(make_cluster):
    cluster = make_cluster(3)
    cluster.start_and_wait(cluster.members)
    cluster.wait_until_settled()
    # They take more than one page of the leader's list.
    sites = [{"name": f"{index} {'x' * 200}"} for index in range(2000)]
    cluster.fetch_json(0, "/v1/sites/add", {"sites": sites})
    body = {"updates": [make_put(1, "Bonn", "Jena", 1)]}
    version = cluster.fetch_json(0, "/v1/updates?names=true", body)["version"]
    time.sleep(3)
    cluster.add_partition([2], [0, 1])
    target = "/v1/tree/path-max?site_a=Bonn&site_b=Jena&names=true&consistency=local"
    target += f"&min_version={version}"
    status, reply = cluster.send_request(2, target)
    assert status == 200 and reply["link"]["site_b"] == "Jena", reply

"""A reply must not reveal a write that a later linearizable read lacks."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from fault_cluster import make_put, wait_for_result

LEADER, SHARD_NODE = range(2)
NEW_LINK_ID = 10


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(2, uses_proxy=False)
    cluster.node_flags = {LEADER: ["--role", "log+forest"], SHARD_NODE: ["--role", "shard"]}
    cluster.start_and_wait(cluster.members)
    return cluster


def fetch_stored_version(cluster):
    return cluster.fetch_json(LEADER, "/v1/status?detail=node")["version"]


def is_name_listed(cluster):
    return "Aachen" in str(cluster.send_request(LEADER, "/v1/sites"))


def check_read_includes_revealed_write(cluster, is_write_revealed):
    """The write deletes a tree link, so its epoch waits for the paused shard node."""
    initial_version = int(cluster.put_link(LEADER, 1))
    updates = {"op": "delete", "link_id": 1}, make_put(NEW_LINK_ID, "Aachen", "Bonn", 1)
    with ThreadPoolExecutor() as executor:
        cluster.pause_node(SHARD_NODE)
        response = executor.submit(
            cluster.send_request, LEADER, "/v1/updates?names=true", {"updates": updates}
        )
        # The leader refuses the write if it has already detected the pause.
        wait_for_result(
            lambda: response.done() or fetch_stored_version(cluster) > initial_version,
            "the write is stored",
        )
        is_revealed = is_write_revealed()
        status, tree = cluster.send_request(LEADER, "/v1/tree")
        cluster.resume_node(SHARD_NODE)
    is_stale = status == 200 and int(tree["version"]) == initial_version
    assert not (is_revealed and is_stale), f"the read lacks the revealed write: {tree}"


def test_read_includes_the_write_of_a_listed_site_name(cluster):
    check_read_includes_revealed_write(cluster, lambda: is_name_listed(cluster))


def test_read_includes_the_write_of_a_site_name_that_a_query_accepts(cluster):
    target = "/v1/tree/path-max?site_a=Aachen&site_b=Bonn"
    check_read_includes_revealed_write(
        cluster, lambda: cluster.send_request(LEADER, target)[0] == 200
    )


def test_read_includes_the_write_that_caused_a_conflict(cluster):
    session = cluster.fetch_json(LEADER, "/v1/sessions", {})["session"]
    cluster.fetch_json(
        LEADER, f"/v1/link-ids/guard?session={session}&first_link_id={NEW_LINK_ID}", ""
    )
    target = f"/v1/updates?session={session}&sequence=1"
    body = {"updates": [make_put(NEW_LINK_ID, 5, 6, 1)]}
    check_read_includes_revealed_write(
        cluster, lambda: cluster.send_request(LEADER, target, body)[0] == 409
    )

"""Shard nodes that are added to a cluster whose memory is full."""

import time

from known_issues import check_promise, mark_known_issue
from test_full_clusters import put_links

SHARD_FLAGS = ["--role", "shard", "--memory-limit", "200MiB"]


def fill_cluster(cluster, first_link_id, max_link_count):
    """As put_links, but it retries a refusal, which may end with a compaction."""
    while True:
        link_count = put_links(cluster, max_link_count, first_link_id)
        if link_count in (first_link_id, max_link_count):
            return link_count
        first_link_id = link_count
        time.sleep(1)


@mark_known_issue("a split needs the memory for both slot counts", is_strict=False)
def test_one_added_node_ends_memory_full(make_cluster):
    cluster = make_cluster(4, [], 5, uses_proxy=False)
    cluster.node_flags[0] = ["--role", "log+forest"]
    for node in range(1, 5):
        cluster.node_flags[node] = SHARD_FLAGS
    cluster.start_and_wait(cluster.members)
    full_link_count = fill_cluster(cluster, 0, 3_000_000)
    assert full_link_count < 3_000_000
    cluster.start_and_wait([4])
    cluster.wait_until_settled(range(5))

    # Four nodes have a third more memory than three.
    expected_link_count = full_link_count * 6 // 5
    link_count = fill_cluster(cluster, full_link_count, expected_link_count)
    check_promise(link_count == expected_link_count, f"{full_link_count=} {link_count=}")

"""Full shard nodes, and added ones whose memory is near the minimum for a split."""

import time

from fault_cluster import poll_until
from known_issues import check_promise, mark_known_issue

MAX_NODE_COUNT = 26
ROW_COUNT = 10_000
SITE_COUNT = 5_000


def put_links_until_full(cluster, first_link_id):
    """Returns the first link id that was not stored."""
    refusal_count = 0
    while refusal_count < 10:
        link_ids = range(first_link_id, first_link_id + ROW_COUNT)
        rows = (f"{each},{each % SITE_COUNT},{each // SITE_COUNT},{each}\n" for each in link_ids)
        response = cluster.send_request(0, "/v1/updates", "id,from,to,cost\n" + "".join(rows))
        if response[0] == 200:
            first_link_id += ROW_COUNT
            refusal_count = 0
        else:
            refusal_count += "memory_full" in str(response)
            time.sleep(0.2)
    return first_link_id


@mark_known_issue("a split starts although a later wave does not fit", is_strict=False)
def test_a_split_of_an_unchanged_graph_is_not_cancelled_repeatedly(make_cluster):
    cluster = make_cluster(4, max_node_count=MAX_NODE_COUNT, uses_proxy=False)
    cluster.node_flags = {
        node: ["--role", "shard", "--memory-limit", "150MiB"] for node in range(1, MAX_NODE_COUNT)
    }
    cluster.node_flags[0] = ["--role", "log+forest", "--memory-limit", "1GiB"]
    cluster.start_and_wait(range(4))
    link_count = put_links_until_full(cluster, 0)
    for node_count in (7, 10):
        cluster.start_nodes(range(node_count))
        cluster.wait_until_settled(range(node_count))
        link_count = put_links_until_full(cluster, link_count)
    assert "count changes" not in cluster.read_log(0)

    def count_cancellations():
        return cluster.read_log(0).count("slots is cancelled")

    for node_count in range(18, MAX_NODE_COUNT + 1):
        cluster.start_nodes(range(node_count))
        if poll_until(lambda: "slots to replace" in cluster.read_log(0), 4):
            break
    assert "slots to replace" in cluster.read_log(0)
    poll_until(lambda: count_cancellations() >= 2 or "count changes" in cluster.read_log(0), 40)
    check_promise(count_cancellations() < 2, cluster.read_log(0))

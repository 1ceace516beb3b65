"""A recovery from checkpoints takes no source offset from an uncommitted log entry."""

from fault_cluster import make_put, wait_for_result

SHARD_NODE = 3
UNCOMMITTED_LINK_IDS = range(1000, 21_000)  # The proxy mode "drop_large" discards their entry.
COMMITTED_LINK_IDS = range(30_000, 60_000)  # They take the checkpoints beyond that entry.


def test_offset_of_a_deposed_leader_is_not_ahead_of_the_links(make_cluster):
    cluster = make_cluster(4, ["--checkpoint-interval", 0.5])
    for node in range(4):
        cluster.node_flags[node] = ["--role", "forest+shard" if node == SHARD_NODE else "log"]
    cluster.start_and_wait(range(4))
    cluster.wait_until_settled()
    session = cluster.fetch_json(SHARD_NODE, "/v1/sessions", {})["session"]
    cluster.fetch_json(SHARD_NODE, f"/v1/sources/feed?session={session}", {})

    def make_body(link_ids):
        return {"updates": [make_put(each, each, each + 1, 1) for each in link_ids]}

    target = f"/v1/updates?session={session}"
    cluster.fetch_json(SHARD_NODE, f"{target}&sequence=1&offset=stored", make_body([1]))
    leader = cluster.find_leader(SHARD_NODE)
    cluster.add_partition([leader], range(4), "drop_large")
    body = make_body(UNCOMMITTED_LINK_IDS)
    status, _ = cluster.send_request(leader, f"{target}&sequence=2&offset=uncommitted", body, 2)
    assert status != 200
    cluster.kill_nodes([leader])
    version = cluster.fetch_json(SHARD_NODE, "/v1/updates", make_body(COMMITTED_LINK_IDS))[
        "version"
    ]
    wait_for_result(
        lambda: cluster.fetch_json(SHARD_NODE, "/v1/status")["truncated_version"] == version,
        f"the log is truncated at version {version}",
    )
    cluster.kill_nodes(range(4))
    cluster.set_modes({})

    report = cluster.recover_nodes([leader, SHARD_NODE])
    assert cluster.list_link_ids(SHARD_NODE, [1, 1000, 30_000]) == [1, 30_000]
    assert cluster.fetch_json(SHARD_NODE, "/v1/sources/feed")["offset"] == "stored", report

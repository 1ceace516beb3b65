"""A recovery from checkpoints takes no link and no source offset from an uncommitted log entry."""

import pytest
from fault_cluster import make_put, wait_for_result

SHARD_NODE = 3
UNCOMMITTED_LINK_IDS = range(1000, 21_000)  # The proxy mode "drop_large" discards their entry.


# The checkpoints' version is above, at or below that of the uncommitted entry. Without an earlier
# write, the deposed leader's log is not truncated, and needs no checkpoint.
@pytest.mark.parametrize(
    ("committed_link_count", "has_earlier_write"),
    [(30_000, True), (20_000, False), (10_000, True), (10_000, False)],
)
def test_offset_of_a_deposed_leader_is_not_ahead_of_the_links(
    make_cluster, committed_link_count: int, has_earlier_write: bool
) -> None:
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
    if has_earlier_write:
        cluster.fetch_json(SHARD_NODE, f"{target}&sequence=1&offset=stored", make_body([1]))
    leader = cluster.find_leader(SHARD_NODE)
    cluster.add_partition([leader], range(4), "drop_large")
    body = make_body(UNCOMMITTED_LINK_IDS)
    target += f"&sequence={2 if has_earlier_write else 1}&offset=uncommitted"
    status, _ = cluster.send_request(leader, target, body, 2)
    assert status != 200
    cluster.kill_nodes([leader])
    body = make_body(range(30_000, 30_000 + committed_link_count))
    version = cluster.fetch_json(SHARD_NODE, "/v1/updates", body)["version"]
    wait_for_result(
        lambda: cluster.fetch_json(SHARD_NODE, "/v1/status")["truncated_version"] == version,
        f"the log is truncated at version {version}",
    )
    cluster.kill_nodes(range(4))
    cluster.set_modes({})

    report = cluster.recover_nodes([leader, SHARD_NODE])
    link_ids = cluster.list_link_ids(SHARD_NODE, [1, 1000, 30_000])
    assert link_ids == ([1, 30_000] if has_earlier_write else [30_000]), report
    if has_earlier_write:
        assert cluster.fetch_json(SHARD_NODE, "/v1/sources/feed")["offset"] == "stored", report

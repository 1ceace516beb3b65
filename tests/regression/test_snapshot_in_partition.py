"""A node that cannot reach the replicas of a snapshot must not report it as expired."""

from fault_cluster import make_put, poll_until, wait_for_result


def test_live_snapshot_is_not_expired_at_restarted_replicas_in_a_minority(make_cluster):
    cluster = make_cluster(7, ["--cells", "4"])
    cluster.start_and_wait(cluster.members)
    minority = [node for node, entry in cluster.list_nodes().items() if entry["forest_replica"]][:2]
    majority = sorted(set(cluster.members) - set(minority))
    cluster.add_partition(minority, majority)
    wait_for_result(
        lambda: cluster.send_updates(majority[0], make_put(1, 1, 2, 1))[0] == 200,
        "the majority accepts a write",
    )
    version = cluster.fetch_json(majority[0], "/v1/snapshots", "")["version"]
    target = f"/v1/tree?at_version={version}"
    cluster.kill_nodes(minority)
    cluster.start_nodes(minority)
    wait_for_result(lambda: cluster.send_request(minority[0], "/livez")[0] == 200, "it has started")

    assert cluster.fetch_json(majority[0], target)["version"] == version
    is_expired = poll_until(lambda: cluster.send_request(minority[0], target)[0] == 410, 3)
    assert not is_expired, f"the snapshot of version={version} got 410"

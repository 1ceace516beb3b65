"""Messages whose transfer between two nodes takes longer than the protocol's timeouts."""

import http.client
import json
import random
import re
import struct
import time

from fault_cluster import poll_until, wait_for_result

BINARY_UPDATES = {"Content-Type": "application/vnd.spantree.updates"}
COST_KEY_OF_ONE = 1 + 20 * 9 * 10**16
SHARD_BYTES_PER_PUT = 41  # The update and two labels.


def encode_path(link_count, cost_seed):
    """Returns incompressible puts of a path. Only the costs depend on `cost_seed`."""
    ids, costs = random.Random(1), random.Random(cost_seed)
    sites = [ids.getrandbits(63) for _ in range(link_count + 1)]
    return b"".join(
        struct.pack("<BQqQQ", 0, ids.getrandbits(63), COST_KEY_OF_ONE + costs.getrandbits(50), a, b)
        for a, b in zip(sites, sites[1:])
    )


def put_path(cluster, node, link_count, cost_seed):
    """Returns the last version of the path's puts. A repetition takes other versions."""
    body = encode_path(link_count, cost_seed)

    def try_write():
        status, reply = cluster.send_request(node, "/v1/updates", body, headers=BINARY_UPDATES)
        return status == 200 and reply["version"]

    return wait_for_result(try_write, f"node {node} acknowledges {link_count} puts")


def start_cluster_with_remote_forest(make_cluster):
    """Node 0 has the log and the slots, and node 1 the only forest replica."""
    cluster = make_cluster(2)
    cluster.node_flags = {0: ["--role", "log+shard"], 1: ["--role", "forest"]}
    cluster.start_and_wait([0, 1])
    return cluster


def test_entry_commits_although_its_transfer_exceeds_the_election_timeout(make_cluster):
    nodes = range(3)
    cluster = make_cluster(len(nodes))
    cluster.start_and_wait(nodes)
    cluster.wait_until_settled()
    leader = cluster.find_leader(0)
    cluster.set_modes({(a, b): [1e6, f"{a},{b}"] for a in nodes for b in nodes})

    version = put_path(cluster, leader, 30_000, cost_seed=2)

    for node in nodes:
        assert (
            cluster.fetch_json(node, f"/v1/tree?consistency=local&min_version={version}")[
                "link_count"
            ]
            == 30_000
        )


def test_watch_passes_an_epoch_whose_transfer_exceeds_the_read_timeout(make_cluster):
    cluster = start_cluster_with_remote_forest(make_cluster)
    version = put_path(cluster, 0, 100_000, cost_seed=2)
    cluster.fetch_json(0, f"/v1/tree?consistency=local&min_version={version}")
    cluster.set_modes({(1, 0): [1e6, "downlink"]})

    def read_first_change():
        connection = http.client.HTTPConnection("127.0.0.1", cluster.get_http_port(0), timeout=30)
        try:
            connection.request("GET", "/v1/watch?from_version=0")
            line = json.loads(connection.getresponse().readline())
            return "error" not in line and line
        finally:
            connection.close()

    change = wait_for_result(read_first_change, "the watch returns a change")
    assert 100_000 <= change["version"] <= version
    assert len(change["added"]) == 100_000


def test_export_starts_although_its_first_page_exceeds_the_read_timeout(make_cluster):
    cluster = start_cluster_with_remote_forest(make_cluster)
    version = put_path(cluster, 0, 20_000, cost_seed=2)
    cluster.fetch_json(0, f"/v1/tree?consistency=local&min_version={version}")
    cluster.set_modes({(1, 0): [4e5, "downlink"]})

    export = cluster.fetch_json(0, "/v1/tree/links")

    assert len(export["csv"].splitlines()) == 1 + 20_000


def test_shard_does_not_request_copies_of_an_epoch_in_transfer(make_cluster):
    cluster = make_cluster(3)
    cluster.node_flags = {0: ["--role", "log"], 1: ["--role", "forest"], 2: ["--role", "shard"]}
    cluster.start_and_wait([0, 1, 2])
    cluster.wait_until_settled()
    cluster.set_modes({(1, 2): [5e5, "downlink"]})
    link_count = 60_000

    version = put_path(cluster, 0, link_count, cost_seed=2)
    cluster.fetch_json(0, f"/v1/tree?consistency=local&min_version={version}")
    cluster.set_modes({})
    cluster.put_link(0, 1)  # Its epoch is queued behind all copies.

    def get_received_bytes():
        metrics = cluster.fetch_json(2, "/metrics")["csv"]
        if re.search(rf"^spantree_shard_links {link_count + 1}$", metrics, re.MULTILINE):
            return int(re.findall(r'received_bytes_total{role="shard"} (\d+)', metrics)[0])
        return None

    byte_count = wait_for_result(get_received_bytes, "the shard reports the last link")
    assert byte_count < 3 * version * SHARD_BYTES_PER_PUT


def test_checkpoint_download_completes_although_a_chunk_exceeds_the_silence_timeout(make_cluster):
    cluster = make_cluster(3, ["--checkpoint-interval", 0.5, "--slots", 1])
    cluster.node_flags = {node: ["--role", "shard" if node else "log+forest"] for node in range(3)}
    cluster.start_and_wait(range(3))
    cluster.wait_until_settled()
    version = put_path(cluster, 0, 17_000, cost_seed=2)  # One chunk of 512 KiB, and a short one.
    wait_for_result(
        lambda: cluster.fetch_json(0, "/v1/status")["truncated_version"] >= version,
        f"the log is truncated at version {version}",
    )
    cluster.replace_disk(2)
    cluster.set_modes({(node, 2): [1e5, "downlink"] for node in (0, 1)})

    cluster.start_and_wait([2])

    cluster.kill_nodes([1])
    assert cluster.put_link(0, 1) > version
    assert cluster.fetch_json(0)["link_count"] == 17_001


def test_concurrent_downloads_leave_a_slow_source(make_cluster):
    slot_count = 16
    cluster = make_cluster(4, ["--slots", slot_count])
    for node in range(4):
        role = "shard" if node else "log+forest"
        cluster.node_flags[node] = ["--role", role, "--checkpoint-interval", 1]
    cluster.start_and_wait(range(4))
    version = put_path(cluster, 0, 100_000, cost_seed=2)
    wait_for_result(
        lambda: cluster.fetch_json(0, "/v1/status")["truncated_version"] >= version,
        "the log is truncated",
    )
    cluster.kill_nodes([2, 3])
    cluster.replace_disk(3)
    # Node 1 gets the newer checkpoints. Each has 200 KB, and takes 20 s on its link.
    cluster.node_flags[2][-1] = 3600
    cluster.start_nodes([2])
    write_time = time.time()
    put_path(cluster, 0, 1000, cost_seed=3)
    paths = list(cluster.get_data_directory(1).glob("shard/*.checkpoint"))
    wait_for_result(
        lambda: all(path.stat().st_mtime > write_time for path in paths), "node 1 has checkpointed"
    )
    cluster.set_modes({(1, 3): [1e4, "uplink"]})
    cluster.start_nodes([3])

    def count_checkpoints():
        return len(list(cluster.get_data_directory(3).glob("shard/*.checkpoint")))

    assert poll_until(lambda: count_checkpoints() == slot_count, 60)

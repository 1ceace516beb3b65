"""A full node stays within its memory limit while reprices outrun its compaction."""

import json
import os
from concurrent.futures import ThreadPoolExecutor

import numpy
import pytest
from fault_cluster import poll_until, wait_for_result
from known_issues import check_promise, mark_known_issue
from test_admission_limits import read_peak_mib
from test_epoch_memory import (
    BINARY_HEADERS,
    DELETE,
    LARGE_MIB,
    PUT,
    REPRICE,
    Workload,
    encode_updates,
    start_cluster,
)

LIMIT_MIB = 288
WRITER_COUNT = 3
BATCH_COUNT = 40
FOREST_NODES = [("log+shard", LARGE_MIB), ("forest", LIMIT_MIB)]


def fill_cluster(cluster, links_per_site, is_path=False, target="/v1/updates"):
    """Stores the links 0, 1, ... until a node is full, and returns their count."""
    workload = Workload(cluster, seed=1)
    link_count = 0

    def is_full():
        nonlocal link_count
        while True:
            link_ids = numpy.arange(link_count, link_count + 25_000)
            sites = link_ids // links_per_site + 1
            costs = workload.draw_costs(len(sites), rank=1)
            parents = sites - 1 if is_path else workload.generator.integers(sites)
            body = encode_updates(PUT, link_ids, costs, sites, parents)
            status, reply = cluster.send_request(0, target, body, 60, headers=BINARY_HEADERS)
            if status not in (200, 202):
                return status == 503 and reply["error"]["code"] == "memory_full"
            link_count += len(link_ids)

    wait_for_result(is_full, "a node is full")
    return link_count


def reprice_links(cluster, link_count, batch_size):
    def send_batch(seed):
        workload = Workload(cluster, seed)
        link_ids = workload.generator.integers(link_count, size=batch_size)
        body = encode_updates(REPRICE, link_ids, workload.draw_costs(batch_size, rank=1))
        assert "error" not in workload.send_request("/v1/updates", body)

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        list(executor.map(send_batch, range(2, 2 + BATCH_COUNT)))


def reprice_links_beside_large_reads(cluster, link_count):
    query = {"type": "path_max", "site_a": 1, "site_b": link_count}
    reads = [
        ("/v1/what-if", encode_updates(DELETE, numpy.arange(100_000))),
        ("/v1/queries", json.dumps({"queries": [query] * 100_000})),
        ("/v1/tree/links?order=cost_desc&limit=250000", None),
        ("/v1/links", None),
    ]
    with ThreadPoolExecutor() as executor:
        writes = executor.submit(reprice_links, cluster, link_count, batch_size=48_000)

        def repeat_read(read):
            while not writes.done():
                cluster.send_request(
                    0, *read, headers=BINARY_HEADERS if "what-if" in read[0] else {}
                )

        list(executor.map(repeat_read, 2 * reads))
        writes.result()


def measure_last_node(cluster):
    """Waits until all replicas have applied all updates, and returns the peak of the last node."""
    version = cluster.fetch_json(0)["version"]

    def has_caught_up():
        services = cluster.fetch_json(0, "/v1/status")["services"]
        versions = [each["metrics"]["version"] for each in services if "version" in each["metrics"]]
        return len(versions) >= len(cluster.members) and min(versions) >= version

    wait_for_result(has_caught_up, f"all replicas have version={version}")
    peak_mib = read_peak_mib(cluster, max(cluster.members))
    print(f"peak_mib={peak_mib} version={version}")
    return peak_mib


def test_forest_node_catches_up_within_its_limit(make_cluster):
    cluster = start_cluster(make_cluster, [*FOREST_NODES, ("forest", LIMIT_MIB)])
    link_count = fill_cluster(cluster, links_per_site=1)
    cluster.pause_node(2)
    reprice_links(cluster, link_count, batch_size=50_000)
    cluster.resume_node(2)
    assert measure_last_node(cluster) <= LIMIT_MIB


@pytest.mark.skipif("SPANTREE_LARGE_TESTS" not in os.environ, reason="needs 6 GB and minutes")
@mark_known_issue("the index of a path fills the reserve for the layers", is_strict=False)
def test_forest_node_with_a_path_catches_up_within_its_limit(make_cluster):
    limit_mib = 2048
    cluster = start_cluster(make_cluster, [FOREST_NODES[0], *[("forest", limit_mib)] * 2])
    link_count = fill_cluster(cluster, links_per_site=1, is_path=True)
    cluster.pause_node(2)
    reprice_links(cluster, link_count, batch_size=100_000)
    cluster.resume_node(2)
    peak_mib = measure_last_node(cluster)
    check_promise(peak_mib <= limit_mib, f"peak_mib={peak_mib}")


@mark_known_issue("small arrays and warm caches count beside the reserves", is_strict=False)
def test_full_cluster_accepts_puts_after_deletes(make_cluster):
    cluster = start_cluster(make_cluster, [("log+forest+shard", 256)] * 3)
    link_count = fill_cluster(cluster, links_per_site=4, target="/v1/updates?bulk=stage")
    reprice_links_beside_large_reads(cluster, link_count)
    workload = Workload(cluster, seed=1)
    for link_ids in numpy.array_split(numpy.arange(int(0.6 * link_count), link_count), 20):
        assert "error" not in workload.send_request("/v1/updates", encode_updates(DELETE, link_ids))
    link_ids = numpy.arange(link_count, link_count + 10_000)
    body = encode_updates(PUT, link_ids, link_ids, link_ids % 100, link_ids % 100 + 1)

    def is_accepted():
        return cluster.send_request(0, "/v1/updates", body, headers=BINARY_HEADERS)[0] == 200

    check_promise(poll_until(is_accepted, 8), "10,000 puts are refused after 40% of deletes")


@mark_known_issue("a large read may overdraw the memory that an epoch needs", is_strict=False)
def test_large_reads_during_an_overload_stay_within_a_small_limit(make_cluster):
    limit_mib = 256
    cluster = start_cluster(make_cluster, [("log+forest+shard", limit_mib)] * 3)
    link_count = fill_cluster(cluster, links_per_site=1)
    # A read that waits for this node retains its view of the forest.
    cluster.pause_node(min({1, 2} - {cluster.find_leader(0)}))
    reprice_links_beside_large_reads(cluster, link_count)
    peak_mib = max(read_peak_mib(cluster, node) for node in cluster.members)
    print(f"peak_mib={peak_mib}")
    check_promise(peak_mib <= limit_mib, f"peak_mib={peak_mib}")

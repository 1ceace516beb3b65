"""A full node stays within its memory limit while reprices outrun its compaction."""

from concurrent.futures import ThreadPoolExecutor

import numpy
from fault_cluster import wait_for_result
from test_admission_limits import read_peak_mib
from test_epoch_memory import (
    BINARY_HEADERS,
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


def fill_cluster(cluster, links_per_site):
    """Stores the links 0, 1, ... until a node is full, and returns their count."""
    workload = Workload(cluster, seed=1)
    link_count = 0

    def is_full():
        nonlocal link_count
        while True:
            link_ids = numpy.arange(link_count, link_count + 25_000)
            sites = link_ids // links_per_site + 1
            costs = workload.draw_costs(len(sites), rank=1)
            body = encode_updates(PUT, link_ids, costs, sites, workload.generator.integers(sites))
            status, _ = cluster.send_request(0, "/v1/updates", body, 60, headers=BINARY_HEADERS)
            if status != 200:
                return status == 503 and link_count > 0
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


def check_last_node(cluster):
    """Waits until all replicas have applied all updates, and checks the peak of the last node."""
    version = cluster.fetch_json(0)["version"]

    def has_caught_up():
        services = cluster.fetch_json(0, "/v1/status")["services"]
        versions = [each["metrics"]["version"] for each in services if "version" in each["metrics"]]
        return len(versions) >= len(cluster.members) and min(versions) >= version

    wait_for_result(has_caught_up, f"all replicas have version={version}")
    peak_mib = read_peak_mib(cluster, max(cluster.members))
    print(f"peak_mib={peak_mib} version={version}")
    assert peak_mib <= LIMIT_MIB


def test_forest_node_catches_up_within_its_limit(make_cluster):
    cluster = start_cluster(make_cluster, [*FOREST_NODES, ("forest", LIMIT_MIB)])
    link_count = fill_cluster(cluster, links_per_site=1)
    cluster.pause_node(2)
    reprice_links(cluster, link_count, batch_size=50_000)
    cluster.resume_node(2)
    check_last_node(cluster)

"""Default batches that are pending at the same time keep a slot's nodes within their limit."""

import concurrent.futures

import pytest
from test_admission_limits import read_peak_mib
from test_epoch_memory import (
    BINARY_HEADERS,
    DELETE,
    LARGE_MIB,
    Workload,
    draw_ids_of_first_slot,
    encode_updates,
    start_cluster,
)

SLOT_COUNT = 10
BATCH_COUNT = 11
BATCH_UPDATE_COUNT = 100_000
LIMIT_MIB = 104


@pytest.mark.parametrize("is_single_slot", [False, True])
def test_concurrent_batches_fit(make_cluster, is_single_slot):
    nodes = [("log+forest", LARGE_MIB), *[("shard", LIMIT_MIB)] * SLOT_COUNT]
    cluster = start_cluster(make_cluster, nodes, ["--slots", SLOT_COUNT])
    workload = Workload(cluster, seed=1, site_count=5_000)
    workload.store_graph("random", 50_000)

    def draw_link_ids():
        if is_single_slot:
            return draw_ids_of_first_slot(workload, BATCH_UPDATE_COUNT, SLOT_COUNT)
        return workload.draw_ids(BATCH_UPDATE_COUNT)

    def send_batch(body):
        return cluster.send_request(0, "/v1/updates", body, 30, headers=BINARY_HEADERS)[0]

    bodies = [workload.encode_request("move", draw_link_ids()) for _ in range(BATCH_COUNT)]
    with concurrent.futures.ThreadPoolExecutor(BATCH_COUNT) as executor:
        statuses = list(executor.map(send_batch, bodies))
    # The reply to this write follows the epochs of all batches.
    workload.send_request("/v1/updates", encode_updates(DELETE, [2**62]))
    peak_mib = max(read_peak_mib(cluster, node) for node in range(1, len(nodes)))
    print(f"peak_mib={peak_mib} statuses={statuses}")
    assert peak_mib <= LIMIT_MIB and 200 in statuses

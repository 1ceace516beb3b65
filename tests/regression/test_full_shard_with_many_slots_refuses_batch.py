"""A full shard node of 150 MiB takes a default batch of deletes, also with several primaries."""

import pytest
from test_epoch_memory import (
    DELETE,
    LARGE_MIB,
    Workload,
    check_peaks,
    encode_updates,
    import_links,
    start_cluster,
)


@pytest.mark.parametrize("slot_count", [3, 12])
def test_full_shard_nodes_take_a_default_batch(make_cluster, tmp_path, slot_count):
    nodes = [("log+forest", LARGE_MIB), *[("shard", 150)] * 3]
    cluster = start_cluster(make_cluster, nodes, ["--slots", slot_count], core_count=16)
    workload = Workload(cluster, seed=1, site_count=300_000)
    import_links(workload, tmp_path, range(1_500_000))
    body = encode_updates(DELETE, workload.list_tree_ids()[:100_000])
    reply = workload.send_request("/v1/updates", body)
    assert "error" not in reply
    check_peaks(cluster, nodes, "a batch of deletes")

"""A full shard node of 150 MiB takes a default batch of deletes, also with several primaries."""

import pytest
from known_issues import check_promise, mark_known_issue
from test_epoch_memory import (
    DELETE,
    LARGE_MIB,
    Workload,
    encode_updates,
    import_links,
    start_cluster,
)

# The batch is accepted if the nodes' last reports happen to show enough free memory.
KNOWN_ISSUE = mark_known_issue(
    "the floor for a batch omits the queued certificates", is_strict=False
)


@pytest.mark.parametrize("slot_count", [3, pytest.param(12, marks=KNOWN_ISSUE)])
def test_full_shard_nodes_take_a_default_batch(make_cluster, tmp_path, slot_count):
    nodes = [("log+forest", LARGE_MIB), *[("shard", 150)] * 3]
    cluster = start_cluster(make_cluster, nodes, ["--slots", slot_count], core_count=16)
    workload = Workload(cluster, seed=1, site_count=300_000)
    import_links(workload, tmp_path, range(1_500_000))
    body = encode_updates(DELETE, workload.list_tree_ids()[:100_000])
    reply = workload.send_request("/v1/updates", body)
    check_promise("error" not in reply, f"reply={reply}")

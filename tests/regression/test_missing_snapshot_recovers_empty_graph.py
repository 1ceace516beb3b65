"""A truncated log without its snapshot file is not mistaken for a log that was never truncated."""

import signal

import pytest
from fault_cluster import make_put, wait_for_result

LINK_COUNT = 40_000  # More than one segment.


@pytest.mark.parametrize("damage", ["overwrite", "delete"])
def test_plan_without_log_entries_and_checkpoints_is_refused(make_cluster, damage):
    flags = ["--checkpoint-interval", 0.5, "--segment-size", "1MiB", "--slots", 1]
    cluster = make_cluster(2, flags, uses_proxy=False)
    cluster.node_flags = {0: ["--role", "log+forest"], 1: ["--role", "shard"]}
    cluster.start_and_wait([0, 1])
    log_directory = cluster.get_data_directory(0) / "log"
    first_segment = min(log_directory.glob("segment-*"))
    updates = [make_put(index, index, index + 1, 2) for index in range(LINK_COUNT)]

    def is_first_segment_removed():
        cluster.fetch_json(0, "/v1/updates", {"updates": updates})
        return not first_segment.exists()

    wait_for_result(is_first_segment_removed, f"{first_segment.name} is removed")
    cluster.kill_nodes([0, 1], signal.SIGTERM)
    if damage == "delete":
        (log_directory / "snapshot").unlink()
    else:
        (log_directory / "snapshot").write_bytes(b"damaged")

    # Node 1, which has the only slot checkpoint, is omitted.
    plan = cluster.plan_recovery([0])
    assert plan.returncode != 0, plan.stdout
    assert "has no readable entry" in plan.stderr

"""A log member restarts on its directory after a failed sync, as it does under systemd.

The pages of a failed sync stay readable until the kernel evicts them, but never reach the disk.
"""

import shutil

import pytest
from fault_cluster import make_put, wait_for_result


def restart_until_ready(cluster):
    def is_ready():
        cluster.kill_nodes(cluster.list_exited_nodes())
        cluster.start_nodes([0])
        assert "is corrupt" not in cluster.read_log(0)
        return cluster.are_nodes_ready([0])

    cluster.kill_nodes([0])
    wait_for_result(is_ready, "node 0 is ready")


@pytest.mark.parametrize("is_evicted_during_recovery", [False, True])
@pytest.mark.parametrize(
    "target, body",
    [("/v1/sessions", {}), ("/v1/updates", {"updates": [make_put(9, 9, 10, 0)]})],
    ids=["command", "update"],
)
def test_write_after_a_failed_sync_survives_a_power_loss(
    make_cluster, tmp_path, target, body, is_evicted_during_recovery
):
    cluster = make_cluster(1, ["--checkpoint-interval", 600], uses_proxy=False)
    flag_file, durable_copy = tmp_path / "fail-sync", tmp_path / "durable-segment"
    cluster.set_library_faults(0, FAIL_SYNC_FLAG_FILE=flag_file, DURABLE_SEGMENT_PATH=durable_copy)
    cluster.start_and_wait([0])
    cluster.put_link(0, 1, cost=1)
    flag_file.touch()
    assert cluster.send_request(0, target, body)[0] != 200
    assert wait_for_result(cluster.list_exited_nodes, "node 0 exits") == {0: 1}
    flag_file.unlink()
    [segment] = cluster.get_data_directory(0).glob("log/segment-*")
    assert segment.read_bytes() != durable_copy.read_bytes()

    if is_evicted_during_recovery:
        cluster.environments[0]["EVICT_SEGMENT"] = "1"
    restart_until_ready(cluster)
    assert ("injected eviction" in cluster.read_log(0)) == is_evicted_during_recovery
    cluster.put_link(0, 2, cost=10)

    cluster.kill_nodes([0])
    shutil.copyfile(durable_copy, segment)
    del cluster.environments[0]
    restart_until_ready(cluster)
    assert cluster.fetch_json(0)["total_cost"] == "11"

"""A restore is refused by a cluster that has links, also after a recovery from checkpoints."""

import signal

import pytest
from cluster_processes import PREVIOUS_RELEASE_BINARY
from fault_cluster import make_put, wait_for_result
from previous_release import needs_previous_release
from test_recovery_checkpoints import FLAGS, LINK_COUNT, write_links_and_wait_for_truncation


@pytest.mark.parametrize("is_damaged", [False, True])
def test_restore_into_a_recovered_cluster_is_refused(make_cluster, tmp_path, is_damaged):
    cluster = make_cluster(1, FLAGS, uses_proxy=False)
    cluster.start_and_wait([0])
    cluster.put_link(0, 0)
    assert cluster.run_command("backup", tmp_path / "backup").returncode == 0
    write_links_and_wait_for_truncation(cluster)
    snapshot_path = cluster.get_data_directory(0) / "log/snapshot"
    wait_for_result(snapshot_path.exists, "the log has a snapshot")
    cluster.kill_nodes([0], signal.SIGTERM)
    if is_damaged:
        snapshot_path.write_bytes(b"damaged")
    cluster.recover_nodes([0])
    assert cluster.fetch_json(0)["link_count"] == LINK_COUNT

    result = cluster.run_command("restore", tmp_path / "backup")
    tree = cluster.fetch_json(0)
    assert "needs a new cluster" in result.stderr, result
    assert tree["link_count"] == LINK_COUNT


@pytest.mark.parametrize("link_count", [2, 3])
@needs_previous_release
def test_previous_release_refuses_the_restore_too(make_cluster, tmp_path, link_count):
    """With one write of `link_count` links, that is also the version of the checkpoints."""
    cluster = make_cluster(1, FLAGS, uses_proxy=False)
    cluster.binary = str(PREVIOUS_RELEASE_BINARY)
    cluster.start_and_wait([0])
    assert cluster.run_command("backup", tmp_path / "backup").returncode == 0
    updates = [make_put(index, index, index + 1, 2) for index in range(link_count)]
    cluster.fetch_json(0, "/v1/updates", {"updates": updates})
    wait_for_result(
        lambda: cluster.fetch_json(0, "/v1/status")["truncated_version"] == link_count,
        f"the log is truncated at version {link_count}",
    )
    snapshot_path = cluster.get_data_directory(0) / "log/snapshot"
    wait_for_result(snapshot_path.exists, "the log has a snapshot")
    cluster.kill_nodes([0], signal.SIGTERM)
    snapshot_path.write_bytes(b"damaged")
    cluster.recover_nodes([0], "--accept-checkpoints")

    result = cluster.run_command("restore", tmp_path / "backup")
    assert "needs a new cluster" in result.stderr, result
    assert cluster.fetch_json(0)["link_count"] == link_count

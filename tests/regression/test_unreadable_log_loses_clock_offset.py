"""A recovery from checkpoints keeps the clock offset of a restore, so no version is reused."""

import shutil
import signal
import time

import pytest
from fault_cluster import build_fault_library, wait_for_result
from known_issues import check_promise, mark_known_issue

FUTURE_BASE_VERSION = 10**15
# src/log/version_gap.h has these.
ORIGIN_UNIX_TIME_S = 1_767_225_600
VERSIONS_PER_SECOND = 4_000_000


def restore_and_stop_cluster(make_cluster, tmp_path, base_version):
    """Returns the cluster and the path of its log's snapshot, which has the clock offset."""
    source = make_cluster(1, uses_proxy=False)
    cluster = make_cluster(1, ["--checkpoint-interval", 0.5], uses_proxy=False)
    for each in (source, cluster):
        each.start_and_wait([0])
    source.put_link(0, 1)
    for each, *arguments in (
        (source, "backup", tmp_path / "backup"),
        (cluster, "restore", tmp_path / "backup", "--base-version", base_version),
    ):
        result = each.run_command(*arguments)
        assert result.returncode == 0, result.stderr
    version = cluster.put_link(0, 2)
    snapshot_path = cluster.get_data_directory(0) / "log/snapshot"
    wait_for_result(
        lambda: cluster.fetch_json(0, "/v1/status")["truncated_version"] == version
        and snapshot_path.exists(),
        f"the log is truncated at version {version}",
    )
    cluster.kill_nodes([0], signal.SIGTERM)
    return cluster, snapshot_path


@pytest.mark.parametrize("is_damaged", [False, True])
def test_recovery_from_checkpoints_reuses_no_version(make_cluster, tmp_path, is_damaged):
    cluster, snapshot_path = restore_and_stop_cluster(make_cluster, tmp_path, FUTURE_BASE_VERSION)
    if is_damaged:
        snapshot_path.write_bytes(b"damaged")
    shutil.copytree(cluster.get_data_directory(0), tmp_path / "copy")

    versions = []
    for link_id in (3, 4):
        cluster.replace_disk(0, tmp_path / "copy")
        cluster.recover_nodes([0])
        versions.append(cluster.put_link(0, link_id))
    status, body = cluster.send_request(0, f"/v1/links/3?min_version={versions[0]}")
    assert versions[0] < versions[1] and status == 410, f"{versions=} {status=} {body=}"

    # The recovered log stores the offset, so recoveries from it do not reuse versions either.
    cluster.kill_nodes([0], signal.SIGTERM)
    shutil.copytree(cluster.get_data_directory(0), tmp_path / "recovered")
    for link_id in (5, 6):
        cluster.replace_disk(0, tmp_path / "recovered")
        cluster.recover_nodes([0])
        versions.append(cluster.put_link(0, link_id))
    assert cluster.send_request(0, f"/v1/tree?min_version={versions[2]}")[0] == 410, versions


@mark_known_issue("only the log stores the clock offset")
def test_offset_is_kept_after_the_clock_has_passed_the_checkpoints(
    make_cluster, tmp_path, monkeypatch
):
    offset_s = 3600
    base_version = (int(time.time()) + offset_s - ORIGIN_UNIX_TIME_S) * VERSIONS_PER_SECOND
    cluster, snapshot_path = restore_and_stop_cluster(make_cluster, tmp_path, base_version)
    shutil.copytree(cluster.get_data_directory(0), tmp_path / "copy")
    monkeypatch.setenv("LD_PRELOAD", str(build_fault_library(tmp_path)))
    monkeypatch.setenv("CLOCK_OFFSET_S", str(2 * offset_s))
    cluster.recover_nodes([0])
    lost_version = cluster.put_link(0, 3)

    cluster.replace_disk(0, tmp_path / "copy")
    snapshot_path.write_bytes(b"damaged")
    cluster.recover_nodes([0])
    version = cluster.put_link(0, 4)
    check_promise(version > lost_version, f"{version=} {lost_version=}")

"""A recovery from checkpoints keeps the clock offset of a restore, so no version is reused."""

import shutil
import signal

import pytest
from fault_cluster import wait_for_result

FUTURE_BASE_VERSION = 10**15


@pytest.mark.parametrize("is_damaged", [False, True])
def test_recovery_from_checkpoints_reuses_no_version(make_cluster, tmp_path, is_damaged):
    source = make_cluster(1, uses_proxy=False)
    cluster = make_cluster(1, ["--checkpoint-interval", 0.5], uses_proxy=False)
    for each in (source, cluster):
        each.start_and_wait([0])
    source.put_link(0, 1)
    for each, *arguments in (
        (source, "backup", tmp_path / "backup"),
        (cluster, "restore", tmp_path / "backup", "--base-version", FUTURE_BASE_VERSION),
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

"""The versions of a cluster whose forced recovery has lost a write."""

from fault_cluster import wait_for_result


def test_lost_version_is_refused_also_after_a_backup_and_restore(make_cluster, tmp_path):
    cluster = make_cluster(3, ["--checkpoint-interval", 600], uses_proxy=False)
    cluster.start_and_wait(range(3))
    cluster.kill_nodes([2])  # So node 0 stores the write and its epoch.
    kept_version = cluster.put_link(0, 1)
    cluster.start_and_wait(range(3))
    cluster.kill_nodes([0])
    lost_version = cluster.put_link(1, 2, cost=500)
    cluster.kill_nodes([2])
    cluster.replace_disk(1)
    cluster.start_nodes([1])
    cluster.start_nodes([0], ["--force-log-recovery"])

    version = cluster.put_link(0, 3, cost=7)
    assert version > lost_version + 1_000_000_000
    delete = {"updates": [{"op": "delete", "link_id": 2}]}
    no_op_version = cluster.fetch_json(0, "/v1/updates", delete)["version"]
    target = f"/v1/no-ops?first_version={version}&version={no_op_version}"
    assert cluster.fetch_json(0, target)["no_op_versions"] == [no_op_version]

    def check_versions(checked_cluster):
        for target in ("/v1/tree", "/v1/links/2", "/v1/tree/links"):
            target += f"?min_version={lost_version}"
            wait_for_result(lambda: checked_cluster.send_request(0, target)[0] == 410, target)
        for min_version in (kept_version, version):
            tree = checked_cluster.fetch_json(0, f"/v1/tree?min_version={min_version}")
            assert tree["total_cost"] == "8"

    check_versions(cluster)
    # Node 2 is down, so the log still holds the gap.
    backup = cluster.run_command("backup", tmp_path / "backup", nodes=[0])
    assert backup.returncode == 0, backup.stderr
    restored_cluster = make_cluster(1, uses_proxy=False)
    restored_cluster.start_and_wait([0])
    restore = restored_cluster.run_command("restore", tmp_path / "backup")
    assert restore.returncode == 0, restore.stderr
    check_versions(restored_cluster)

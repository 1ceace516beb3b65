"""Checkpoints that are misplaced, or that cannot be read."""

from fault_cluster import make_put, wait_for_result

LINK_COUNT = 200


def start_with_truncated_log(make_cluster, node_count):
    cluster = make_cluster(node_count, ["--checkpoint-interval", "0.2"])
    cluster.start_and_wait(range(node_count))
    updates = [make_put(link_id, link_id, link_id + 1, 1) for link_id in range(LINK_COUNT)]
    version = cluster.fetch_json(0, "/v1/updates", {"updates": updates})["version"]
    wait_for_result(
        lambda: cluster.fetch_json(0, "/v1/status")["truncated_version"] == version,
        "the log is truncated",
    )
    return cluster


def test_only_checkpoint_is_read_again_after_a_read_error(make_cluster):
    cluster = start_with_truncated_log(make_cluster, 1)
    cluster.kill_nodes([0])
    cluster.set_library_faults(0, FAIL_READ_PATH="slot-0.checkpoint")
    cluster.start_and_wait([0])
    cluster.put_link(0, LINK_COUNT)
    assert "injected EIO" in cluster.read_log(0)
    assert cluster.fetch_json(0)["total_cost"] == str(LINK_COUNT + 1)


def test_backup_skips_the_checkpoint_of_another_slot(make_cluster):
    cluster = start_with_truncated_log(make_cluster, 3)
    # Otherwise the scrub would rewrite the foreign files before the backup reads them.
    cluster.kill_nodes(range(3))
    cluster.flags = ["--checkpoint-interval", 600]
    cluster.start_and_wait(range(3))
    wait_for_result(lambda: cluster.fetch_json(0, "/v1/status")["healthy"], "all replicas serve")
    directories = [cluster.get_data_directory(node) / "shard" for node in range(3)]
    own_bytes = (directories[0] / "slot-0.checkpoint").read_bytes()
    foreign_bytes = (directories[0] / "slot-1.checkpoint").read_bytes()
    for intact_node in range(3):
        for node, directory in enumerate(directories):
            content = own_bytes if node == intact_node else foreign_bytes
            (directory / "slot-0.checkpoint").write_bytes(content)
        backup_directory = cluster.directory / f"backup-{intact_node}"
        backup = cluster.run_command("backup", backup_directory)
        assert backup.returncode == 0, backup.stderr
        assert (backup_directory / "slot-0").read_bytes() == own_bytes

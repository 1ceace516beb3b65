"""A node that misses a recovery keeps its checkpoints, which its generation may still need."""

import tarfile

from cluster_processes import BINARY
from fault_cluster import FaultCluster, wait_for_result
from first_release_cluster import (
    ARCHIVE_DIRECTORY,
    SHARD_NODES,
    FirstReleaseCluster,
    wait_until_truncated,
)


def read_slot_files(cluster: FaultCluster, node: int) -> dict[str, bytes]:
    paths = cluster.get_data_directory(node).glob("shard/*.checkpoint")
    return {path.name: path.read_bytes() for path in paths}


def check_recovery_keeps_checkpoints(cluster: FaultCluster, shard_node: int) -> None:
    """Recovers without `shard_node`, which runs until the others have new checkpoints."""
    cluster.kill_nodes(cluster.members)
    expected_files = read_slot_files(cluster, shard_node)
    assert expected_files
    cluster.recover_nodes(cluster.members - {shard_node})
    cluster.start_nodes([shard_node])
    cluster.wait_for_recovery_refusal(shard_node)
    wait_until_truncated(cluster, cluster.put_link(0, 2))
    assert read_slot_files(cluster, shard_node) == expected_files


def start_checkpointed_cluster(make_cluster) -> FaultCluster:
    cluster = make_cluster(3, ["--checkpoint-interval", 0.5], uses_proxy=False)
    cluster.start_and_wait(cluster.members)
    wait_until_truncated(cluster, cluster.put_link(0, 1))
    return cluster


def test_checkpoints_of_the_first_release_are_kept(tmp_path) -> None:
    with tarfile.open(ARCHIVE_DIRECTORY / "release-1-roles.tar.xz") as archive:
        archive.extractall(tmp_path)
    with FirstReleaseCluster(BINARY, tmp_path / "sparse") as cluster:
        cluster.is_founded = True
        cluster.separate_roles()
        cluster.flags += ["--checkpoint-interval", 0.5]
        cluster.start_and_wait(cluster.members)
        check_recovery_keeps_checkpoints(cluster, SHARD_NODES[0])


def test_downloaded_checkpoints_are_kept(make_cluster) -> None:
    cluster = start_checkpointed_cluster(make_cluster)
    slot_names = read_slot_files(cluster, 1).keys()
    cluster.replace_disk(1)
    cluster.start_and_wait(cluster.members)
    wait_for_result(
        lambda: read_slot_files(cluster, 1).keys() == slot_names,
        "node 1 has downloaded its slots",
    )
    check_recovery_keeps_checkpoints(cluster, 1)


def test_checkpoints_of_a_copy_that_was_confirmed_earlier_are_kept(make_cluster) -> None:
    cluster = start_checkpointed_cluster(make_cluster)
    cluster.replace_disk(1, cluster.copy_disk(1, "copy"))
    cluster.start_and_wait(cluster.members)
    check_recovery_keeps_checkpoints(cluster, 1)


def test_checkpoints_of_a_copy_that_has_missed_the_recovery_are_kept(make_cluster) -> None:
    cluster = start_checkpointed_cluster(make_cluster)
    cluster.replace_disk(2, cluster.copy_disk(2, "copy"))
    check_recovery_keeps_checkpoints(cluster, 2)


def test_checkpoints_of_a_moved_cluster_are_kept(make_cluster) -> None:
    cluster = start_checkpointed_cluster(make_cluster)
    cluster.kill_nodes(cluster.members)
    for node in cluster.members:
        cluster.replace_disk(node, cluster.copy_disk(node, f"copy-{node}"))
    check_recovery_keeps_checkpoints(cluster, 1)

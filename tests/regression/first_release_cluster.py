"""Nodes whose addresses do not depend on the free ports, for archived data directories.

Run it with a program and a path to write one of the archives in WRITERS. The program is that of
release 0.1.0 for `release-1-*`, and that of commit d7e3101 for `release-2-*`.
"""

import json
import shutil
import signal
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from cluster_processes import find_free_ports
from fault_cluster import FaultCluster, make_put, wait_for_result

ARCHIVE_DIRECTORY = Path(__file__).parent.parent / "integration/archives"
KEPT_LINK_IDS = [1, *range(100, 140)]
DISCARDED_LINK_IDS = range(10, 30)
SHARD_NODES = [3, 4, 5]  # Of the clusters with separate roles.


class FirstReleaseCluster(FaultCluster):
    def __init__(self, binary, directory):
        super().__init__(
            binary, find_free_ports(13), directory, 3, max_node_count=6, uses_proxy=False
        )
        for node in range(6):
            route = f"{self.get_address(node)}=127.0.0.1:{self.get_peer_port(node)}"
            self.flags += ["--connect-to", route]

    def get_address(self, node):
        return f"node-{node}.invalid:7000"

    def separate_roles(self):
        self.members = set(range(6))
        self.founding_flags[1] = 6
        for node in self.members:
            self.node_flags[node] = ["--role", "shard" if node in SHARD_NODES else "log+forest"]


def copy_directories(cluster, name):
    time.sleep(2)
    cluster.kill_nodes(list(cluster.processes), signal.SIGTERM)
    for directory in cluster.directory.glob("node-?"):
        shutil.copytree(directory, cluster.directory / "archive" / name / directory.name)


def extract_directories(cluster: FirstReleaseCluster, archive_name: str, name: str) -> None:
    with tarfile.open(ARCHIVE_DIRECTORY / archive_name) as archive:
        archive.extractall(cluster.directory)
    shutil.copytree(cluster.directory / name, cluster.directory, dirs_exist_ok=True)


def force_recovery_without_node_2(cluster):
    cluster.kill_nodes([1, 2])
    cluster.replace_disk(1)
    cluster.start_nodes([0], ["--force-log-recovery"])
    cluster.start_nodes([1])


def write_directories(cluster):
    """In `missed`, node 2 has the log and the checkpoints of a history that node 0 has discarded.

    In `returned`, it has since run with those checkpoints and an empty log.
    """
    often, never = ["--checkpoint-interval", 0.3], ["--checkpoint-interval", 600]
    cluster.start_nodes(range(3), often)
    cluster.put_link(0, KEPT_LINK_IDS[0])
    wait_for_result(lambda: cluster.fetch_json(0, "/v1/status")["truncated_version"], "truncation")
    cluster.kill_nodes(range(3), signal.SIGTERM)
    cluster.node_flags = {0: never, 1: never, 2: often}
    cluster.start_nodes(range(3))
    cluster.fetch_json(0)
    cluster.kill_nodes([0])
    for index, link_id in enumerate(DISCARDED_LINK_IDS):
        if index < 6:  # Each election raises the term.
            cluster.pause_node(1)
            time.sleep(1)
            cluster.resume_node(1)
        cluster.put_link(2, link_id)
    time.sleep(2)
    force_recovery_without_node_2(cluster)
    for link_id in KEPT_LINK_IDS[1:]:
        cluster.put_link(0, link_id)

    copy_directories(cluster, "missed")
    shutil.rmtree(cluster.get_data_directory(2) / "log")
    cluster.node_flags[2] = never
    cluster.start_nodes(range(3))
    cluster.fetch_json(2)
    copy_directories(cluster, "returned")


def write_directories_with_replaced_member(cluster):
    """In `replaced`, node 3 has replaced node 2 after the recovery.

    The snapshot and the checkpoints of node 2 are beyond the last index and version of the others.
    """
    cluster.flags += ["--checkpoint-interval", 0.3, "--replacement-timeout", 2]
    cluster.start_nodes(range(3))
    cluster.put_link(0, KEPT_LINK_IDS[0])
    wait_for_result(lambda: cluster.fetch_json(0, "/v1/status")["truncated_version"], "truncation")
    cluster.kill_nodes([0])
    version = max(cluster.put_link(2, link_id) for link_id in list(DISCARDED_LINK_IDS) * 10)
    wait_for_result(
        lambda: cluster.fetch_json(2, "/v1/status")["truncated_version"] >= version, "truncation"
    )
    time.sleep(2)
    force_recovery_without_node_2(cluster)
    for link_id in KEPT_LINK_IDS[1:]:
        cluster.put_link(0, link_id)
    cluster.start_nodes([3])
    wait_for_result(lambda: cluster.get_log_members() == {0, 1, 3}, "node 2 is replaced")
    copy_directories(cluster, "replaced")


def send_update(cluster, node, update):
    return cluster.fetch_json(node, "/v1/updates", {"updates": [update]})["version"]


def wait_until_truncated(cluster, version):
    wait_for_result(
        lambda: cluster.fetch_json(0, "/v1/status")["truncated_version"] >= version, "truncation"
    )


def commit_discarded_link(cluster):
    """Shard node 3 misses a forced recovery, returns, and replaces link 4 by a discarded link.

    Returns the version of the delete of link 4.
    """
    wait_for_result(lambda: cluster.are_nodes_ready(range(6)), "the nodes are ready")
    cluster.kill_nodes([0, 4, 5])
    for link_id in DISCARDED_LINK_IDS:
        send_update(cluster, 2, make_put(link_id, 1, 2, 5))
    time.sleep(2)
    cluster.kill_nodes([3])
    cluster.replace_disk(2)
    force_recovery_without_node_2(cluster)
    cluster.start_nodes([2, 4, 5])
    for link_id in KEPT_LINK_IDS * 2:
        cluster.put_link(0, link_id, cost=9)
        cluster.fetch_json(0)
    cluster.start_nodes([3])
    wait_for_result(lambda: cluster.are_nodes_ready(range(6)), "the nodes are ready")
    cluster.kill_nodes([4, 5])
    version = send_update(cluster, 0, {"op": "delete", "link_id": 4})
    assert cluster.fetch_json(0)["total_cost"] == str(9 * len(KEPT_LINK_IDS) - 4)
    cluster.start_nodes([4, 5])
    return version


def write_directories_with_separate_roles(cluster):
    """`sparse` has one link, so most slots are empty, and no forced recovery.

    In `merged`, shard node 3 has missed one, has returned, and has checkpointed the discarded links
    with the later ones. One of them has replaced link 4 in the committed tree, in place of link 1.
    """
    cluster.separate_roles()
    cluster.flags += ["--checkpoint-interval", 0.3]
    cluster.start_nodes(range(6))
    wait_until_truncated(cluster, send_update(cluster, 0, make_put(4, 1, 2, 1)))
    copy_directories(cluster, "sparse")

    cluster.start_nodes(range(6))
    wait_until_truncated(cluster, commit_discarded_link(cluster))
    copy_directories(cluster, "merged")


def write_directories_with_untruncated_log(cluster):
    """`untruncated` has the requests of `merged`, but only node 3 has written checkpoints."""
    cluster.separate_roles()
    for node in range(6):
        cluster.node_flags[node] += ["--checkpoint-interval", 0.3 if node == 3 else 600]
    cluster.start_nodes(range(6))
    send_update(cluster, 0, make_put(4, 1, 2, 1))
    time.sleep(2)  # Release 0.1.0 stores the map up to 1 s late.
    commit_discarded_link(cluster)
    assert cluster.fetch_json(0, "/v1/status")["truncated_version"] == 0
    copy_directories(cluster, "untruncated")


def write_rewritten_directories(cluster):
    """`rewritten` is `merged` after the program of commit d7e3101 has replaced its checkpoints."""
    extract_directories(cluster, "release-1-roles.tar.xz", "merged")
    cluster.separate_roles()
    cluster.flags += ["--checkpoint-interval", 0.3]
    cluster.start_nodes(range(6))
    wait_for_result(lambda: cluster.are_nodes_ready(range(6)), "the nodes are ready")
    wait_until_truncated(cluster, cluster.put_link(0, KEPT_LINK_IDS[-1], cost=9))
    copy_directories(cluster, "rewritten")


def write_directories_with_outdated_maps(cluster):
    """In `outdated`, nodes 0 and 1 have checkpointed after their recovery, and node 2 is empty.

    Their maps are from before the recovery, as after a stop within 0.5 s of it.
    """
    cluster.flags += ["--checkpoint-interval", 0.3]
    cluster.start_nodes(range(3))
    cluster.put_link(0, KEPT_LINK_IDS[0])
    wait_for_result(lambda: cluster.fetch_json(0, "/v1/status")["truncated_version"], "truncation")
    cluster.kill_nodes(range(3))
    copies = [
        shutil.copytree(cluster.get_data_directory(node), cluster.directory / f"copy-{node}")
        for node in (0, 1)
    ]
    cluster.replace_disk(2)
    cluster.start_nodes([0], ["--force-log-recovery"])
    cluster.start_nodes([1])
    for link_id in KEPT_LINK_IDS[1:]:
        cluster.put_link(0, link_id)
    copy_directories(cluster, "outdated")
    for node, copy in enumerate(copies):
        directory = cluster.directory / f"archive/outdated/node-{node}/gateway"
        shutil.copytree(copy / "gateway", directory, dirs_exist_ok=True)


def write_directories_with_equal_terms(cluster: FirstReleaseCluster) -> None:
    """In `equal-terms`, node 2 has discarded entries with the term of the forced recovery."""

    def put_link_and_open_sessions(node: int, link_id: int, session_count: int) -> None:
        cluster.fetch_json(node)
        cluster.put_link(node, link_id)
        cluster.fetch_json(node)
        for _ in range(session_count):
            cluster.fetch_json(node, "/v1/sessions", {})

    cluster.start_nodes(range(3))
    for link_id in KEPT_LINK_IDS[:-1]:
        cluster.put_link(0, link_id)
    while (leader := cluster.find_leader(0)) != 0:
        cluster.pause_node(leader)
        time.sleep(2)
        cluster.resume_node(leader)
    time.sleep(2)
    cluster.kill_nodes([0])
    # Both logs then have the same version and epoch at the last index of node 2.
    put_link_and_open_sessions(2, DISCARDED_LINK_IDS[0], 10)
    force_recovery_without_node_2(cluster)
    put_link_and_open_sessions(0, KEPT_LINK_IDS[-1], 20)
    copy_directories(cluster, "equal-terms")


def write_directories_with_mixed_log(cluster: FirstReleaseCluster) -> None:
    """`mixed` is `equal-terms` after the program of commit d7e3101 has appended to all logs."""
    extract_directories(cluster, "release-1-equal-terms.tar.xz", "equal-terms")
    cluster.start_nodes(range(3))
    wait_for_result(lambda: cluster.are_nodes_ready(range(3)), "the nodes are ready")
    copy_directories(cluster, "mixed")


def write_directories_with_lagging_member(cluster: FirstReleaseCluster) -> None:
    """`lagging` is `mixed` after node 0 has missed the start of the session in session.json."""
    extract_directories(cluster, "release-2-mixed.tar.xz", "mixed")
    cluster.start_nodes(range(3))
    wait_for_result(lambda: cluster.are_nodes_ready(range(3)), "the nodes are ready")
    time.sleep(2)
    cluster.kill_nodes([0])
    session = cluster.fetch_json(1, "/v1/sessions", {})
    copy_directories(cluster, "lagging")
    (cluster.directory / "archive/lagging/session.json").write_text(json.dumps(session))


def write_directories_of_two_forks(cluster: FirstReleaseCluster) -> None:
    """`kept-fork` and `other-fork` continue the same directories, and differ in their last link."""
    cluster.start_nodes(range(3))
    for link_id in KEPT_LINK_IDS[:-1]:
        cluster.put_link(0, link_id)
    copy_directories(cluster, "base")
    base_directory = (cluster.directory / "archive/base").rename(cluster.directory / "base")
    for name, link_id in [("kept-fork", KEPT_LINK_IDS[-1]), ("other-fork", DISCARDED_LINK_IDS[0])]:
        for node in range(3):
            cluster.replace_disk(node, base_directory / f"node-{node}")
        cluster.start_nodes(range(3))
        cluster.put_link(0, link_id)
        cluster.fetch_json(0)
        copy_directories(cluster, name)


WRITERS = {
    "release-1-forks.tar.xz": write_directories_of_two_forks,
    "release-1-equal-terms.tar.xz": write_directories_with_equal_terms,
    "release-1-outdated.tar.xz": write_directories_with_outdated_maps,
    "release-1-roles.tar.xz": write_directories_with_separate_roles,
    "release-1-missed.tar.xz": write_directories,
    "release-1-replaced.tar.xz": write_directories_with_replaced_member,
    "release-1-untruncated.tar.xz": write_directories_with_untruncated_log,
    "release-2-lagging.tar.xz": write_directories_with_lagging_member,
    "release-2-mixed.tar.xz": write_directories_with_mixed_log,
    "release-2-rewritten.tar.xz": write_rewritten_directories,
}


def write_archive(binary, archive_path, write_files):
    with tempfile.TemporaryDirectory() as directory:
        with FirstReleaseCluster(binary, directory) as cluster:
            write_files(cluster)
        with tarfile.open(archive_path, "w:xz") as archive:
            for path in sorted((cluster.directory / "archive").iterdir()):
                archive.add(path, path.name)


if __name__ == "__main__":
    write_archive(*sys.argv[1:], WRITERS[Path(sys.argv[2]).name])

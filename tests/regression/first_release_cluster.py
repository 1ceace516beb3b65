"""Three nodes whose addresses do not depend on the free ports, for archived data directories.

Run it with the program of release 0.1.0 and a path to write archives/release-1-missed.tar.xz.
"""

import shutil
import signal
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from cluster_processes import find_free_ports
from fault_cluster import FaultCluster, wait_for_result

KEPT_LINK_IDS = [1, *range(100, 140)]
DISCARDED_LINK_IDS = range(10, 30)


class FirstReleaseCluster(FaultCluster):
    def __init__(self, binary, directory):
        super().__init__(binary, find_free_ports(7), directory, 3, uses_proxy=False)
        for node in range(3):
            route = f"{self.get_address(node)}=127.0.0.1:{self.get_peer_port(node)}"
            self.flags += ["--connect-to", route]

    def get_address(self, node):
        return f"node-{node}.invalid:7000"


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
    cluster.kill_nodes([1, 2])
    cluster.replace_disk(1)
    cluster.start_nodes([0], ["--force-log-recovery"])
    cluster.start_nodes([1])
    for link_id in KEPT_LINK_IDS[1:]:
        cluster.put_link(0, link_id)

    def copy_directories(name):
        time.sleep(2)
        cluster.kill_nodes(range(3), signal.SIGTERM)
        for node in range(3):
            shutil.copytree(
                cluster.get_data_directory(node), cluster.directory / name / f"node-{node}"
            )

    copy_directories("missed")
    shutil.rmtree(cluster.get_data_directory(2) / "log")
    cluster.node_flags[2] = never
    cluster.start_nodes(range(3))
    cluster.fetch_json(2)
    copy_directories("returned")


def write_archive(binary, archive_path):
    with tempfile.TemporaryDirectory() as directory:
        with FirstReleaseCluster(binary, directory) as cluster:
            write_directories(cluster)
        with tarfile.open(archive_path, "w:xz") as archive:
            for name in ("missed", "returned"):
                archive.add(Path(directory) / name, name)


if __name__ == "__main__":
    write_archive(*sys.argv[1:])

"""Writes low-base-backups.tar.xz. The arguments are the programs of 0.1.0 and d7e3101, and a path.

`first-program` and `first-nodes` are the two programs' backups of a cluster of 0.1.0 that was
restored at base version 100 without LOST_VERSION. `never-restored` is a backup of a cluster of
d7e3101 whose log is truncated beyond that version.
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from cluster_processes import find_free_ports
from fault_cluster import FaultCluster
from first_release_cluster import wait_until_truncated

LOST_VERSION = 2


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr


def write_backups(first_binary, second_binary, directory):
    def make_cluster(binary, name):
        flags = ["--checkpoint-interval", 0.3]
        cluster = FaultCluster(
            binary, find_free_ports(3), directory / name, 1, flags, uses_proxy=False
        )
        cluster.is_founded = binary == first_binary
        return cluster

    with make_cluster(first_binary, "source") as cluster:
        cluster.start_and_wait([0])
        cluster.put_link(0, 1)
        run_checked_command(cluster, "backup", directory / "original")
        assert cluster.put_link(0, 2) == LOST_VERSION
    with make_cluster(first_binary, "restored") as cluster:
        cluster.start_and_wait([0])
        run_checked_command(cluster, "restore", directory / "original", "--base-version", 100)
        run_checked_command(cluster, "backup", directory / "first-program")
        cluster.binary = second_binary
        run_checked_command(cluster, "backup", directory / "first-nodes")
    with make_cluster(second_binary, "second") as cluster:
        cluster.start_and_wait([0])
        wait_until_truncated(cluster, max(cluster.put_link(0, link_id) for link_id in range(5)))
        run_checked_command(cluster, "backup", directory / "never-restored")


def write_archive(first_binary, second_binary, archive_path):
    with tempfile.TemporaryDirectory() as directory:
        write_backups(first_binary, second_binary, Path(directory))
        with tarfile.open(archive_path, "w:xz") as archive:
            for name in ("first-program", "first-nodes", "never-restored"):
                archive.add(Path(directory) / name, name)


if __name__ == "__main__":
    write_archive(*sys.argv[1:])

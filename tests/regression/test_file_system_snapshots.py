"""Data directories in file system images. The tests need the permission to mount loop devices."""

import contextlib
import shutil
import subprocess

import pytest
from test_restored_copies import wait_until_copy_is_refused

IMAGE_BYTES = 2 << 30  # The file is sparse.


def run_tool(*arguments):
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def create_image(path, file_system_type):
    if not shutil.which(f"mkfs.{file_system_type}"):
        pytest.skip(f"mkfs.{file_system_type} is not on PATH")
    with path.open("wb") as image_file:
        image_file.truncate(IMAGE_BYTES)
    run_tool(f"mkfs.{file_system_type}", "-q", path)
    return path


@contextlib.contextmanager
def mount_file_system(cluster, mount_point, *arguments):
    """Kills the node before it unmounts."""
    mount_point.mkdir(exist_ok=True)
    result = subprocess.run(["mount", *arguments, mount_point], capture_output=True, text=True)
    if result.returncode != 0:
        pytest.skip(f"cannot mount: {result.stderr}")
    try:
        yield mount_point
    finally:
        cluster.kill_nodes([0])
        run_tool("umount", mount_point)


def test_older_btrfs_snapshot_is_a_copy(make_cluster, tmp_path):
    cluster = make_cluster(1, uses_proxy=False)
    image = create_image(tmp_path / "image", "btrfs")
    with mount_file_system(cluster, tmp_path / "mount", "-o", "loop", image) as root:
        run_tool("btrfs", "subvolume", "create", root / "data")
        cluster.get_data_directory(0).symlink_to(root / "data")
        cluster.start_and_wait([0])
        cluster.put_link(0, 1)
        run_tool("btrfs", "subvolume", "snapshot", root / "data", root / "snapshot")
        version = cluster.put_link(0, 2)
        cluster.kill_nodes([0])
        (root / "data").rename(root / "original")
        (root / "snapshot").rename(root / "data")
        for _ in range(2):
            cluster.start_nodes([0])
            wait_until_copy_is_refused(cluster, 0)
            cluster.kill_nodes([0])

        (root / "data").rename(root / "snapshot")
        (root / "original").rename(root / "data")
        cluster.start_nodes([0])
        assert cluster.fetch_json(0)["version"] == version


def test_recovery_plan_of_a_btrfs_snapshot_is_refused_for_another(make_cluster, tmp_path):
    cluster = make_cluster(1, uses_proxy=False)
    image = create_image(tmp_path / "image", "btrfs")
    with mount_file_system(cluster, tmp_path / "mount", "-o", "loop", image) as root:
        run_tool("btrfs", "subvolume", "create", root / "data")
        cluster.get_data_directory(0).symlink_to(root / "data")
        restart_and_add_link(cluster, link_count=1)
        cluster.kill_nodes([0])
        (root / "data").rename(root / "original")
        run_tool("btrfs", "subvolume", "snapshot", root / "original", root / "data")
        cluster.recover_nodes([0])
        cluster.put_link(0, 2)
        cluster.kill_nodes([0])
        (root / "data").rename(root / "recovered")
        run_tool("btrfs", "subvolume", "snapshot", root / "original", root / "data")
        assert "is a copy of the summarized one" in cluster.apply_plan(0).stderr


def restart_and_add_link(cluster, link_count):
    cluster.start_and_wait([0])
    cluster.put_link(0, link_count)
    assert cluster.fetch_json(0)["link_count"] == link_count


@pytest.mark.parametrize("file_system_type", ["btrfs", "ext4", "xfs"])
def test_mount_from_another_device_is_no_copy(make_cluster, tmp_path, file_system_type):
    cluster = make_cluster(1, uses_proxy=False)
    image, other_image = [create_image(tmp_path / name, file_system_type) for name in "ab"]
    with mount_file_system(cluster, cluster.get_data_directory(0), "-o", "loop", image):
        restart_and_add_link(cluster, link_count=1)
    # `other_image` takes the device numbers that `image` has released.
    with mount_file_system(cluster, tmp_path / "other", "-o", "loop", other_image):
        with mount_file_system(cluster, cluster.get_data_directory(0), "-o", "loop", image):
            restart_and_add_link(cluster, link_count=2)


def test_remounted_overlay_is_no_copy(make_cluster, tmp_path):
    cluster = make_cluster(1, uses_proxy=False)
    image = create_image(tmp_path / "image", "btrfs")
    for link_count in (1, 2):
        with mount_file_system(cluster, tmp_path / "mount", "-o", "loop", image) as root:
            arguments = ["-t", "overlay", "overlay"]
            for name in ("lowerdir", "upperdir", "workdir"):
                (root / name).mkdir(exist_ok=True)
                arguments += ["-o", f"{name}={root / name}"]
            with mount_file_system(cluster, cluster.get_data_directory(0), *arguments):
                restart_and_add_link(cluster, link_count)

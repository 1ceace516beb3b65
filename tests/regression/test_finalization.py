"""Only `finalize-upgrade` raises the protocol version. Neither it nor a refusal stops a node."""

import shutil

import pytest
from cluster_processes import BINARY, NEXT_RELEASE_BINARY, PREVIOUS_RELEASE_BINARY, run_command
from fault_cluster import wait_for_result
from previous_release import needs_previous_release

VERSION = 7
NEXT_VERSION = VERSION + 1


def start_cluster(make_cluster, binary, node_count, **options):
    cluster = make_cluster(node_count, uses_proxy=False, **options)
    cluster.binary = str(binary)
    cluster.start_and_wait(cluster.members)
    return cluster


def fetch_protocol_version(cluster, node):
    return cluster.fetch_json(node, "/v1/status")["protocol_version"]


@pytest.mark.parametrize("keeps_replica_files", [False, True])
def test_files_of_an_earlier_cluster_do_not_raise_the_version(make_cluster, keeps_replica_files):
    cluster = start_cluster(make_cluster, NEXT_RELEASE_BINARY, 1, max_node_count=2)
    cluster.start_and_wait([1])
    directory = cluster.get_data_directory(1)
    assert f"protocol version {NEXT_VERSION}".encode() in (directory / "identity").read_bytes()
    cluster.kill_nodes([1])
    cluster.replace_disk(0)
    for path in directory.iterdir():
        if path.is_dir() and (path.name == "gateway" or not keeps_replica_files):
            shutil.rmtree(path)
    cluster.binary, cluster.is_founded = str(BINARY), False
    cluster.start_and_wait([0])

    cluster.binary = str(NEXT_RELEASE_BINARY)
    cluster.start_nodes([1])
    wait_for_result(
        lambda: cluster.list_exited_nodes() or cluster.are_nodes_ready([1]), "node 1 has joined"
    )
    if keeps_replica_files:
        assert cluster.list_exited_nodes() == {1: 1}
        assert f"has files of protocol version {NEXT_VERSION}" in cluster.read_log(1)
    else:
        assert cluster.list_exited_nodes() == {}
        cluster.kill_processes([1])
        cluster.start_and_wait([1])
        assert fetch_protocol_version(cluster, 1) == VERSION
    cluster.put_link(0, 1)
    assert fetch_protocol_version(cluster, 0) == VERSION


def test_node_with_a_hung_disk_serves_after_the_finalization(make_cluster, tmp_path):
    cluster = make_cluster(3, uses_proxy=False)
    identity_path = cluster.get_data_directory(2) / "identity"
    cluster.set_library_faults(
        2, HANG_WRITE_FLAG_FILE=tmp_path / "hang", HANG_WRITE_PATH=identity_path
    )
    cluster.start_and_wait(cluster.members)
    cluster.binary = str(NEXT_RELEASE_BINARY)
    for node in cluster.members:
        cluster.kill_processes([node])
        cluster.start_and_wait([node])
    (tmp_path / "hang").touch()
    result = cluster.run_command("cluster", "finalize-upgrade", nodes=[0])
    assert result.returncode == 0, result.stderr

    cluster.put_link(2, 1)
    assert cluster.list_link_ids(2, [1]) == [1]
    assert fetch_protocol_version(cluster, 2) == NEXT_VERSION
    # No other file may be written before the identity.
    wait_for_result(
        lambda: "a disk operation has not returned" in cluster.read_log(2), "the log is stalled"
    )
    (tmp_path / "hang").unlink()
    wait_for_result(
        lambda: f"protocol version {NEXT_VERSION}".encode() in identity_path.read_bytes(),
        "node 2 has stored the version",
    )


@needs_previous_release
def test_refused_restore_leaves_the_cluster_usable(make_cluster, tmp_path):
    """The backup has the first protocol version, and the cluster one that the program lacks."""
    cluster = start_cluster(make_cluster, PREVIOUS_RELEASE_BINARY, 1)
    cluster.put_link(0, 1)
    assert cluster.run_command("backup", tmp_path / "backup").returncode == 0
    cluster.replace_disk(0)
    cluster.binary, cluster.is_founded = str(NEXT_RELEASE_BINARY), False
    cluster.start_and_wait([0])
    result = run_command("restore", tmp_path / "backup", "--endpoints", cluster.get_endpoints())
    assert f"the cluster has protocol version {NEXT_VERSION}" in result.stderr
    assert cluster.send_request(0, "/v1/tree")[0] == 200

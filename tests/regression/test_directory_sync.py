"""Nothing is stored in a directory before the entries that lead to it are durable."""

import os
import subprocess

import pytest
from cluster_processes import TIMEOUT_S
from fault_cluster import NOT_SENT, poll_until, wait_for_result

REPLACEMENT_TIMEOUT_S = 4


def assert_start_fails_to_sync(cluster, directory):
    cluster.start_nodes([0])
    wait_for_result(
        lambda: cluster.list_exited_nodes() or cluster.send_request(0, "/healthz")[0] != NOT_SENT,
        "the node exits or listens",
    )
    assert cluster.list_exited_nodes() == {0: 1}
    assert f"cannot sync {directory}: Input/output error" in cluster.read_log(0)
    cluster.kill_nodes([0])


@pytest.mark.parametrize("ancestor_index", [0, 1])
def test_node_syncs_the_ancestors_of_an_existing_directory(make_cluster, ancestor_index):
    cluster = make_cluster(1, uses_proxy=False)
    cluster.get_data_directory(0).mkdir()
    ancestor = cluster.get_data_directory(0).parents[ancestor_index]
    cluster.set_library_faults(0, FAIL_FSYNC_PATH=ancestor)
    assert_start_fails_to_sync(cluster, ancestor)


def test_node_syncs_the_parent_of_a_symbolic_links_target(make_cluster, tmp_path):
    cluster = make_cluster(1, uses_proxy=False)
    target = tmp_path / "volume" / "data"
    target.mkdir(parents=True)
    cluster.get_data_directory(0).symlink_to(target)
    cluster.set_library_faults(0, FAIL_FSYNC_PATH=target.parent)
    assert_start_fails_to_sync(cluster, target.parent)


@pytest.mark.parametrize("directory_exists", [True, False])
def test_node_syncs_the_file_system_if_the_parent_is_unreadable(make_cluster, directory_exists):
    cluster = make_cluster(1, uses_proxy=False)
    if directory_exists:
        cluster.get_data_directory(0).mkdir()
    if os.geteuid() == 0:
        cluster.command_prefixes[0] = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]
    cluster.set_library_faults(0, FAIL_SYNCFS=1)
    cluster.directory.chmod(0o300)
    try:
        assert_start_fails_to_sync(cluster, cluster.directory)
    finally:
        cluster.directory.chmod(0o700)


@pytest.mark.parametrize("command", ["backup", "security"])
def test_command_syncs_the_parent_of_its_output_directory(make_cluster, tmp_path, command):
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    cluster.set_library_faults(0, FAIL_FSYNC_PATH=tmp_path)
    output_directory = tmp_path / "output"
    output_directory.mkdir()
    arguments = {
        "backup": cluster.make_command("backup", output_directory),
        "security": [cluster.binary, "security", "init", "--dir", output_directory, "localhost"],
    }
    result = subprocess.run(
        arguments[command],
        env={**os.environ, **cluster.environments[0]},
        capture_output=True,
        text=True,
        timeout=TIMEOUT_S,
    )
    assert result.returncode == 1
    assert f"cannot sync {tmp_path}: Input/output error" in result.stderr


def start_and_fail_directory_syncs(make_cluster, service: str):
    flags = ["--replacement-timeout", REPLACEMENT_TIMEOUT_S, "--checkpoint-interval", 0.2]
    cluster = make_cluster(4, flags, uses_proxy=False)
    link_path = cluster.directory / "failing-directory"
    cluster.set_library_faults(3, FAIL_FSYNC_PATH=link_path)
    cluster.start_and_wait(range(4))
    cluster.wait_until_settled()
    link_path.symlink_to(cluster.get_data_directory(3) / service)
    cluster.put_link(0, 1)
    return cluster


def test_slots_do_not_move_back_while_directory_syncs_fail(make_cluster):
    cluster = start_and_fail_directory_syncs(make_cluster, "shard")

    def count_slots() -> int:
        return wait_for_result(cluster.list_nodes, "a node lists the nodes")[3]["slots"]

    wait_for_result(lambda: count_slots() == 0, "the slots of node 3 are replaced")
    assert not poll_until(count_slots, 2 * REPLACEMENT_TIMEOUT_S)
    assert not cluster.list_exited_nodes()


def test_failed_sync_of_the_gateway_directory_is_logged(make_cluster):
    cluster = start_and_fail_directory_syncs(make_cluster, "gateway")
    wait_for_result(
        lambda: "cannot store the cluster state: cannot sync" in cluster.read_log(3),
        "node 3 logs the failure",
    )

"""Data directories that were copied file by file."""

import os
import shutil

import pytest
from api_client import ApiClient
from cluster_processes import Cluster, copy_as_disk_image, restore_disk_image
from fault_cluster import make_put, wait_for_result
from known_issues import check_promise, mark_known_issue


def wait_until_copy_is_refused(cluster, node, text="is a copy"):
    def is_refused():
        status, body = cluster.send_request(node, "/v1/tree")
        check_promise(status != 200, f"node {node} answers from its old disk: {body}")
        return status == 503 and text in body["error"]["message"]

    wait_for_result(is_refused, f"node {node} reports its copied directory")
    assert cluster.send_updates(node, make_put(100, 100, 101, 1))[0] == 503


def check_old_disk_waits_for_the_cluster(make_cluster, copy_directory, is_image=False):
    cluster = make_cluster(3)
    cluster.seeds, cluster.founding_flags = [0], ["--founding-delay", 0.01]
    cluster.start_and_wait([0])
    cluster.put_link(0, 1)
    old_copy = cluster.copy_disk(0, "copy", copy_directory)
    cluster.start_and_wait([1, 2])
    cluster.wait_until_settled()
    cluster.put_link(1, 2)

    if is_image:
        cluster.kill_nodes([0])
        restore_disk_image(old_copy, cluster.get_data_directory(0))
    else:
        cluster.replace_disk(0, old_copy, copy_directory)
    cluster.add_partition([0], [1, 2])
    cluster.start_nodes([0])
    wait_until_copy_is_refused(cluster, 0)
    cluster.set_modes({})
    assert cluster.fetch_json(0)["link_count"] == 2


def test_copy_from_before_the_growth_waits_for_the_cluster(make_cluster):
    check_old_disk_waits_for_the_cluster(make_cluster, shutil.copytree)


def test_hard_links_from_before_the_growth_wait_for_the_cluster(make_cluster):
    check_old_disk_waits_for_the_cluster(make_cluster, copy_as_disk_image)


def test_snapshot_by_hard_links_leaves_the_original_directory_valid(make_cluster):
    cluster = make_cluster(1)
    cluster.start_and_wait([0])
    cluster.put_link(0, 1)
    cluster.kill_nodes([0])
    directory = cluster.get_data_directory(0)
    shutil.copytree(directory, cluster.directory / "snapshot", copy_function=os.link)
    directory.rename(cluster.directory / "renamed").rename(directory)
    cluster.start_nodes([0])
    assert cluster.fetch_json(0)["link_count"] == 1


def test_moved_one_node_cluster_needs_one_forced_recovery(make_cluster):
    cluster = make_cluster(1)
    cluster.start_and_wait([0])
    version = cluster.put_link(0, 1)
    cluster.replace_disk(0, cluster.copy_disk(0, "copy"))
    cluster.start_nodes([0])
    wait_until_copy_is_refused(cluster, 0)

    cluster.recover_nodes([0], waits=False)
    assert cluster.fetch_json(0, f"/v1/tree?min_version={version}")["link_count"] == 1
    cluster.put_link(0, 2)
    wait_for_result(lambda: cluster.are_nodes_ready([0]), "the directory is confirmed")
    cluster.kill_nodes([0])
    cluster.start_nodes([0])
    assert cluster.fetch_json(0)["link_count"] == 2


def test_second_move_names_the_start_that_rearms_the_flag(make_cluster):
    """The plan of the first move has no effect, and the error asks for a new one."""
    cluster = make_cluster(1)
    cluster.start_and_wait([0])
    cluster.put_link(0, 1)
    cluster.replace_disk(0, cluster.copy_disk(0, "first"))
    cluster.recover_nodes([0])

    cluster.replace_disk(0, cluster.copy_disk(0, "second"))
    assert "already belongs" in cluster.apply_plan(0).stdout
    cluster.start_nodes([0])
    wait_until_copy_is_refused(cluster, 0, "spantree recover")
    cluster.recover_nodes([0])
    assert cluster.fetch_json(0)["link_count"] == 1


def test_copy_of_a_local_cluster_reopens(tmp_path):
    cluster = Cluster(tmp_path / "cluster", node_count=1)
    cluster.start()
    try:
        ApiClient(cluster.endpoints).write_updates([make_put(1, 1, 2, 5)])
        cluster.stop()
        shutil.copytree(cluster.directory.rename(tmp_path / "original"), cluster.directory)
        cluster.start()
        assert cluster.run_json_command("total")["total_cost"] == "5"
    finally:
        cluster.stop()


@mark_known_issue("a block-level image of a former one-node cluster cannot be told from a restart")
def test_disk_image_from_before_the_growth_waits_for_the_cluster(make_cluster):
    check_old_disk_waits_for_the_cluster(make_cluster, copy_as_disk_image, is_image=True)


SOLE_MEMBER_ISSUE = mark_known_issue("the only log member could be an image from before a growth")


@pytest.mark.parametrize("member_count", [3, pytest.param(1, marks=SOLE_MEMBER_ISSUE)])
def test_restart_needs_no_operator_if_only_nodes_without_a_log_are_copies(
    make_cluster, member_count
):
    cluster = make_cluster(2 * member_count + 1, uses_proxy=False)
    cluster.node_flags = {
        node: ["--role", "log+forest+shard" if node < member_count else "gateway"]
        for node in cluster.members
    }
    cluster.start_and_wait(cluster.members)
    cluster.put_link_at_all_nodes(1)
    cluster.kill_nodes(cluster.members)
    for node in sorted(cluster.members)[member_count:]:
        cluster.replace_disk(node, cluster.copy_disk(node, f"copy-{node}"))
    cluster.start_nodes(cluster.members)

    def get_final_response():
        status, body = cluster.send_request(0, "/v1/tree")
        return (status == 200 or "is a copy" in str(body)) and (status, body)

    status, body = wait_for_result(get_final_response, "the census has ended")
    check_promise(status == 200, body)

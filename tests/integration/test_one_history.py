"""Nodes that meet another history. tests/simulator has the cases in which none arises."""

import json
import shutil

import pytest

from api_client import ApiClient, send_request
from cluster_processes import (
    TIMEOUT_S,
    copy_as_disk_image,
    restore_disk_image,
    run_command,
    wait_until,
)

FOUNDING_FLAGS = ("--founding-delay", "0.001")


def put_link(url, cost):
    update = {"op": "put", "link_id": 1, "site_a": 1, "site_b": 2, "cost": cost}
    return ApiClient([url]).write_updates([update])["version"]


def wait_for_refusal(url, path, text):
    def is_refused():
        try:
            response = send_request(url, path)
        except OSError:
            return False
        return response.status == 503 and text in response.text

    wait_until(is_refused, f"{url}{path} is refused with {text!r}")


def assert_refuses_all_requests(url, text):
    for path in ("/v1/tree?consistency=local&min_version=0", "/v1/tree", "/healthz", "/v1/status"):
        wait_for_refusal(url, path, text)
    body = json.dumps({"updates": [{"op": "delete", "link_id": 1}]})
    assert send_request(url, "/v1/updates", body).status == 503


def test_isolated_old_disk_stops_at_the_first_contact_and_keeps_the_evidence(nodes):
    nodes.start_node(0, [0], *FOUNDING_FLAGS)
    nodes.found_cluster(0)
    put_link(nodes.get_url(0), "1")
    nodes.kill_node(0)
    old_disk = copy_as_disk_image(nodes.directory / "0", nodes.directory / "copy")
    for index in range(3):
        nodes.start_node(index, [0])
    nodes.administer_nodes(0, "list", "--wait", "--expect-nodes", 3)
    assert put_link(nodes.get_url(1), "2") == 2

    for index in (1, 2, 0):
        nodes.kill_node(index)
    restore_disk_image(old_disk, nodes.directory / "0")
    nodes.start_node(0, [0])
    # No protocol can prevent this: the node hears no one, and its disk knows no one.
    assert put_link(nodes.get_url(0), "9") == 2

    for index in (1, 2):
        nodes.start_node(index, [0])
    assert_refuses_all_requests(nodes.get_url(0), "is superseded")
    status = run_command("status", "--endpoints", nodes.get_url(1), "--timeout", 5)
    assert status.returncode == 1
    assert f"waits for its members node 0 ({nodes.get_address(0)}): start" in status.stderr

    wait_for_refusal(nodes.get_url(1), "/healthz", "waits for its members node 0")

    for index in range(3):
        nodes.kill_node(index)
    nodes.start_node(0, [0])
    assert_refuses_all_requests(nodes.get_url(0), "is superseded")

    nodes.erase_node(0)
    for index in range(3):
        nodes.start_node(index, [0])
    assert [nodes.read_total_cost(index) for index in range(3)] == ["2"] * 3


def assert_content_is_unchanged(path, expected_content):
    """A start adds the 96-byte marker if SIGKILL came between a record and its marker."""
    content = path.read_bytes().rstrip(b"\0")
    magic_offset = content.find(b"SPTRSYNC", -32)
    if magic_offset >= 0 and b"SPTRSYNC" not in expected_content[-32:]:
        content = content[: magic_offset - 64].rstrip(b"\0")
    assert content == expected_content, path


@pytest.mark.parametrize("returning_node", [0, 4], ids=["log_member", "forest_and_shard"])
def test_node_that_missed_a_forced_recovery_follows_the_new_history(start_cluster, returning_node):
    cluster = start_cluster(5, "--roles", "log:3,forest+shard:2")
    cluster.kill_node(4)
    cluster.restart_node(4, "--checkpoint-interval", "0.05")
    cluster.kill_node(2)
    assert put_link(cluster.endpoints[4], "500") == 1
    directory = cluster.directory / "node-4"
    wait_until(lambda: len(list(directory.glob("*/*.checkpoint"))) == 3, "node 4 has checkpoints")

    for node in (0, 1, 3, 4):
        cluster.kill_node(node)
    cluster.empty_data_directory(1)
    cluster.restart_node(1)
    cluster.recover_nodes([2, 3])
    version = put_link(cluster.endpoints[3], "7")
    assert version > 1

    directory = cluster.directory / f"node-{returning_node}"
    paths = [*directory.glob("*/*.checkpoint"), *directory.glob("log/segment-*")]
    expected_contents = {path: path.read_bytes().rstrip(b"\0") for path in paths}
    cluster.restart_node(returning_node)
    assert_refuses_all_requests(cluster.endpoints[returning_node], "recovered as generation")
    cluster.kill_node(returning_node)
    for path, expected_content in expected_contents.items():
        assert_content_is_unchanged(path, expected_content)

    cluster.empty_data_directory(returning_node)
    cluster.restart_node(returning_node)
    client = ApiClient([cluster.endpoints[returning_node]])
    client.fetch_json("/healthz")
    assert (
        client.fetch_json(f"/v1/tree?consistency=local&min_version={version}")["total_cost"] == "7"
    )
    assert client.send_with_retries("/v1/tree?consistency=local&min_version=1").status == 410
    assert client.fetch_json("/v1/links/1")["link"]["cost"] == "7"


def test_new_node_joins_again_if_an_old_seed_gave_it_a_removed_id(nodes):
    for index in range(4):
        nodes.start_node(index, [0], *FOUNDING_FLAGS, "--expect-nodes", "4")
    nodes.found_cluster(0)
    nodes.administer_nodes(0, "list", "--wait")
    nodes.kill_node(0)
    old_disk = shutil.copytree(nodes.directory / "0", nodes.directory / "copy")
    nodes.start_node(0, [0])
    nodes.administer_nodes(1, "remove", 3, "--wait")
    assert nodes.processes[3].wait(TIMEOUT_S) == 3

    for index in (1, 2):
        nodes.kill_node(index)
    for index in (0, 3):
        nodes.erase_node(index)
    old_disk.rename(nodes.directory / "0")
    for index in (0, 3):
        nodes.start_node(index, [0])
    nodes.wait_for_log(3, "node 3 gateway: running")
    for index in (1, 2):
        nodes.start_node(index, [0])
    nodes.wait_for_log(3, "node 4 gateway: running")
    assert nodes.read_total_cost(3) == "0"


def test_node_of_a_former_cluster_stops_if_a_running_one_lists_its_address(nodes):
    nodes.start_node(0, [0], *FOUNDING_FLAGS)
    nodes.found_cluster(0)
    put_link(nodes.get_url(0), "1")
    nodes.kill_node(0)
    old_disk = (nodes.directory / "0").rename(nodes.directory / "copy")
    for index in range(3):
        nodes.start_node(index, [0], *FOUNDING_FLAGS, "--expect-nodes", "3")
    nodes.found_cluster(0)
    put_link(nodes.get_url(0), "2")
    ApiClient([nodes.get_url(index) for index in range(3)]).wait_until_healthy()

    nodes.erase_node(0)
    old_disk.rename(nodes.directory / "0")
    nodes.start_node(0, [0])
    assert_refuses_all_requests(nodes.get_url(0), "belongs to another cluster")
    assert nodes.read_total_cost(1) == "2"


def test_clean_stop_stores_the_evidence_against_a_rolled_back_log(nodes):
    nodes.start_node(0, [0], *FOUNDING_FLAGS)
    nodes.found_cluster(0)
    put_link(nodes.get_url(0), "1")
    nodes.kill_node(0)
    log_directory = nodes.directory / "0/log"
    old_log = shutil.copytree(log_directory, nodes.directory / "copy")
    nodes.start_node(0, [0])
    put_link(nodes.get_url(0), "2")
    nodes.processes[0].terminate()
    assert nodes.processes[0].wait(TIMEOUT_S) == 0

    shutil.rmtree(log_directory)
    old_log.rename(log_directory)
    nodes.start_node(0, [0])
    wait_for_refusal(nodes.get_url(0), "/v1/tree", "the members' log lacks it")


def test_gateway_directory_of_another_node_is_refused(start_cluster):
    cluster = start_cluster(2, "--roles", "log,forest+shard")
    cluster.kill_node(0)
    wait_for_refusal(cluster.endpoints[1], "/v1/status", "the log members, nodes 0, do not answer")
    cluster.kill_node(1)
    source, target = (cluster.directory / f"node-{node}/gateway" for node in (1, 0))
    shutil.copytree(source, target, dirs_exist_ok=True)
    result = run_command(*cluster.nodes[0]["command"][1:])
    assert result.returncode == 1 and "gateway is that of node 1" in result.stderr

"""A copy of a `cluster up` directory whose cluster has a node outside that directory."""

import shutil
import subprocess

import pytest
from api_client import ApiClient, send_request
from cluster_processes import BINARY, TIMEOUT_S, find_free_ports, wait_until


def write_link(url, link_id):
    put = {"op": "put", "link_id": link_id, "site_a": 0, "site_b": link_id, "cost": "1"}
    ApiClient([url]).write_updates([put])


@pytest.mark.parametrize("outdated_count", [0, 2])
def test_copy_of_a_grown_cluster_starts_no_second_history(
    start_cluster, nodes, tmp_path, outdated_count
):
    original = start_cluster(3)
    paths = [original.directory / f"node-{index}/gateway/membership" for index in range(3)]
    outdated_memberships = {path: path.read_bytes() for path in paths[:outdated_count]}
    command = original.nodes[0]["command"]
    flags = dict(zip(command, command[1:]))
    nodes.start_node(0, [], "--cluster-name", flags["--cluster-name"], seeds_text=flags["--seeds"])
    original.run_json_command("nodes", "list", "--wait", "--expect-nodes", 4)
    write_link(nodes.get_url(0), 1)
    wait_until(
        lambda: all(nodes.get_url(0).encode() in path.read_bytes() for path in paths),
        "each node has stored the map with the added node",
    )
    original.stop()

    copy_directory = shutil.copytree(original.directory, tmp_path / "copy")
    # A stop directly after the join leaves such files.
    for path, content in outdated_memberships.items():
        (copy_directory / path.relative_to(original.directory)).write_bytes(content)
    base_port = find_free_ports(6)
    copy = subprocess.Popen(
        [BINARY, "cluster", "up", "--data-dir", copy_directory, "--base-port", str(base_port)]
    )

    def is_reported_as_copy():
        try:
            response = send_request(f"http://127.0.0.1:{base_port}", "/v1/tree")
        except OSError:
            return False
        assert response.status == 503, "the copy has elected a leader"
        return "is a copy" in response.text

    try:
        wait_until(is_reported_as_copy, "the copy names the cause of its refusal")
        original.start()
        write_link(original.endpoints[0], 2)
        write_link(nodes.get_url(0), 3)
        assert original.run_json_command("total")["total_cost"] == "3"
    finally:
        copy.terminate()
        copy.wait(TIMEOUT_S)

"""`spantree cluster init`, and the founding step of `spantree cluster up`."""

import json
import os
import re
import shutil
import signal
import subprocess

import pytest
from api_client import ApiClient, open_connection, send_request
from cluster_processes import BINARY, TIMEOUT_S, find_free_ports, run_command, wait_until

PUT = {"op": "put", "link_id": 1, "site_a": 1, "site_b": 2, "cost": "2.5"}
NO_DELAY = ("--founding-delay", "0.001")


def assert_error(result, expected_message):
    assert result.returncode == 1 and expected_message in result.stderr.splitlines()[-1]


def wait_for_health_message(nodes, index, expected_message):
    def has_message():
        try:
            return expected_message in send_request(nodes.get_url(index), "/healthz").text
        except OSError:
            return False

    wait_until(has_message, f"/healthz of node {index} contains {expected_message}")


def test_init_waits_for_its_node_the_seeds_and_the_expected_nodes(nodes):
    flags = (*NO_DELAY, "--expect-nodes", "4", "--slots", "7")
    command = [BINARY, "cluster", "init", "--endpoints", nodes.get_url(2), "--timeout", "60"]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as init:
        for expected_message, index in [
            ("refused", 2),
            (f"seed {nodes.get_address(0)}: it has not answered", 0),
            (f"seed {nodes.get_address(1)}: it has not answered", 1),
            ("3 of 4 nodes", 3),
        ]:
            assert any(expected_message in line for line in init.stderr)
            nodes.start_node(index, [0, 1], *flags)
        assert re.fullmatch(r"cluster_id: \d+\n", init.communicate(timeout=TIMEOUT_S)[0])
    assert init.returncode == 0
    nodes.wait_for_log(0, "with 4 nodes and 7 slots")
    ApiClient([nodes.get_url(3)]).write_updates([PUT])


def test_emptied_seed_waits_for_its_cluster_and_refuses_init(nodes):
    for index in range(3):
        nodes.start_node(index, [0], *NO_DELAY, "--expect-nodes", "3")
    nodes.found_cluster(0)
    ApiClient([nodes.get_url(0)]).write_updates([PUT])
    nodes.administer_nodes(0, "list", "--wait")
    assert_error(nodes.run_init(1), "cluster_exists: this node already belongs to the cluster")
    for index in (1, 2):
        nodes.kill_node(index)
    nodes.erase_node(0)
    nodes.start_node(0, [0], *NO_DELAY)
    wait_for_health_message(nodes, 0, "it is waiting too")
    url = nodes.get_url(0)
    paths = (
        "/healthz",
        "/v1/status",
        "/v1/tree?consistency=local&min_version=0",
        "/v1/tree/links",
        "/v1/watch",
    )
    responses = [send_request(url, path) for path in paths]
    responses.append(send_request(url, "/v1/updates", json.dumps({"updates": [PUT]})))
    for response in responses:
        assert response.status == 503 and "spantree cluster init" in response.text
    assert [send_request(url, path).status for path in ("/livez", "/metrics")] == [200, 200]
    for index in (1, 2):
        nodes.start_node(index, [0])
    assert nodes.read_total_cost(0) == "2.5"
    assert_error(nodes.run_init(0), "cluster_exists")


def test_init_is_refused_if_another_seed_has_heard_from_a_cluster(nodes):
    for index, role in ((1, "gateway"), (2, "auto")):
        nodes.start_node(index, [1, 2], *NO_DELAY, "--role", role)
    nodes.found_cluster(2)
    nodes.administer_nodes(2, "remove", nodes.get_address(1), "--wait")
    nodes.erase_node(1)
    nodes.start_node(1, [0, 1], *NO_DELAY)
    wait_for_health_message(nodes, 1, "add that address to --seeds")
    for index in (0, 3):
        nodes.start_node(index, [0, 1], *NO_DELAY)
    for index in (3, 1, 0):
        assert_error(nodes.run_init(index), f"{nodes.get_address(1)} has heard from a member")


@pytest.mark.parametrize("seeds", [[0], [1]])
def test_init_is_refused_until_a_directory_with_data_is_emptied(nodes, seeds):
    nodes.start_node(1, [1], *NO_DELAY)
    nodes.found_cluster(1)
    nodes.kill_node(1)
    shutil.rmtree(nodes.directory / "1/gateway")
    flags = (*NO_DELAY, "--expect-nodes", "2")
    for index in range(2):
        nodes.start_node(index, seeds, *flags)
    assert_error(nodes.run_init(0), f"cluster_exists: data directory {nodes.directory / '1'}")
    nodes.erase_node(1)
    nodes.start_node(1, seeds, *flags)
    nodes.found_cluster(0)


def test_request_of_an_ended_command_founds_no_cluster(nodes):
    nodes.start_node(0, [0, 1], *NO_DELAY)
    wait_for_health_message(nodes, 0, "it is waiting too")
    assert_error(nodes.run_init(0, "--timeout", 0.3), "waiting for seed")
    nodes.start_node(1, [0, 1], *NO_DELAY)
    wait_for_health_message(nodes, 0, f"{nodes.get_address(1)}: it is waiting too")
    # Node 1 opens its HTTP port after its peer port.
    wait_for_health_message(nodes, 1, "it is waiting too")

    nodes.processes[1].send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, nodes.processes[1].pid, os.WSTOPPED)
    connection = open_connection(nodes.get_url(1))
    connection.request("POST", "/v1/admin/init?request_id=1")
    connection.close()
    nodes.processes[1].send_signal(signal.SIGCONT)
    wait_until(
        lambda: "/v1/admin/init" in send_request(nodes.get_url(1), "/metrics").text,
        "the node has handled the request",
    )
    # This would get cluster_exists after an earlier founding.
    nodes.found_cluster(1)


def test_fixed_roles_without_a_forest_found_no_cluster(nodes):
    nodes.start_node(0, [0], *NO_DELAY, "--role", "log+shard")
    assert_error(nodes.run_init(0), "has the role forest")
    for query in ("", "?request_id=4294967296"):
        response = send_request(nodes.get_url(0), f"/v1/admin/init{query}", "")
        assert response.status == 400 and "request_id" in response.text


def test_init_needs_the_admin_token(nodes, tmp_path):
    authority = tmp_path / "authority"
    assert run_command("security", "init", "--dir", authority).returncode == 0
    nodes.start_node(0, [0], *NO_DELAY, "--security-dir", authority / "hosts/localhost")
    arguments = ["cluster", "init", "--endpoints", f"localhost:{nodes.base_port}"]
    arguments += ["--ca-file", authority / "ca.crt"]
    assert_error(run_command(*arguments), "unauthenticated")
    assert_error(run_command(*arguments, "--token-file", authority / "write.token"), "forbidden")
    assert run_command(*arguments, "--token-file", authority / "admin.token").returncode == 0


@pytest.mark.parametrize("is_from_first_release", [False, True])
def test_local_cluster_is_not_founded_again(start_cluster, is_from_first_release):
    cluster = start_cluster(1)
    cluster.client.write_updates([PUT])
    cluster.stop()
    path = cluster.directory / "cluster.json"
    if is_from_first_release:
        description = json.loads(path.read_text())
        del description["founded"]
        path.write_text(json.dumps(description))
    saved_directory = (cluster.directory / "node-0").rename(cluster.directory / "saved")
    flags = ("--data-dir", cluster.directory, "--base-port", cluster.base_port)
    assert_error(run_command("cluster", "up", *flags), "no node directory holds its data")
    saved_directory.rename(cluster.directory / "node-0")
    cluster.start()
    assert cluster.run_json_command("total")["total_cost"] == "2.5"


def test_local_cluster_completes_an_interrupted_founding(start_cluster, tmp_path):
    directory = tmp_path / "cluster-0"
    directory.mkdir()
    (directory / "node-1").touch()
    flags = ("--data-dir", directory, "--nodes", 2, "--base-port", find_free_ports(4))
    assert_error(run_command("cluster", "up", *flags), "node 1 exited")
    for name in ("node-1", "node-1.log"):
        (directory / name).unlink()
    start_cluster(2).client.write_updates([PUT])

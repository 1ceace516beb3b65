"""The contract of `spantree cluster up` and `spantree node`."""

import contextlib
import fcntl
import itertools
import json
import shutil
import signal
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from api_client import ApiClient, send_request
from cluster_processes import (
    BINARY,
    REPOSITORY,
    TIMEOUT_S,
    Cluster,
    find_free_ports,
    is_port_free,
    is_process_running,
    run_command,
    wait_until,
)


def assert_error(result, expected_message):
    assert result.returncode == 1
    assert result.stderr.startswith("error: ") and expected_message in result.stderr


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_cluster_file_describes_the_nodes_and_a_signal_stops_them(start_cluster, signal_number):
    cluster = start_cluster(3, "--roles", "log+forest,shard,gateway", "--history-size", "2MiB")
    assert [node["roles"] for node in cluster.nodes] == [["log", "forest"], ["shard"], []]
    for node_id, node in enumerate(cluster.nodes):
        assert node["id"] == node_id
        assert node["http"] == f"http://127.0.0.1:{cluster.base_port + node_id}"
        assert Path(node["data_dir"]).is_dir()
        assert Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1] == node["command"]
        assert node["command"][-2:] == ["--history-size", str(2 << 20)]
    cluster.write_random_updates()
    cluster.verify_state()
    assert cluster.stop(signal_number) == 0
    assert not any(is_process_running(node["pid"]) for node in cluster.nodes)


def test_nodes_end_when_the_supervisor_is_killed(start_cluster):
    cluster = start_cluster(1)
    cluster.stop(signal.SIGKILL)
    wait_until(lambda: is_port_free(cluster.base_port), "the node has ended")


def test_directory_is_reopened_only_once_and_with_its_node_count(start_cluster):
    cluster = start_cluster(2)
    cluster.write_random_updates()
    arguments = ["cluster", "up", "--data-dir", cluster.directory, "--base-port", cluster.base_port]
    assert_error(run_command(*arguments, "--nodes", 2), "in use by another process")
    assert_error(run_command(*cluster.nodes[0]["command"][1:]), "in use by another process")
    cluster.stop()
    assert_error(run_command(*arguments, "--nodes", 3), "--nodes is 3, but the cluster in")
    cluster.start()
    cluster.verify_state()


def test_copy_on_another_base_port_never_lists_the_original_urls(start_cluster, tmp_path):
    original = start_cluster(3)
    original.stop()
    check_first_answers_list_own_urls(
        Cluster(shutil.copytree(original.directory, tmp_path / "copy"), 3)
    )


def store_urls_only_in_log(original: Cluster) -> None:
    original.stop()
    paths = original.directory.glob("node-*/gateway/membership*")
    # Hard links keep the files' identity, so the directories do not count as copies.
    memberships = {path: original.directory / f"saved-{index}" for index, path in enumerate(paths)}
    for path, saved_path in memberships.items():
        saved_path.hardlink_to(path)
    original.base_port = find_free_ports(2 * len(original.nodes))
    original.start()
    wait_until(
        lambda: all(url.encode() in min(memberships).read_bytes() for url in original.endpoints),
        "the cluster map has the URLs of the second base port",
    )
    original.stop()
    # A stop between the commit of the URLs and the update of these files leaves this state.
    for path, saved_path in memberships.items():
        saved_path.replace(path)


def test_urls_that_only_the_log_has_are_replaced_too(start_cluster, tmp_path) -> None:
    original = start_cluster(3)
    store_urls_only_in_log(original)
    check_first_answers_list_own_urls(
        Cluster(shutil.copytree(original.directory, tmp_path / "copy"), 3)
    )


def fail_start_on_another_base_port(cluster: Cluster) -> None:
    """The start rewrites cluster.json, but the locks keep its nodes from changing any file."""
    base_port = find_free_ports(2 * len(cluster.nodes))
    logs = {path: path.read_bytes() for path in cluster.directory.glob("node-*.log")}
    with contextlib.ExitStack() as stack:
        for path in cluster.directory.glob("node-*/lock"):
            fcntl.flock(stack.enter_context(path.open()), fcntl.LOCK_EX)
        arguments = ["--data-dir", cluster.directory, "--base-port", base_port]
        assert_error(run_command("cluster", "up", *arguments), "in use by another process")
    # The fixture rejects any error in these logs, also the expected ones of this start.
    for path, content in logs.items():
        path.write_bytes(content)


def test_logged_urls_are_replaced_after_further_starts(start_cluster) -> None:
    cluster = start_cluster(5, "--roles", "log+forest+shard,log,log,gateway,gateway")
    store_urls_only_in_log(cluster)
    for _ in range(2):
        fail_start_on_another_base_port(cluster)
    nodes = json.loads((cluster.directory / "cluster.json").read_text())["nodes"]
    expected_urls = [node["http"] for node in nodes]
    with contextlib.ExitStack() as stack:
        # Node 4 stays down, so the cluster map keeps its logged URL.
        for node in nodes[:4]:
            stack.callback(stack.enter_context(subprocess.Popen(node["command"])).kill)
        path = cluster.directory / "node-0/gateway/membership"
        wait_until(lambda: expected_urls[0].encode() in path.read_bytes(), "the map is current")
        answer = ApiClient(expected_urls[:1]).fetch_json("/v1/endpoints")
        assert answer["endpoints"] == expected_urls


def test_cluster_file_drops_the_urls_before_the_stored_one(start_cluster) -> None:
    cluster = start_cluster(1)
    paths = [
        cluster.directory / "node-0/gateway" / name for name in ("membership", "membership-copy")
    ]
    for _ in range(3):
        url = cluster.endpoints[0]
        wait_until(
            lambda url=url: all(url.encode() in path.read_bytes() for path in paths),
            f"the membership files have {url}",
        )
        cluster.stop()
        cluster.base_port = find_free_ports(2)
        cluster.start()
        assert cluster.nodes[0]["former_http"] == [url]


def check_first_answers_list_own_urls(copy: Cluster) -> None:
    expected_urls = [f"http://127.0.0.1:{copy.base_port + index}" for index in range(3)]

    def fetch_first_answer(url, path):
        responses = []

        def try_fetch():
            with contextlib.suppress(OSError):
                responses.append(send_request(url, path))
            return responses and responses[-1].status == 200

        wait_until(try_fetch, f"{url} answers {path}")
        return json.loads(responses[-1].text)

    with ThreadPoolExecutor(4) as executor:
        answers = executor.map(fetch_first_answer, expected_urls, ["/v1/endpoints"] * 3)
        node_list = executor.submit(fetch_first_answer, expected_urls[0], "/v1/admin/nodes")
        try:
            copy.start()
            for url, answer in zip(expected_urls, answers):
                assert (answer["own_endpoint"], answer["endpoints"]) == (url, expected_urls)
            assert [node["http"] for node in node_list.result()["nodes"]] == expected_urls
        finally:
            copy.stop()


def test_node_refuses_the_directory_of_another_node(start_cluster):
    cluster = start_cluster(2)
    cluster.stop()
    command = cluster.nodes[0]["command"]
    command[command.index("--data-dir") + 1] = cluster.nodes[1]["data_dir"]
    message = "has address 127.0.0.1:{}, but this process has address 127.0.0.1:{}"
    peer_port = cluster.base_port + 2
    assert_error(run_command(*command[1:]), message.format(peer_port + 1, peer_port))


def test_occupied_port_is_reported(tmp_path):
    base_port = find_free_ports(4)
    with socket.create_server(("127.0.0.1", base_port)):
        message = f"{base_port}: Address already in use"
        cluster_arguments = ["cluster", "up", "--nodes", 1, "--base-port", base_port]
        assert_error(run_command(*cluster_arguments, "--data-dir", tmp_path / "cluster"), message)
        node_arguments = ["node", "--seeds", "127.0.0.1", "--peer-port", base_port]
        assert_error(run_command(*node_arguments, "--data-dir", tmp_path / "node"), message)


@pytest.mark.parametrize(
    "flags, expected_message",
    [
        ("--seeds 127.0.0.1:{0},127.0.0.1:{0}", "twice"),
        ("--seeds 127.0.0.1:{0},,127.0.0.1:{1}", '--seeds "" is not HOST or HOST:PORT'),
        ("--seeds 127.0.0.1:70000", "is not HOST or HOST:PORT"),
        ("--seeds 127.0.0.1:{0} --role log+shrad", 'unknown role "shrad"'),
        ("--seeds 127.0.0.1:{0} --zone <a>", '--zone "<a>" is invalid'),
        ("--seeds 127.0.0.1:{0} --connect-to 127.0.0.1:{1}", "is not ADDRESS=ADDRESS"),
    ],
)
def test_inconsistent_flags_create_no_directory(tmp_path, flags, expected_message):
    base_port = find_free_ports(2)
    arguments = flags.format(base_port, base_port + 1).split()
    assert_error(run_command("node", "--data-dir", tmp_path / "node", *arguments), expected_message)
    assert not (tmp_path / "node").exists()


def test_zero_broadcast_saving_is_refused(tmp_path):
    flags = ["--seeds", f"127.0.0.1:{find_free_ports(1)}", "--min-broadcast-saving", 0]
    result = run_command("node", "--data-dir", tmp_path / "node", *flags)
    assert result.returncode != 0 and "--min-broadcast-saving: Value 0" in result.stderr


def test_nodes_form_a_cluster_from_flags_alone(tmp_path):
    base_port = find_free_ports(6)
    peers = ",".join(f"localhost:{base_port + 3 + node_id}" for node_id in range(3))
    processes = [
        subprocess.Popen(
            [BINARY, "node", "--data-dir", tmp_path / str(node_id)]
            + ["--seeds", peers, "--http-port", str(base_port + node_id)]
            + ["--peer-port", str(base_port + 3 + node_id)]
        )
        for node_id in range(3)
    ]
    try:
        result = run_command("cluster", "init", "--endpoints", f"127.0.0.1:{base_port + 2}")
        assert result.returncode == 0, result.stderr
        client = ApiClient([f"http://127.0.0.1:{base_port + node_id}" for node_id in range(3)])
        client.write_updates([{"op": "put", "link_id": 1, "site_a": 1, "site_b": 2, "cost": "2.5"}])
        assert client.fetch_json("/v1/tree")["total_cost"] == "2.5"
    finally:
        for process in processes:
            process.terminate()
        exit_statuses = [process.wait(TIMEOUT_S) for process in processes]
    assert exit_statuses == [0, 0, 0]


def test_demo_runs_to_its_verification():
    base_port = find_free_ports(12)
    command = [sys.executable, REPOSITORY / "scripts/demo.py", f"--base-port={base_port}"]
    result = subprocess.run([*command, "--duration=3"], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert "$ spantree verify" in result.stdout
    assert all(is_port_free(base_port + index) for index in range(12))


def test_url_replacement_spares_the_next_owner_of_a_former_url(nodes):
    urls = [nodes.get_url(index) for index in range(2)]
    nodes.start_node(0, [0], "--replace-url", f"0={urls[1]}={urls[0]}")
    nodes.found_cluster(0)
    nodes.start_node(1, [0])
    client = ApiClient(urls[:1])

    def fetch_endpoints():
        return client.fetch_json("/v1/endpoints")["endpoints"]

    wait_until(lambda: len(fetch_endpoints()) == 2, "node 1 has joined")
    assert fetch_endpoints() == urls
    assert [node["http"] for node in client.fetch_json("/v1/admin/nodes")["nodes"]] == urls


def test_url_replacement_of_a_drained_node_applies_to_no_other(start_cluster, tmp_path):
    original = start_cluster(2, "--roles", "log+forest+shard,gateway")
    former_url = original.endpoints[1]
    original.stop()
    moved = Cluster(original.directory, 2, original.flags)
    with contextlib.ExitStack() as stack:
        stack.callback(moved.stop)
        moved.start()
        command = [BINARY, "node", "--data-dir", tmp_path / "joining"]
        command += ["--http-port", str(original.base_port + 1)]
        command += ["--peer-port", str(find_free_ports(1))]
        for flag, value in itertools.pairwise(moved.nodes[0]["command"]):
            if flag in ("--seeds", "--connect-to", "--cluster-name"):
                command += [flag, value]
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        client = ApiClient(moved.endpoints[:1])

        def fetch_endpoints():
            return client.fetch_json("/v1/endpoints")["endpoints"]

        wait_until(lambda: len(fetch_endpoints()) == 3, "node 2 has joined")
        moved.run_json_command("nodes", "drain", 1)
        wait_until(lambda: len(fetch_endpoints()) == 2, "node 1 is drained")
        assert fetch_endpoints() == [moved.endpoints[0], former_url]


def add_redirections(redirections, *command):
    return ["sh", "-c", f'exec "$@" {redirections}', "sh", *map(str, command)]


def test_closed_standard_error_fails_no_command(start_cluster):
    cluster = start_cluster(1)
    cluster.write_random_updates()
    command = add_redirections("2>&-", BINARY, "export", "--endpoints", cluster.endpoints[0])
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert (result.returncode, result.stdout) == (0, cluster.run_client_command("export").stdout)


@pytest.mark.parametrize("redirections, descriptors", [("2>&-", "2"), ("<&- >&- 2>&-", "012")])
def test_no_file_of_a_node_takes_a_standard_descriptor(start_cluster, redirections, descriptors):
    cluster = start_cluster(1)
    cluster.stop()
    with subprocess.Popen(add_redirections(redirections, *cluster.nodes[0]["command"])) as node:
        try:
            cluster.write_random_updates()
            paths = {Path(f"/proc/{node.pid}/fd/{number}").resolve() for number in descriptors}
            assert paths == {Path("/dev/null")}
        finally:
            node.terminate()
    assert node.returncode == 0

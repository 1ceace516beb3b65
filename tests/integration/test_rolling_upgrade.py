"""Upgrades from `spantree` to a build that also supports the next protocol version, whose messages
and checkpoints `spantree` cannot read (tests/next_release)."""

import json
import shutil
import socket
import struct
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from api_client import ApiClient, send_request
from cluster_processes import (
    BINARY,
    NEXT_RELEASE_BINARY,
    TIMEOUT_S,
    copy_as_disk_image,
    restore_disk_image,
    run_command,
    wait_until,
)
from file_origins import compute_checksum

MIN_VERSION = 6
VERSION = 7
NEXT_VERSION = VERSION + 1
NEXT_VERSION_MARKER = b"encoded with the next protocol version"
REFUSAL = (
    f"has protocol version {NEXT_VERSION}, but this program supports only protocol versions"
    f" {MIN_VERSION} to {VERSION}; use a later release"
)


@contextmanager
def run_verified_load(cluster):
    """Writes without a pause, and compares the tree with the model after each write."""
    is_finished = threading.Event()

    def write_and_verify():
        while not is_finished.is_set():
            cluster.write_random_updates(50)
            cluster.verify_state()

    with ThreadPoolExecutor() as executor:
        future = executor.submit(write_and_verify)
        try:
            yield
        finally:
            is_finished.set()
        future.result()


def create_client(cluster):
    """For a thread other than that of the load."""
    return ApiClient(cluster.endpoints)


def replace_binaries(cluster, node_ids, binary):
    """Odd nodes lose their power instead of being stopped."""
    for node_id in node_ids:
        (cluster.kill_node if node_id % 2 else cluster.stop_node)(node_id)
        cluster.restart_with_binary(node_id, binary)
        client = ApiClient([cluster.endpoints[node_id]])
        client.fetch_json("/healthz")
        entry = client.fetch_json("/v1/admin/nodes")["nodes"][node_id]
        assert entry["max_protocol_version"] == (VERSION if binary == BINARY else NEXT_VERSION)


def upgrade_cluster(cluster):
    replace_binaries(cluster, range(cluster.node_count), NEXT_RELEASE_BINARY)
    assert cluster.run_json_command("cluster", "finalize-upgrade") == {
        "previous_protocol_version": VERSION,
        "protocol_version": NEXT_VERSION,
    }


def wait_for_checkpoints(cluster):
    """Returns once every replica has written a checkpoint after the call."""
    client = create_client(cluster)
    version = client.fetch_json("/v1/status")["version"]
    wait_until(lambda: client.fetch_json("/v1/status")["truncated_version"] > version, "truncation")


def read_files(directory):
    files = {}
    for path in Path(directory).rglob("*"):
        with suppress(FileNotFoundError, IsADirectoryError):  # The node may be running.
            files[path] = path.read_bytes()
    return files


def has_next_format(directory):
    return any(NEXT_VERSION_MARKER in content for content in read_files(directory).values())


def get_peer_address(cluster, node_id):
    command = cluster.nodes[node_id]["command"]
    return "127.0.0.1", int(command[command.index("--peer-port") + 1])


def receive_log_message(cluster, node_id):
    """Returns the first message that a log service sends to that of this stopped node."""
    with socket.create_server(get_peer_address(cluster, node_id)) as listener:
        listener.settimeout(TIMEOUT_S)
        while True:
            with listener.accept()[0] as connection, suppress(ConnectionError):
                connection.settimeout(TIMEOUT_S)
                stream = connection.makefile("rb")
                if stream.read(56)[36:48] == struct.pack("<III", 0, node_id, 0):
                    return stream.read(struct.unpack("<I12x", stream.read(16))[0])


def run_refused_node(cluster, node_id):
    """Runs the stopped node with the earlier binary. Returns its error."""
    result = run_command(*cluster.nodes[node_id]["command"][1:])
    assert result.returncode == 1, result.stderr
    return result.stderr


def fetch_protocol_metrics(endpoint):
    lines = send_request(endpoint, "/metrics").text.splitlines()
    samples = [line.split() for line in lines if line.startswith("spantree_node_")]
    return {name: float(value) for name, value in samples if "protocol" in name}


def test_upgrade_rollback_and_finalization_under_load(start_cluster):
    cluster = start_cluster(5, "--checkpoint-interval", "0.5")
    cluster.import_random_graph()
    with run_verified_load(cluster):
        replace_binaries(cluster, [0, 1, 2], NEXT_RELEASE_BINARY)
        refusal = cluster.run_client_command("cluster", "finalize-upgrade")
        assert refusal.returncode == 1
        rows = cluster.run_client_command("nodes", "list").stdout.splitlines()[1:6]
        assert [row.split()[-2] for row in rows] == ["6-8", "6-8", "6-8", "6-7", "6-7"]
        assert [f"node {index} (" in refusal.stderr for index in range(5)] == [0, 0, 0, 1, 1]

        replace_binaries(cluster, [3, 4], NEXT_RELEASE_BINARY)
        wait_for_checkpoints(cluster)
        assert not has_next_format(cluster.directory)
        cluster.kill_node(0)
        assert NEXT_VERSION_MARKER not in receive_log_message(cluster, 0)
        cluster.restart_node(0)
        create_client(cluster).wait_until_healthy()

        replace_binaries(cluster, [4, 3, 2, 1, 0], BINARY)
        assert (
            cluster.run_json_command("cluster", "finalize-upgrade")["protocol_version"] == VERSION
        )

        replace_binaries(cluster, range(5), NEXT_RELEASE_BINARY)
        with cluster.pause_node(2):
            cluster.run_json_command("cluster", "finalize-upgrade")
        wait_for_checkpoints(cluster)
        assert all(has_next_format(node["data_dir"]) for node in cluster.nodes)

        cluster.kill_node(0)
        assert NEXT_VERSION_MARKER in receive_log_message(cluster, 0)
        files = read_files(cluster.nodes[0]["data_dir"])
        assert REFUSAL in run_refused_node(cluster, 0)
        assert read_files(cluster.nodes[0]["data_dir"]) == files

        cluster.empty_data_directory(0)
        assert f"the cluster {REFUSAL}" in run_refused_node(cluster, 0)
        cluster.restart_node(0)
        create_client(cluster).wait_until_healthy()
    cluster.verify_links()
    for endpoint in cluster.endpoints:
        for path in ("/healthz", "/v1/status", "/v1/admin/nodes"):
            assert ApiClient([endpoint]).fetch_json(path)["protocol_version"] == NEXT_VERSION
        assert fetch_protocol_metrics(endpoint) == {
            "spantree_node_protocol_version": NEXT_VERSION,
            "spantree_node_min_protocol_version": MIN_VERSION,
            "spantree_node_max_protocol_version": NEXT_VERSION,
            "spantree_node_has_protocol_mismatch": 0,
        }


def test_node_that_was_down_during_the_finalization_needs_the_later_release(start_cluster):
    cluster = start_cluster(3, "--checkpoint-interval", "0.5")
    with run_verified_load(cluster):
        replace_binaries(cluster, range(3), NEXT_RELEASE_BINARY)
        cluster.kill_node(2)
        cluster.run_json_command("cluster", "finalize-upgrade")
        assert f"the cluster {REFUSAL}" in run_refused_node(cluster, 2)
        assert not has_next_format(cluster.nodes[2]["data_dir"])
        cluster.restart_node(2)
        wait_until(lambda: has_next_format(cluster.nodes[2]["data_dir"]), "node 2 is upgraded")
        create_client(cluster).wait_until_healthy()
    cluster.verify_links()


def test_version_returns_to_a_cluster_map_that_has_lost_it(start_cluster, tmp_path):
    """All files but one identity are from before the finalization."""
    cluster = start_cluster(3)
    cluster.write_random_updates()
    replace_binaries(cluster, range(3), NEXT_RELEASE_BINARY)
    directories = [Path(node["data_dir"]) for node in cluster.nodes]
    for node_id in range(3):
        cluster.kill_node(node_id)
    images = [copy_as_disk_image(each, tmp_path / each.name) for each in directories]
    for node_id in range(3):
        cluster.restart_node(node_id)
    cluster.run_json_command("cluster", "finalize-upgrade")
    wait_until(lambda: b"protocol version 8" in (directories[1] / "identity").read_bytes(), "raise")
    for node_id in range(3):
        cluster.kill_node(node_id)
    shutil.copy(directories[1] / "identity", images[1])
    for node_id in range(3):
        restore_disk_image(images[node_id], directories[node_id])
    for node_id in range(3):
        cluster.restart_node(node_id)
    wait_until(
        lambda: cluster.client.fetch_json("/v1/admin/nodes")["protocol_version"] == NEXT_VERSION,
        "the map has the version",
    )
    cluster.verify_state()


def test_version_outlasts_a_recovery_and_a_backup(start_cluster, tmp_path):
    cluster = start_cluster(3, "--checkpoint-interval", "0.2")
    upgrade_cluster(cluster)
    with run_verified_load(cluster):
        wait_for_checkpoints(cluster)
    cluster.client.wait_until_healthy()
    for node_id in range(3):
        cluster.kill_node(node_id)
    plan, directories = tmp_path / "plan", [node["data_dir"] for node in cluster.nodes]
    for action in (["plan", "--output"], ["apply"]):
        arguments = ("recover", *action, plan, *directories)
        assert REFUSAL in run_command(*arguments).stderr
        assert run_command(*arguments, binary=NEXT_RELEASE_BINARY).returncode == 0
    assert REFUSAL in run_refused_node(cluster, 0)
    for node_id in range(3):
        cluster.restart_node(node_id)
    cluster.client.wait_until_healthy()
    assert cluster.client.fetch_json("/v1/admin/nodes")["protocol_version"] == NEXT_VERSION

    def run_next_release(target, *arguments):
        endpoints = ",".join(target.endpoints)
        return run_command(*arguments, "--endpoints", endpoints, binary=NEXT_RELEASE_BINARY)

    backup = tmp_path / "backup"
    assert f"the cluster {REFUSAL}" in cluster.run_client_command("backup", tmp_path / "old").stderr
    assert run_next_release(cluster, "backup", backup).returncode == 0
    assert has_next_format(backup)
    target = start_cluster(1)
    assert f"manifest.json {REFUSAL}" in target.run_client_command("restore", backup).stderr
    assert "finalize-upgrade" in run_next_release(target, "restore", backup).stderr
    upgrade_cluster(target)
    result = run_next_release(target, "restore", backup, "--json")
    target.model, target.generator = cluster.model, cluster.generator
    target.model.version = json.loads(result.stdout)["version"]
    target.verify_state()
    target.verify_links()


def test_new_cluster_has_the_highest_version_of_all_its_founders(nodes):
    for seeds, binaries, expected_version in [
        ([0, 1], [NEXT_RELEASE_BINARY, BINARY], VERSION),
        ([2, 3], [NEXT_RELEASE_BINARY, NEXT_RELEASE_BINARY], NEXT_VERSION),
    ]:
        for index, nodes.binary in zip(seeds, binaries):
            nodes.start_node(index, seeds, "--founding-delay", "0.001")
        nodes.found_cluster(seeds[0])
        health = ApiClient([nodes.get_url(seeds[1])]).fetch_json("/healthz")
        assert health["protocol_version"] == expected_version

    nodes.binary = BINARY
    nodes.start_node(4, [2, 3])
    assert nodes.processes[4].wait(TIMEOUT_S) == 1
    nodes.wait_for_log(4, f"the cluster {REFUSAL}")
    assert len(nodes.administer_nodes(2, "list")) == 2


def test_connections_of_a_release_without_rolling_upgrades_are_named_as_a_mismatch(start_cluster):
    cluster = start_cluster(3)
    cluster_id = int(cluster.client.fetch_json("/v1/cluster-id")["cluster_id"])
    handshake = struct.pack("<8sQQQIIII", b"SPANWIRE", 4, cluster_id, 1, 2, 0, 0, 0)
    handshake += struct.pack("<Q", compute_checksum(handshake, seed=0))
    expected = "protocol version mismatch: node 2 supports protocol version 4, and this node"

    def fetch_after_handshake(path):
        with socket.create_connection(get_peer_address(cluster, 0), TIMEOUT_S) as connection:
            connection.sendall(handshake)
            assert connection.recv(1) == b""
        return send_request(cluster.endpoints[0], path).text

    cluster.kill_node(2)
    wait_until(lambda: f'"problems":["{expected}' in fetch_after_handshake("/v1/status"), "problem")
    assert "\nspantree_node_has_protocol_mismatch 1\n" in fetch_after_handshake("/metrics")
    cluster.kill_node(1)
    wait_until(lambda: expected in fetch_after_handshake("/healthz"), "/healthz names the versions")

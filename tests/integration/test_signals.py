"""SIGHUP reloads a node's credentials, and a fatal signal leaves a log line."""

import json
import os
import pty
import resource
import shutil
import signal
import subprocess
from datetime import datetime, timezone

import pytest
from authorities import append_ca_certificate, get_credential_flags, initialize_authority
from cluster_processes import BINARY, TIMEOUT_S, find_free_ports, run_command, wait_until


@pytest.fixture
def authority(tmp_path):
    return initialize_authority(tmp_path / "authority")


@pytest.fixture
def start_process():
    processes = []

    def start_with_cleanup(*command, **options):
        processes.append(subprocess.Popen(list(map(str, command)), text=True, **options))
        return processes[-1]

    yield start_with_cleanup
    for process in processes:
        process.kill()
        process.communicate()


def reload_cluster(cluster, expected="reloaded the certificates and tokens"):
    expected_count = cluster.read_logs().count(expected) + cluster.node_count
    cluster.signal_supervisor(signal.SIGHUP)
    wait_until(lambda: cluster.read_logs().count(expected) == expected_count, "all nodes log it")


def put_link(cluster, authority):
    path = cluster.directory / "graph.csv"
    path.write_text("link_id,site_a,site_b,cost\n1,2,3,4\n")
    flags = get_credential_flags(authority, "write")
    return cluster.run_json_command("import", path, *flags)["version"]


def test_sighup_and_user_signals_are_harmless_without_tls(start_cluster):
    cluster = start_cluster(2)
    for signal_number in (signal.SIGUSR1, signal.SIGUSR2):
        cluster.signal_supervisor(signal_number)
        os.kill(cluster.nodes[0]["pid"], signal_number)
    reload_cluster(cluster, "nothing to reload")
    wait_until(lambda: cluster.read_logs().count("ignored signal") == 2, "the node logs both")
    cluster.write_random_updates()
    cluster.verify_state()
    assert cluster.stop() == 0


def test_token_rotation_accepts_both_tokens_and_then_only_the_new_one(
    start_cluster, start_process, authority, tmp_path
):
    cluster = start_cluster(1, "--security-dir", str(authority / "hosts/localhost"))
    old_flags = get_credential_flags(shutil.copytree(authority, tmp_path / "old"), "write")
    command = [BINARY, "watch", "--from-version", 0, "--endpoints", cluster.endpoints[0]]
    watch = start_process(*command, *old_flags, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    (authority / "write.token").rename(authority / "write.token.old")
    initialize_authority(authority)
    reload_cluster(cluster)
    assert put_link(cluster, authority) == 1
    assert cluster.run_json_command("total", *old_flags)["version"] == 1
    assert watch.stdout.readline().startswith("version 0 to 1")

    (authority / "write.token.old").unlink()
    initialize_authority(authority)
    reload_cluster(cluster)
    assert "the token is unknown" in cluster.run_client_command("total", *old_flags).stderr
    assert "the token is unknown" in watch.communicate(timeout=TIMEOUT_S)[1]
    assert put_link(cluster, authority) == 2


def test_one_invalid_file_keeps_all_previous_credentials(start_cluster, authority, tmp_path):
    host_directory = authority / "hosts/localhost"
    cluster = start_cluster(1, "--security-dir", str(host_directory))
    other = initialize_authority(tmp_path / "other")
    command = ["openssl", "pkey", "-aes128", "-passout", "pass:secret", "-in", "node.key"]
    encrypted_key = subprocess.check_output(command, cwd=other / "hosts/localhost", text=True)
    for name, text in [
        ("node.key", (host_directory / "node.key").read_text()),
        ("node.key", encrypted_key),
        ("node.crt", ""),
        ("ca.crt", (authority / "ca.crt").read_text()),
        ("ca.crt", None),
        ("token-digests", "format version 1\nread 12"),
    ]:
        shutil.copytree(other / "hosts/localhost", host_directory, dirs_exist_ok=True)
        path = host_directory / name
        path.unlink() if text is None else path.write_text(text)
        reload_cluster(cluster, "the reload failed")
        assert name in cluster.read_logs().split("the reload failed")[-1]
        flags = get_credential_flags(authority, "read")
        assert cluster.run_json_command("total", *flags)["version"] == 0
    shutil.copytree(other / "hosts/localhost", host_directory, dirs_exist_ok=True)
    reload_cluster(cluster)
    assert put_link(cluster, other) == 1


def test_authority_is_replaced_without_an_outage(start_cluster, authority, tmp_path):
    host_directory = authority / "hosts/localhost"
    cluster = start_cluster(3, "--security-dir", str(host_directory))
    new_authority = tmp_path / "new"
    shutil.copytree(authority, new_authority, ignore=shutil.ignore_patterns("ca.*", "hosts"))
    initialize_authority(new_authority)
    for directory in (host_directory, authority):
        append_ca_certificate(directory / "ca.crt", new_authority)
    for version, names in enumerate([[], ["node.crt", "node.key"], ["ca.crt"]], start=1):
        for name in names:
            shutil.copy(new_authority / "hosts/localhost" / name, host_directory)
        reload_cluster(cluster)
        assert put_link(cluster, authority) == version

    cluster.kill_node(2)
    cluster.restart_node(2)
    assert put_link(cluster, new_authority) == 4
    flags = ["--endpoints", cluster.endpoints[2], *get_credential_flags(new_authority, "read")]
    wait_until(lambda: "version: 4" in run_command("total", *flags).stdout, "node 2 has rejoined")


@pytest.mark.parametrize(
    "signal_number, expected_status, expected_message",
    [
        (signal.SIGTERM, 0, "stopping on signal 15"),
        (signal.SIGSEGV, -11, "terminated by signal 11 (SIGSEGV)"),
        (signal.SIGALRM, -14, "terminated by signal 14 (SIGALRM)"),
        (signal.SIGXCPU, -24, "terminated by signal 24 (SIGXCPU)"),
    ],
)
def test_joining_node_reloads_and_logs_its_end(
    start_process, authority, tmp_path, signal_number, expected_status, expected_message
):
    port = find_free_ports(3)
    command = [BINARY, "node", "--data-dir", tmp_path / "data", "--log-format", "json"]
    command += ["--http-port", port, "--peer-port", port + 1, "--seeds", f"127.0.0.1:{port + 2}"]
    log_path = tmp_path / "node.log"
    with log_path.open("w") as log:
        node = start_process(*command, "--security-dir", authority / "hosts/localhost", stderr=log)
    resource.prlimit(node.pid, resource.RLIMIT_CORE, (0, 0))
    wait_until((tmp_path / "data").exists, "the node has started")
    node.send_signal(signal.SIGHUP)
    wait_until(lambda: "expires in 730 days" in log_path.read_text(), "the node has reloaded")
    node.send_signal(signal_number)
    assert node.wait(TIMEOUT_S) == expected_status
    entries = [json.loads(line) for line in log_path.read_text().splitlines()]
    (entry,) = [entry for entry in entries if entry["message"] == expected_message]
    age = datetime.now(timezone.utc) - datetime.fromisoformat(entry["time"])
    assert abs(age.total_seconds()) < TIMEOUT_S


def test_node_survives_sighup_while_it_reads_its_configuration(start_process, tmp_path):
    port = find_free_ports(3)
    config_path, log_path = tmp_path / "node.conf", tmp_path / "node.log"
    os.mkfifo(config_path)
    command = [BINARY, "node", "--data-dir", tmp_path / "data", "--config", config_path]
    command += ["--http-port", port, "--peer-port", port + 1, "--seeds", f"127.0.0.1:{port + 2}"]
    with log_path.open("w") as log:
        node = start_process(*command, stderr=log)
    with config_path.open("w"):  # Returns once the node has opened the FIFO.
        node.send_signal(signal.SIGHUP)
    # The node continues, and refuses the file because it is not seekable.
    assert node.wait(TIMEOUT_S) == 1
    assert f"error: {config_path}" in log_path.read_text()


def test_cluster_stops_when_its_terminal_is_closed(start_process, tmp_path):
    controller, terminal = pty.openpty()
    command = ["setsid", "--ctty", BINARY, "cluster", "up", "--nodes", 1, "--data-dir", tmp_path]
    command += ["--base-port", find_free_ports(2)]
    process = start_process(*command, stdin=terminal, stdout=subprocess.PIPE, stderr=terminal)
    os.close(terminal)
    assert process.stdout.readline().startswith("ready")
    os.close(controller)
    assert process.wait(TIMEOUT_S) == 0

"""TLS, tokens and safe defaults, checked with Python's TLS client and with the CLI."""

import http.client
import re
import shutil
import socket
import ssl
from contextlib import closing

import pytest
from authorities import get_credential_flags, initialize_authority, read_token
from cluster_processes import REPOSITORY, TIMEOUT_S, Cluster, run_command, wait_until

TOKEN_LEVELS = ["read", "write", "admin"]


def assert_error(result, expected_message):
    assert result.returncode != 0 and expected_message in result.stderr, result.stderr


@pytest.fixture(scope="module")
def authority(tmp_path_factory):
    return initialize_authority(tmp_path_factory.mktemp("security") / "authority")


@pytest.fixture(scope="module")
def cluster(authority):
    flags = ["--security-dir", str(authority / "hosts/localhost")]
    cluster = Cluster(authority.parent / "cluster", 3, flags)
    cluster.start()
    yield cluster
    assert cluster.stop() == 0
    public_text = cluster.read_logs() + (cluster.directory / "cluster.json").read_text()
    assert not any(read_token(authority, level) in public_text for level in TOKEN_LEVELS)


def test_init_creates_private_files_and_adds_a_host_later(tmp_path):
    directory = initialize_authority(tmp_path / "authority", "a")
    contents = {path: path.read_text() for path in directory.rglob("*") if path.is_file()}
    initialize_authority(directory, "b.example.com,10.0.0.2")
    assert all(path.read_text() == text for path, text in contents.items())
    assert all(path.stat().st_mode & 0o077 == 0 for path in [directory, *directory.rglob("*")])
    host_text = "".join(path.read_text() for path in directory.glob("hosts/b.example.com/*"))
    assert contents[directory / "ca.crt"] in host_text
    for secret in [directory / "ca.key", *directory.glob("*.token")]:
        assert contents[secret].strip() not in host_text

    arguments = ["security", "init", "--dir", directory]
    assert_error(run_command(*arguments, "../c"), "neither a DNS name nor an IP address")
    (directory / "ca.key").unlink()
    assert_error(run_command(*arguments, "c"), "ca.key")
    assert not (directory / "hosts/c").exists()


def test_init_resumes_after_an_interruption_and_never_replaces_a_key(tmp_path, authority):
    key = (authority / "ca.key").read_text()
    certificate = (authority / "ca.crt").read_text()
    (tmp_path / "ca.key").write_text(key)
    assert_error(run_command("security", "init", "--dir", tmp_path), "ca.crt")
    (tmp_path / "ca.crt.pending").write_text(certificate)
    initialize_authority(tmp_path, "a")
    assert (tmp_path / "ca.key").read_text() == key
    assert (tmp_path / "ca.crt").read_text() == certificate


def test_node_refuses_to_start_unprotected_or_with_invalid_files(tmp_path, authority):
    arguments = ["node", "--data-dir", tmp_path / "data", "--seeds", "127.0.0.1:1"]
    assert_error(run_command(*arguments, "--listen", "0.0.0.0"), "needs --security-dir")
    assert_error(run_command(*arguments, "--security-dir", authority), "under hosts/")
    host_directory = initialize_authority(tmp_path / "other") / "hosts/localhost"
    arguments += ["--security-dir", host_directory]
    assert_error(run_command(*arguments, "--insecure"), "excludes")
    digests_path = host_directory / "token-digests"
    digests_path.write_text(digests_path.read_text().replace("version 1", "version 2"))
    assert_error(run_command(*arguments), 'token-digests is not "format version 1"')
    digests_path.write_text("")
    assert_error(run_command(*arguments), "token-digests is empty")
    shutil.copy(authority / "ca.crt", host_directory)
    assert_error(run_command(*arguments), "is not valid under ca.crt")
    (host_directory / "node.key").chmod(0o644)
    assert_error(run_command(*arguments), "accessible to all users")
    assert not (tmp_path / "data").exists()


def test_every_route_needs_its_token(cluster, authority):
    context = ssl.create_default_context(cafile=authority / "ca.crt")
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    router = (REPOSITORY / "src/http/router.cc").read_text()
    routes = re.findall(r'\{"([A-Z]+)",\s+"(/v1/[^"]*|/metrics)"', router)
    routes.remove(("GET", "/v1/cluster-id"))
    connection = http.client.HTTPSConnection("localhost", cluster.base_port, context=context)
    with closing(connection):
        # The one public route reveals only the id.
        connection.request("GET", "/v1/cluster-id")
        assert re.fullmatch(rb'\{"cluster_id":"\d+"\}\n', connection.getresponse().read())
    assert len(routes) >= 10
    for method, path in routes:
        is_read = path.startswith("/v1/snapshots") or path.endswith(
            ("queries", "/what-if", "/sites/links", "/subtrees", "/connecting-subtree")
        )
        is_write = method != "GET" and not is_read
        required_index = 2 if path.startswith("/v1/admin/") else int(is_write)
        statuses = []
        for token in ["unknown", *(read_token(authority, level) for level in TOKEN_LEVELS)]:
            connection = http.client.HTTPSConnection(
                "localhost", cluster.base_port, context=context
            )
            with closing(connection):
                # The parameter makes a permitted request fail before it has an effect.
                target = re.sub(r"\{\w+\}", "1", path) + "?unknown=1"
                connection.request(method, target, headers={"Authorization": f"Bearer {token}"})
                statuses.append(connection.getresponse().status)
        assert statuses == [401] + [403] * required_index + [400] * (3 - required_index), path


def test_commands_run_the_main_job_over_https(cluster, authority, tmp_path, monkeypatch):
    workload = ["random", "--sites", 20_000, "--seed", 1]
    assert run_command("generate", *workload, "--output-dir", tmp_path).returncode == 0
    flags = get_credential_flags(authority, "write")
    cluster.run_json_command("import", tmp_path / "graph.csv", *flags)
    load = ["--duration", 1, "--update-rate", 2000, "--query-rate", 1000, "-o", tmp_path / "run"]
    cluster.run_json_command("bench", *workload, *load, *flags)
    monkeypatch.setenv("SPANTREE_CA_FILE", str(authority / "ca.crt"))
    monkeypatch.setenv("SPANTREE_TOKEN", read_token(authority, "read"))
    assert cluster.run_json_command("verify", "--run", tmp_path / "run")["link_count"] > 19_000


def test_backup_and_restore_run_over_https(cluster, authority, tmp_path, start_cluster):
    flags = get_credential_flags(authority, "admin")
    (tmp_path / "graph.csv").write_text("link_id,site_a,site_b,cost\n1,2,3,4.5\n")
    cluster.run_json_command("import", tmp_path / "graph.csv", *flags)
    backup = tmp_path / "backup"
    write_flags = get_credential_flags(authority, "write")
    assert_error(cluster.run_client_command("backup", backup, *write_flags), "admin token")
    cluster.run_json_command("backup", backup, *flags)
    token = read_token(authority, "admin").encode()
    assert not any(token in path.read_bytes() for path in backup.iterdir())

    restored = start_cluster(1, *cluster.flags)
    assert_error(restored.run_client_command("restore", backup, *write_flags), "admin token")
    restored.run_json_command("restore", backup, *flags)
    expected, actual = (
        sorted(each.run_client_command("export", *flags).stdout.split())
        for each in (cluster, restored)
    )
    assert actual == expected and "1,2,3,4.5" in actual


def test_client_reports_each_wrong_credential(cluster, authority, tmp_path):
    def run_status(endpoint, *flags):
        return run_command("status", "--timeout", 0, "--endpoints", endpoint, *flags)

    address = f"127.0.0.1:{cluster.base_port}"
    other_flags = get_credential_flags(initialize_authority(tmp_path / "other"), "admin")
    flags = get_credential_flags(authority, "read")
    assert_error(run_status(address), "serves only HTTPS")
    assert_error(run_status(address, *flags[:2]), "needs the read token")
    assert_error(run_status(address, *flags[:2], *other_flags[2:]), "the token is unknown")
    assert_error(run_status(address, *other_flags), "certificate verify failed")
    assert_error(run_status(f"https://{address}", *flags[2:]), "certificate verify failed")
    assert_error(run_status(address, "--token-file", authority / "ca.crt"), "not hold a token")


def test_node_refuses_tls_1_2(cluster, authority):
    context = ssl.create_default_context(cafile=authority / "ca.crt")
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    with socket.create_connection(("127.0.0.1", cluster.base_port), TIMEOUT_S) as connection:
        with pytest.raises(ssl.SSLError, match="PROTOCOL_VERSION"):
            context.wrap_socket(connection, server_hostname="localhost")


def test_peer_port_needs_a_certificate_of_this_cluster(cluster, authority, tmp_path):
    other_host = initialize_authority(tmp_path / "other") / "hosts/localhost"
    context = ssl.create_default_context(cafile=authority / "ca.crt")
    for expected_alert in ["CERTIFICATE_REQUIRED", "UNKNOWN_CA"]:
        address = ("127.0.0.1", cluster.base_port + cluster.node_count)
        connection = socket.create_connection(address, TIMEOUT_S)
        with context.wrap_socket(connection, server_hostname="localhost") as tls_connection:
            with pytest.raises(ssl.SSLError, match=expected_alert):
                tls_connection.recv(1)
        context.load_cert_chain(other_host / "node.crt", other_host / "node.key")
    wait_until(lambda: "did not return a certificate" in cluster.read_logs(), "a node logs it")

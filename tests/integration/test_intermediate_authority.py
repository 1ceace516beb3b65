"""A cluster whose CA is one of two intermediate CAs under the same root."""

import re
import shutil
import socket
import ssl
from urllib.request import Request, urlopen

import pytest
import spantree
from authorities import (
    append_ca_certificate,
    create_external_authority,
    get_credential_flags,
    read_token,
)
from cluster_processes import TIMEOUT_S, wait_until


@pytest.fixture
def authorities(tmp_path):
    root = create_external_authority(tmp_path / "root", validity_days=10)
    authorities = {"root": root}
    for name, validity_days in [("own", 20), ("sibling", 5)]:
        authority = create_external_authority(tmp_path / name, root, validity_days)
        append_ca_certificate(authority / "hosts/localhost/node.crt", authority)
        authorities[name] = authority
    return authorities


@pytest.mark.parametrize("trusted_names", [["own"], ["own", "root"], ["root"]], ids="+".join)
def test_nodes_admit_only_their_own_authority(start_cluster, authorities, trusted_names):
    own = authorities["own"]
    certificates = [(authorities[name] / "ca.crt").read_text() for name in trusted_names]
    (own / "hosts/localhost/ca.crt").write_text("".join(certificates))
    cluster = start_cluster(2, "--security-dir", str(own / "hosts/localhost"))
    assert cluster.run_json_command("total", *get_credential_flags(own, "read"))["version"] == 0

    sibling_host = authorities["sibling"] / "hosts/localhost"
    context = ssl.create_default_context(cafile=authorities["root"] / "ca.crt")
    context.load_cert_chain(sibling_host / "node.crt", sibling_host / "node.key")
    connection = socket.create_connection(("127.0.0.1", cluster.base_port + 2), TIMEOUT_S)
    with context.wrap_socket(connection, server_hostname="localhost") as peer_connection:
        with pytest.raises(ssl.SSLError, match="UNKNOWN_CA"):
            peer_connection.recv(1)
    wait_until(lambda: "issuer is not in ca.crt" in cluster.read_logs(), "the node logs the cause")


def test_clients_refuse_a_server_of_the_sibling_authority(start_cluster, authorities):
    sibling = authorities["sibling"]
    shutil.copy(sibling / "read.token", authorities["own"])
    cluster = start_cluster(1, "--security-dir", str(sibling / "hosts/localhost"))
    flags = get_credential_flags(authorities["own"], "read")
    result = cluster.run_client_command("total", "--timeout", 1, *flags)
    assert "certificate verify failed" in result.stderr

    def get_version(authority):
        files = {"ca_file": authority / "ca.crt", "token_file": authority / "read.token"}
        with spantree.Client(cluster.endpoints, **files) as client:
            return client.get_total().version

    assert get_version(sibling) == 0
    with pytest.raises(spantree.SpantreeError, match="certificate verify failed"):
        get_version(authorities["own"])


@pytest.mark.parametrize("appended_name, expected_days", [("sibling", 20), ("root", 10)])
def test_expiry_metric_covers_only_the_issuers(
    start_cluster, authorities, appended_name, expected_days
):
    own = authorities["own"]
    append_ca_certificate(own / "hosts/localhost/ca.crt", authorities[appended_name])
    cluster = start_cluster(1, "--security-dir", str(own / "hosts/localhost"))
    headers = {"Authorization": f"Bearer {read_token(own, 'read')}"}
    request = Request(cluster.endpoints[0] + "/metrics", headers=headers)
    context = ssl.create_default_context(cafile=authorities["root"] / "ca.crt")
    with urlopen(request, context=context, timeout=TIMEOUT_S) as response:
        text = response.read().decode()
    seconds = re.search(r"\nspantree_node_certificate_remaining_seconds (\S+)", text)[1]
    assert round(float(seconds) / 86400) == expected_days

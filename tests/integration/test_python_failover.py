"""How the Python package discovers, selects and leaves nodes. A benchmark measures the stalls."""

import contextlib
import http.server
import json
import pickle
import re
import socket
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
import spantree
from api_client import ApiClient, send_request
from cluster_processes import TIMEOUT_S, Cluster, run_command, wait_until
from spantree import Delete
from tcp_proxy import route_peers_through_proxies, run_tcp_proxy

TOTAL = {"version": 1, "total_cost": "0", "link_count": 0, "site_count": 0, "component_count": 0}
REFUSAL = {"error": {"code": "unavailable", "message": "no log majority"}}


class MockHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    wbufsize = -1

    def do_GET(self):
        path = self.path.partition("?")[0]
        self.server.requests.append((path, self.headers["Authorization"]))
        if self.server.responses[path] is None:
            return  # The connection stays open without a response.
        is_refused = self.server.should_refuse(self.path)
        body = json.dumps(REFUSAL if is_refused else self.server.responses[path]).encode()
        self.send_response_only(503 if is_refused else 200)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture
def start_mock_node():
    servers = []

    def start_server(cluster_id, tls_context=None):
        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), MockHandler)
        if tls_context:
            server.socket = tls_context.wrap_socket(server.socket, server_side=True)
        server.url = f"{'https' if tls_context else 'http'}://127.0.0.1:{server.server_port}"
        server.requests = []
        server.should_refuse = lambda target: False
        server.responses = {"/v1/tree": TOTAL, "/v1/cluster-id": {"cluster_id": cluster_id}}
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        servers.append(server)
        return server

    yield start_server
    for server in servers:
        server.shutdown()
        server.server_close()


@pytest.fixture
def disable_attempt_timeout(monkeypatch):
    monkeypatch.setattr("spantree._transport.MIN_ATTEMPT_TIMEOUT_S", TIMEOUT_S)
    monkeypatch.setattr("spantree._selector._PROBE_TIMEOUT_S", TIMEOUT_S)


def advertise_nodes(seed, *other_nodes):
    seed.responses["/v1/endpoints"] = {
        "cluster_id": "1",
        "own_endpoint": seed.url,
        "endpoints": [node.url for node in (seed, *other_nodes)],
    }


def get_link_request_count(endpoint):
    metrics = send_request(endpoint, "/metrics").text
    return sum(map(int, re.findall(r'_count\{.*/v1/links/\{link_id\}".*\} (\d+)', metrics)))


def test_one_endpoint_suffices_for_balancing_and_failover(start_cluster):
    cluster = start_cluster(3)
    client = spantree.Client(f"localhost:{cluster.base_port}")

    def has_used_all_nodes():
        for link_id in range(20):
            client.get_link(link_id)
        return all(map(get_link_request_count, cluster.endpoints))

    wait_until(has_used_all_nodes, "every node has answered")
    cluster.kill_node(0)
    assert client.apply_updates([Delete(1)]).version == 1
    assert pickle.loads(pickle.dumps(client)).get_total().version == 1


def test_proxy_is_not_bypassed_and_discovery_can_be_disabled(start_cluster):
    cluster = start_cluster(3)
    with run_tcp_proxy(cluster.base_port, threading.Event()) as port:
        clients = [
            spantree.Client(f"127.0.0.1:{port}", timeout_s=2),
            spantree.Client(cluster.endpoints[0], timeout_s=2, discover_nodes=False),
        ]
        assert [client.get_total(consistency="local").version for client in clients] == [0, 0]
        cluster.kill_node(0)
        with ThreadPoolExecutor() as executor:
            reads = [executor.submit(client.get_total, consistency="local") for client in clients]
        assert [read.exception().code for read in reads] == ["unavailable"] * 2


def test_discovered_server_needs_the_cluster_id_and_gets_no_token_without_tls(start_mock_node):
    seed, member, foreign_node = map(start_mock_node, ["1", "1", "2"])
    advertise_nodes(seed, member, foreign_node)
    with spantree.Client(seed.url, token="secret") as client:
        wait_until(
            lambda: client.get_total()
            and min(len(member.requests), len(foreign_node.requests)) > 1,
            "each discovered server has had two requests",
        )
    assert {token for _, token in seed.requests} == {"Bearer secret"}
    assert set(member.requests) == {("/v1/cluster-id", None), ("/v1/tree", None)}
    assert set(foreign_node.requests) == {("/v1/cluster-id", None)}


def create_server_contexts(tmp_path):
    """Returns one context for each of the authorities in `trusted` and `untrusted`."""
    contexts = []
    for directory in tmp_path / "trusted", tmp_path / "untrusted":
        assert run_command("security", "init", "--dir", directory).returncode == 0
        contexts.append(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER))
        host_directory = directory / "hosts/localhost"
        contexts[-1].load_cert_chain(host_directory / "node.crt", host_directory / "node.key")
    return contexts


def test_discovered_server_with_an_untrusted_certificate_gets_no_request(start_mock_node, tmp_path):
    contexts, handshakes = create_server_contexts(tmp_path), []
    contexts[1].sni_callback = lambda *_: handshakes.append(None)
    seed, untrusted_node = (start_mock_node("1", context) for context in contexts)
    advertise_nodes(seed, untrusted_node)
    with spantree.Client(seed.url, token="secret", ca_file=tmp_path / "trusted/ca.crt") as client:
        wait_until(
            lambda: client.get_total() and (len(handshakes) > 1 or untrusted_node.requests),
            "the client has retried the discovered server",
        )
    assert untrusted_node.requests == []


def test_untrusted_node_is_left_until_its_authority_is_added(start_mock_node, tmp_path):
    contexts = create_server_contexts(tmp_path)
    trusted_node, untrusted_node = (start_mock_node("1", context) for context in contexts)
    options = {"ca_file": tmp_path / "trusted/ca.crt", "discover_nodes": False}
    assert spantree.Client([untrusted_node.url, trusted_node.url], **options).get_total().version
    client = spantree.Client(untrusted_node.url, **options)
    with pytest.raises(spantree.SpantreeError, match="unauthenticated.*check ca_file"):
        client.get_total()
    assert untrusted_node.requests == []
    with options["ca_file"].open("a") as ca_file:
        ca_file.write((tmp_path / "untrusted/ca.crt").read_text())
    assert client.get_total().version == 1


def test_floor_read_goes_to_the_node_that_refuses_and_not_to_silent_ones(start_mock_node):
    live_node, *silent_nodes = nodes = [start_mock_node("1") for _ in range(5)]
    for node in silent_nodes:
        node.responses["/v1/tree"] = None
    live_node.should_refuse = lambda target: "consistency=local" not in target
    client = spantree.Client([node.url for node in nodes], discover_nodes=False, timeout_s=5)
    selector = client._reader._transport._selector.get_value()
    selector.record_failure(selector.select_node(may_be_stale=False))
    assert client.get_total(min_version=1, consistency="local").version == 1


def test_only_reachable_node_is_used_again_after_its_failure(start_mock_node):
    seed = start_mock_node("1")
    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(99)]
        urls = [f"http://127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
        advertise_nodes(seed, *(SimpleNamespace(url=url) for url in urls))
        client = spantree.Client(seed.url, timeout_s=10)
        assert client.get_total().version == client.get_total().version == 1
        refusals = iter([True])
        seed.should_refuse = lambda target: target == "/v1/tree?" and next(refusals, False)
        assert client.get_total().version == 1


def test_hung_name_lookup_delays_neither_failover_nor_the_timeout(start_mock_node, monkeypatch):
    node, get_addresses = start_mock_node("1"), socket.getaddrinfo
    is_test_complete, hung_lookups = threading.Event(), []

    def hang_for_one_name(host, *arguments, **options):
        if host != "slow.test":
            return get_addresses(host, *arguments, **options)
        hung_lookups.append(host)
        is_test_complete.wait(20)
        is_test_complete.set()
        raise socket.gaierror

    monkeypatch.setattr(socket, "getaddrinfo", hang_for_one_name)
    client = spantree.Client(["slow.test:8000", node.url], discover_nodes=False)
    assert client.get_total().version == 1
    with pytest.raises(spantree.SpantreeError, match="unavailable"):
        spantree.Client("slow.test:8000", timeout_s=0.1).get_total()
    assert not is_test_complete.is_set() and len(hung_lookups) == 1
    is_test_complete.set()


def test_failover_to_a_discovered_node_with_tls(tmp_path, disable_attempt_timeout):
    keys = tmp_path / "keys"
    assert run_command("security", "init", "--dir", keys).returncode == 0
    cluster = Cluster(tmp_path / "cluster", 3, ["--security-dir", f"{keys}/hosts/localhost"])
    credentials = {"token_file": keys / "write.token", "ca_file": keys / "ca.crt"}
    endpoints = [f"localhost:{cluster.base_port + index}" for index in range(3)]
    cluster.start()
    try:
        client = spantree.Client(endpoints[0], **credentials)
        assert client.apply_updates([Delete(1)]).version == 1
        with cluster.pause_node(0):
            assert client.apply_updates([Delete(1)] * 100_000).version == 100_001
            # Its first endpoint accepts the connection, but never completes the handshake.
            assert spantree.Client(endpoints, **credentials).get_total().version == 100_001
    finally:
        cluster.stop()


def test_requests_leave_each_paused_node(start_cluster, disable_attempt_timeout):
    cluster = start_cluster(3)
    for node_id, endpoint in enumerate(cluster.endpoints):
        writer, reader = spantree.Client(endpoint), spantree.Client(endpoint)
        assert writer.get_total().version == reader.get_total().version == node_id
        with cluster.pause_node(node_id):
            assert writer.apply_updates([Delete(1)]).version == node_id + 1
            assert reader.get_total().version == node_id + 1
        cluster.client.wait_until_healthy()


def test_floor_reads_and_watches_leave_a_partitioned_node(
    start_cluster, disable_attempt_timeout, monkeypatch
):
    # Balancing alone would reach another node at some time.
    monkeypatch.setattr("spantree._selector.NodeSelector._find_responsive_node", lambda _: None)
    cluster = start_cluster(3)
    with ThreadPoolExecutor() as executor, route_peers_through_proxies(cluster, 0) as is_connected:
        reader = spantree.Client(cluster.endpoints[0], linearizable=False)
        changes = spantree.Client(cluster.endpoints[0]).watch_tree()
        assert reader.put_links([(1, 1, 2, 1)]).version == next(changes).version == 1
        is_connected.clear()
        ApiClient(cluster.endpoints[1:]).write_updates([{"op": "delete", "link_id": "1"}])
        wait_until(lambda: reader.get_total().version == 2, "the reader has left node 0")
        assert executor.submit(next, changes).result(TIMEOUT_S).version == 2
        assert (
            send_request(
                cluster.endpoints[0], "/v1/tree?consistency=local&min_version=0"
            ).parse_json()["version"]
            == 1
        )


def test_reads_include_the_writes_of_another_client(start_cluster):
    endpoints = start_cluster(3).endpoints
    writer, default_reader = spantree.Client(endpoints[0]), spantree.Client(endpoints[2])
    floor_reader = spantree.Client(endpoints[2], linearizable=False)
    for _ in range(30):
        assert writer.apply_updates([Delete(1)]).version == default_reader.get_total().version
        version = writer.apply_updates([Delete(1)]).version
        assert floor_reader.is_in_tree(1, min_version=version).version == version
    with pytest.raises(spantree.SpantreeError, match="unavailable"):
        spantree.Client(endpoints, timeout_s=0.2).get_total(min_version=version + 1)


def test_node_is_left_if_its_probe_began_before_its_last_response(
    start_mock_node, disable_attempt_timeout
):
    nodes = [start_mock_node("1"), start_mock_node("1")]
    nodes[0].responses["/v1/status"] = {}
    nodes[1].responses["/v1/tree"] = TOTAL | {"version": 2}
    nodes[0].responses["/v1/tree"] = None
    client = spantree.Client([node.url for node in nodes], discover_nodes=False)
    selector = client._reader._transport._selector.get_value()
    selector.should_fail_over(selector.select_node(may_be_stale=False), wait_s=1)
    assert client.get_status() == {}
    assert client.get_total().version == 2


def test_duration_of_a_watch_does_not_extend_its_timeout(start_cluster, monkeypatch):
    cluster = start_cluster(1)
    client = spantree.Client(cluster.endpoints)
    changes = spantree.Client(cluster.endpoints, timeout_s=2).watch_tree(0)
    assert client.put_links([(1, 1, 2, 1)]).version == next(changes).version
    later_time = SimpleNamespace(monotonic=lambda: time.monotonic() + TIMEOUT_S, sleep=time.sleep)
    monkeypatch.setattr("spantree._transport.time", later_time)
    start_time = time.monotonic()
    cluster.kill_node(0)
    with pytest.raises(spantree.SpantreeError, match="unavailable"):
        next(changes)
    assert time.monotonic() - start_time < TIMEOUT_S


def test_timeout_ends_a_pending_attempt(disable_attempt_timeout):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = spantree.Client(f"127.0.0.1:{listener.getsockname()[1]}", timeout_s=0.1)
        start_time = time.monotonic()
        for call in client.get_total, lambda: client.apply_updates([Delete(1)]):
            with pytest.raises(spantree.SpantreeError, match="unavailable: .*no response"):
                call()
        assert 0.2 <= time.monotonic() - start_time < TIMEOUT_S


def test_node_is_probed_again_after_an_interrupted_probe_start(start_mock_node, monkeypatch):
    nodes = [start_mock_node("1"), start_mock_node("1")]
    initialize_thread = threading.Thread.__init__

    def interrupt_main_thread(*arguments, **options):
        if threading.current_thread() is threading.main_thread():
            raise KeyboardInterrupt
        initialize_thread(*arguments, **options)

    def is_read_interrupted():
        try:
            client.get_total()
        except KeyboardInterrupt:
            return True
        return False

    with spantree.Client([node.url for node in nodes], discover_nodes=False) as client:
        with monkeypatch.context() as patch:
            patch.setattr(threading.Thread, "__init__", interrupt_main_thread)
            wait_until(is_read_interrupted, "the start of a probe is interrupted")
        wait_until(
            lambda: client.get_total() and all(node.requests for node in nodes),
            "both nodes have had a request",
        )

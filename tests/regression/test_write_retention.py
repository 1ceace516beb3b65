"""A failed write calls its acknowledged rows stored only if the cluster confirms them."""

import http.server
import subprocess
import threading
import time
from contextlib import closing, suppress
from http.client import HTTPConnection

import pytest
import spantree
from cluster_processes import TIMEOUT_S

GRAPH = "link_id,site_a,site_b,cost\n1,1,2,5\n2,2,3,6\n3,3,4,7\n"
RETENTIONS = ["retained", "lost", "unknown"]


def recover_from_old_disk(cluster, old_disk):
    cluster.replace_disk(0, old_disk)
    cluster.recover_nodes([0])


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        body = self.rfile.read(int(self.headers["Content-Length"] or 0))
        with suppress(OSError):
            if self.server.should_refuse(self.path):
                return self.send_error(403)
            port = self.server.select_cluster(self.path).get_http_port(0)
            with closing(HTTPConnection("127.0.0.1", port)) as connection:
                connection.request(self.command, self.path, body, dict(self.headers))
                response = connection.getresponse()
                content = response.read()
            if self.path.startswith("/v1/updates") and response.status == 200:
                self.server.has_written.set()
            time.sleep(self.server.response_delay_s if self.server.has_failed else 0)
            self.send_response(response.status)
            self.send_header("Content-Length", len(content))
            self.send_header("Spantree-Cluster-Id", response.headers["Spantree-Cluster-Id"])
            self.end_headers()
            self.wfile.write(content)

    do_POST = do_DELETE = do_GET


class FailingProxy(http.server.ThreadingHTTPServer):
    """Fails at the first request after a write whose target contains `failing_target`.

    By `retention`, the cluster then keeps the write, loses it, or can no longer be asked.
    """

    def __init__(self, cluster):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.endpoint = f"127.0.0.1:{self.server_port}"
        self.cluster = cluster
        self.select_cluster = lambda target: cluster
        self.old_disk = cluster.copy_disk(0, "old")
        self.failing_target = "/v1/tree"
        self.retention = "lost"
        self.forwards_failing_request = False
        self.response_delay_s = 0
        self.has_written = threading.Event()
        self.has_failed = False
        self.lock = threading.Lock()

    def should_refuse(self, target):
        if "sequence=2" in target:  # It is pipelined, and may overtake the first write.
            self.has_written.wait(TIMEOUT_S)
        with self.lock:
            if self.has_failed:
                return self.retention == "unknown"
            self.has_failed = self.has_written.is_set() and self.failing_target in target
            if self.has_failed and self.retention == "lost":
                recover_from_old_disk(self.cluster, self.old_disk)
            return self.has_failed and not self.forwards_failing_request

    def run_failing_command(self, *arguments, text=GRAPH):
        command = [self.cluster.binary, *arguments, "--endpoints", self.endpoint]
        result = subprocess.run(
            command, input=text, capture_output=True, text=True, timeout=TIMEOUT_S
        )
        assert result.returncode == 1 and self.has_failed, result.stderr
        return result.stderr


@pytest.fixture
def proxy(make_cluster):
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    with FailingProxy(cluster) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


def assert_retention(errors, retention):
    assert ("may have been lost" in errors) == (retention == "lost"), errors
    assert ("unknown whether the cluster still has" in errors) == (retention == "unknown"), errors


def test_import_reports_lost_rows_although_responses_are_slow(proxy):
    proxy.forwards_failing_request, proxy.response_delay_s = True, 0.7
    errors = proxy.run_failing_command("import", "-")
    assert proxy.cluster.fetch_json(0, "/v1/links/1")["link"] is None
    assert "were stored" not in errors
    assert_retention(errors, "lost")


@pytest.mark.parametrize("retention", RETENTIONS)
def test_failed_final_read_of_apply(proxy, retention):
    proxy.retention = retention
    errors = proxy.run_failing_command("apply", "-")
    assert ("all 3 rows were stored" in errors) == (retention == "retained"), errors
    assert_retention(errors, retention)


def test_status_of_a_leftover_node_does_not_confirm_rows_for_a_new_cluster(make_cluster, proxy):
    new_cluster = make_cluster(1, uses_proxy=False)
    new_cluster.start_and_wait([0])
    proxy.retention = "retained"
    proxy.select_cluster = lambda target: (
        new_cluster if proxy.has_failed and "/v1/status" not in target else proxy.cluster
    )
    assert_retention(proxy.run_failing_command("apply", "-"), "lost")


def test_incomplete_import_does_not_call_unconfirmed_rows_stored(proxy):
    proxy.retention, proxy.failing_target = "unknown", "sequence=2"
    flags = ["--job=", "--no-bulk", "--batch-rows=3", "--prefetch-rows=3"]
    errors = proxy.run_failing_command("import", "-", *flags, text=GRAPH + "4,4,5,8\n")
    assert "rows 1 to 3 were acknowledged" in errors
    assert_retention(errors, "unknown")


@pytest.mark.parametrize("retention", RETENTIONS)
def test_failed_final_read_of_restore(make_cluster, proxy, tmp_path, retention):
    source = make_cluster(1, uses_proxy=False)
    source.start_and_wait([0])
    source.put_link(0, 1)
    assert source.run_command("backup", tmp_path / "backup").returncode == 0
    proxy.retention = retention
    assert_retention(proxy.run_failing_command("restore", tmp_path / "backup"), retention)


@pytest.mark.parametrize("uses_batch_writer", [False, True])
@pytest.mark.parametrize("retention", RETENTIONS)
def test_failed_second_request_of_python(proxy, monkeypatch, retention, uses_batch_writer):
    monkeypatch.setattr("spantree._writer.ROWS_PER_BATCH", 1)
    proxy.retention, proxy.failing_target = retention, "/v1/updates"
    client = spantree.Client(proxy.endpoint, discover_nodes=False)
    updates = [spantree.Put(1, 1, 2, 5), spantree.Put(2, 2, 3, 6)]
    with client, pytest.raises(spantree.WriteError) as error:
        if uses_batch_writer:
            writer = client.create_batch_writer()
            for update in updates:
                writer.submit_update(update).result()
        else:
            client.apply_updates(updates)
    assert error.value.stored_count == (0 if retention == "lost" else 1)
    assert error.value.retention == retention

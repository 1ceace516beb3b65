"""The commands behind a proxy that refuses requests with its own status and an HTML body."""

import contextlib
import socket
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from api_client import open_connection
from cluster_processes import run_command


@contextlib.contextmanager
def run_http_proxy(endpoint, choose_refusal):
    """Yields the proxy's address. `choose_refusal(path)` returns a status, or None to forward."""

    class Handler(BaseHTTPRequestHandler):
        def handle_request(self):
            if status := choose_refusal(self.path):
                return self.send_error(status)  # Closes the connection without reading the body.
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            with contextlib.closing(open_connection(endpoint)) as connection:
                connection.request(self.command, self.path, body or None, dict(self.headers))
                response = connection.getresponse()
                self.send_response(response.status)
                self.end_headers()
                self.wfile.write(response.read())

        do_GET = do_POST = do_DELETE = handle_request

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        # With loopback's segment size, the client's send buffer would hold a whole large body.
        server.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def write_path_graph(path, link_count):
    rows = (f"{index},{index},{index + 1},1\n" for index in range(link_count))
    path.write_text("link_id,site_a,site_b,cost\n" + "".join(rows))
    return path


@pytest.mark.parametrize(
    "status, link_count, expected_remedy",
    [(413, 10, "--batch-rows"), (413, 100_000, "--batch-rows"), (403, 10, ""), (404, 10, "")],
)
def test_refused_write_is_reported_as_not_stored(
    start_cluster, tmp_path, status, link_count, expected_remedy
):
    cluster = start_cluster(1)
    path = write_path_graph(tmp_path / "graph.csv", link_count)
    with run_http_proxy(
        cluster.endpoints[0], lambda target: status if "/updates" in target else None
    ) as address:
        result = run_command("import", path, "--endpoints", address, "--timeout", 5)
    assert result.returncode == 1 and f"HTTP status {status}" in result.stderr
    assert expected_remedy in result.stderr and result.stderr.endswith("no row was stored\n")


@pytest.mark.parametrize("status", [408, 429])
def test_temporary_refusal_is_retried(start_cluster, tmp_path, status):
    cluster = start_cluster(1)
    path = write_path_graph(tmp_path / "graph.csv", 20)
    refused_targets = set()

    def refuse_first_attempt(target):
        if target in refused_targets:
            return None
        refused_targets.add(target)
        return status

    with run_http_proxy(cluster.endpoints[0], refuse_first_attempt) as address:
        result = run_command("import", path, "--endpoints", address, "--batch-rows", 10)
    assert result.returncode == 0, result.stderr
    assert sum("/updates" in target for target in refused_targets) == 2
    assert cluster.run_json_command("total")["version"] == 20

"""`spantree backup` against nodes that omit a field, as those of release 0.1.0 do."""

import contextlib
import http.client
import json
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from fault_cluster import make_put

# BackupReply.Layout.lost_versions with the range 2 to 99, and the same under an unknown number.
LOST_VERSIONS_FIELD = bytes.fromhex("52 06 0a04 0802 1063")
UNKNOWN_FIELD = bytes.fromhex("7a 06 0a04 0802 1063")


@contextlib.contextmanager
def run_proxy_without_lost_versions(port):
    class Handler(BaseHTTPRequestHandler):
        def handle_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
                connection.request(self.command, self.path, body or None, dict(self.headers))
                response = connection.getresponse()
                self.send_response(response.status)
                self.end_headers()
                self.wfile.write(response.read().replace(LOST_VERSIONS_FIELD, UNKNOWN_FIELD))

        do_GET = do_POST = handle_request

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_backup_of_nodes_that_report_no_lost_versions(make_cluster, tmp_path):
    source = make_cluster(1)
    source.start_and_wait([0])
    source.fetch_json(0)
    assert source.send_updates(0, make_put(1, 1, 2, 1))[0] == 200
    assert source.run_command("backup", tmp_path / "first").returncode == 0
    assert json.loads((tmp_path / "first/manifest.json").read_text())["tree"]["version"] == 1

    restored = make_cluster(1)
    restored.start_and_wait([0])
    restore = restored.run_command("restore", tmp_path / "first", "--base-version", 100)
    assert restore.returncode == 0, restore.stderr
    with run_proxy_without_lost_versions(restored.get_http_port(0)) as endpoint:
        command = [restored.binary, "backup", tmp_path / "second", "--endpoints", endpoint]
        subprocess.run(command, check=True)
    manifest = json.loads((tmp_path / "second/manifest.json").read_text())
    assert manifest["lost_versions"] == [{"first": 1, "last": 99}]

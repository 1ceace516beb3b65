"""`spantree backup` and `restore` with older nodes, mixed endpoints and changed flags."""

import contextlib
import http.client
import json
import os
import socket
import subprocess
import tarfile
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from cluster_processes import run_command
from fault_cluster import list_read_targets, make_put, wait_for_result
from first_release_cluster import ARCHIVE_DIRECTORY
from low_base_backups import LOST_VERSION

# BackupReply.Layout.lost_versions with the range 2 to 99, and the same under an unknown number.
LOST_VERSIONS_FIELD = bytes.fromhex("52 06 0a04 0802 1063")
UNKNOWN_FIELD = bytes.fromhex("7a 06 0a04 0802 1063")
UPDATES_REQUEST_TAG = b"\x10"  # BackupRequest.updates_after_version.
ACCEPTS_VERSION_GAP_FIELD = bytes.fromhex("a001 01")  # Of BackupRequest.
RESTORE_REQUEST_TAGS = (b"\x22", b"\x2a")  # BackupRequest.catalog and restore.


@contextlib.contextmanager
def run_proxy(choose_port, change_reply=lambda reply: reply, change_request=lambda body: body):
    class Handler(BaseHTTPRequestHandler):
        def handle_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            port = choose_port(body)
            body = change_request(body)
            headers = {**self.headers, "Content-Length": len(body)}
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
                connection.request(self.command, self.path, body or None, headers)
                response = connection.getresponse()
                self.send_response(response.status)
                self.end_headers()
                self.wfile.write(change_reply(response.read()))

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
    with run_proxy(
        lambda _: restored.get_http_port(0),
        lambda reply: reply.replace(LOST_VERSIONS_FIELD, UNKNOWN_FIELD),
    ) as endpoint:
        command = [restored.binary, "backup", tmp_path / "second", "--endpoints", endpoint]
        subprocess.run(command, check=True)
    manifest = json.loads((tmp_path / "second/manifest.json").read_text())
    assert manifest["lost_versions"] == [{"first": 1, "last": 99}]


@pytest.mark.parametrize(
    "backup_name, expected_status",
    [("first-program", 410), ("first-nodes", 410), ("never-restored", 200)],
)
def test_backup_without_lost_versions_covers_a_restore_at_a_low_base(
    make_cluster, tmp_path, backup_name, expected_status
):
    with tarfile.open(ARCHIVE_DIRECTORY / "low-base-backups.tar.xz") as archive:
        archive.extractall(tmp_path)
    target = make_cluster(1, uses_proxy=False)
    target.start_and_wait([0])
    assert target.run_command("restore", tmp_path / backup_name).returncode == 0
    tree = json.loads((tmp_path / backup_name / "manifest.json").read_text())["tree"]
    restored_tree = target.fetch_json(0, f"/v1/tree?min_version={tree['version']}")
    assert restored_tree["link_count"] == tree["link_count"]
    for read_target in list_read_targets("/v1/tree", LOST_VERSION):
        status, body = target.send_request(0, read_target)
        assert status == expected_status, body


def start_with_link(make_cluster, cost):
    cluster = make_cluster(1)
    cluster.start_and_wait([0])
    cluster.put_link(0, 1, cost)
    return cluster


def test_backup_refuses_endpoints_of_two_clusters(make_cluster, tmp_path):
    first, second = start_with_link(make_cluster, 5), start_with_link(make_cluster, 7)

    def choose_port(body):
        return (second if body.startswith(UPDATES_REQUEST_TAG) else first).get_http_port(0)

    with run_proxy(choose_port) as endpoint:
        command = [first.binary, "backup", tmp_path / "backup", "--endpoints", endpoint]
        result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 1 and "different clusters" in result.stderr
    assert not (tmp_path / "backup/manifest.json").exists()


def test_repeated_restore_refuses_a_higher_base_version(make_cluster, tmp_path):
    assert (
        start_with_link(make_cluster, 5).run_command("backup", tmp_path / "backup").returncode == 0
    )
    target = make_cluster(1)
    target.start_and_wait([0])
    results = [
        target.run_command("restore", tmp_path / "backup", "--base-version", base_version)
        for base_version in (100, 200, 100)
    ]
    assert [result.returncode for result in results] == [0, 1, 0]
    assert "began with base_version=100" in results[1].stderr
    assert target.fetch_json(0)["total_cost"] == "5"


def is_update_request(body):
    return len(body) > 0 and not body.startswith(RESTORE_REQUEST_TAGS)


def test_restore_renews_its_session_while_it_waits(make_cluster, tmp_path):
    source = start_with_link(make_cluster, 5)
    assert source.run_command("backup", tmp_path / "backup").returncode == 0
    session_timeout_s = 8
    target = make_cluster(1, ["--session-timeout", session_timeout_s])
    target.start_and_wait([0])
    release_times = []

    def delay_write(body):
        if is_update_request(body):
            release_times.append(time.monotonic() + 1.25 * session_timeout_s)
            time.sleep(max(0, release_times[0] - time.monotonic()))
        return target.get_http_port(0)

    with run_proxy(delay_write) as endpoint:
        command = [target.binary, "restore", tmp_path / "backup", "--endpoints", endpoint]
        result = subprocess.run(command, capture_output=True, text=True)
    assert release_times and result.returncode == 0, result.stderr
    assert target.fetch_json(0)["total_cost"] == "5"


def test_unfinished_restore_resumes_after_a_forced_recovery(make_cluster, tmp_path):
    link_count = 100_000  # Several requests.
    source = make_cluster(1)
    source.start_and_wait([0])
    rows = "".join(f"{index},{index},{index + 1},1\n" for index in range(1, link_count + 1))
    (tmp_path / "links.csv").write_text(f"link_id,site_a,site_b,cost\n{rows}")
    assert source.run_command("import", tmp_path / "links.csv").returncode == 0
    assert source.run_command("backup", tmp_path / "backup").returncode == 0

    target = make_cluster(1)
    target.start_and_wait([0])
    first_bodies = []

    def pass_first_write(body):
        """Port 0 refuses connections."""
        if is_update_request(body) and len(body) > 100_000:
            first_bodies.append(body)
            return target.get_http_port(0) if body == first_bodies[0] else 0
        return target.get_http_port(0)

    with run_proxy(pass_first_write) as endpoint:
        command = [target.binary, "restore", tmp_path / "backup", "--endpoints", endpoint]
        with subprocess.Popen([*command, "--base-version", "1000000"]) as restore:
            wait_for_result(lambda: len(set(first_bodies)) > 1, "the second write is sent")
            restore.kill()
    target.replace_disk(0, target.copy_disk(0, "copy"))
    target.recover_nodes([0], waits=False)

    result = target.run_command("restore", tmp_path / "backup")
    assert result.returncode == 0, result.stderr
    tree = target.fetch_json(0)
    assert (tree["link_count"], tree["total_cost"]) == (link_count, str(link_count))
    assert target.put_link(0, link_count + 1) == tree["version"] + 1


def test_version_gap_is_refused_to_an_earlier_release(make_cluster, tmp_path):
    cluster = make_cluster(3)
    cluster.start_and_wait([0, 1, 2])
    cluster.put_link(0, 1, 5)
    assert cluster.run_command("backup", tmp_path / "before").returncode == 0
    # So the gap is not truncated. Its versions count toward the interval in updates.
    cluster.flags += ["--checkpoint-interval", 600, "--checkpoint-interval-updates", 2**50]
    cluster.kill_nodes([0, 1, 2])
    cluster.recover_nodes([0, 1])
    cluster.put_link(0, 2, 7)

    with run_proxy(
        lambda _: cluster.get_http_port(0),
        change_request=lambda body: body.removesuffix(ACCEPTS_VERSION_GAP_FIELD),
    ) as endpoint:
        command = [cluster.binary, "backup", tmp_path / "refused", "--endpoints", endpoint]
        result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 1 and "version gap" in result.stderr
    assert not (tmp_path / "refused/manifest.json").exists()

    assert cluster.run_command("backup", tmp_path / "after", nodes=[0]).returncode == 0
    assert cluster.run_command("restore", "--check", tmp_path / "after").returncode == 0
    for name, format_version in (("before", 1), ("after", 2)):
        manifest = json.loads((tmp_path / name / "manifest.json").read_text())
        assert manifest["format_version"] == format_version


def test_second_backup_is_refused_while_the_first_waits_for_its_cluster(make_cluster, tmp_path):
    cluster = make_cluster(1)
    cluster.start_and_wait([0])
    cluster.put_link(0, 1)
    directory = tmp_path / "backup"
    with socket.create_server(("127.0.0.1", 0)) as silent_node:
        endpoint = f"127.0.0.1:{silent_node.getsockname()[1]}"
        first = subprocess.Popen([cluster.binary, "backup", directory, "--endpoints", endpoint])
        try:
            with silent_node.accept()[0]:
                second = cluster.run_command("backup", directory)
        finally:
            first.kill()
            first.wait()
    assert second.returncode == 1 and "in use by another process" in second.stderr
    assert cluster.run_command("backup", directory).returncode == 0
    assert not (directory / "lock").exists()


def test_plan_does_not_replace_a_file_that_appears_meanwhile(make_cluster, tmp_path):
    cluster = make_cluster(1)
    cluster.start_and_wait([0])
    cluster.put_link(0, 1)
    cluster.kill_nodes([0])
    summary = run_command("recover", "summary", cluster.get_data_directory(0)).stdout
    os.mkfifo(tmp_path / "summaries")
    command = [cluster.binary, "recover", "plan", tmp_path / "summaries", "-o", cluster.plan_path]
    with subprocess.Popen(command) as process, open(tmp_path / "summaries", "w") as pipe:
        cluster.plan_path.write_text("another plan")
        pipe.write(summary)
    assert process.returncode == 1 and cluster.plan_path.read_text() == "another plan"

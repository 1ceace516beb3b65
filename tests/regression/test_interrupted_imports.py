"""An import that is interrupted after its last row, behind a proxy that changes its replies."""

import signal
import subprocess
import threading

import pytest
from cluster_processes import TIMEOUT_S
from test_backup_commands import run_proxy


def import_until_signal(cluster, path, signal_number):
    """Sends the signal while the job waits for its only row to become visible."""
    is_waiting, has_exited = threading.Event(), threading.Event()

    def hold_final_query(reply):
        if b'"link_count":1' in reply:
            is_waiting.set()
            has_exited.wait(TIMEOUT_S)
        return reply

    path.write_text("link_id,site_a,site_b,cost\n1,1,2,1\n")
    with run_proxy(lambda _: cluster.get_http_port(0), hold_final_query) as endpoint:
        command = [cluster.binary, "import", path, "--job", "nightly", "--endpoints", endpoint]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            assert is_waiting.wait(TIMEOUT_S)
            process.send_signal(signal_number)
            errors = process.communicate(timeout=TIMEOUT_S)[1]
        has_exited.set()
    return process.returncode, errors


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_signal_during_the_wait_for_visibility_reports_the_stored_rows(
    make_cluster, tmp_path, signal_number
):
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    exit_status, errors = import_until_signal(cluster, tmp_path / "graph.csv", signal_number)
    assert exit_status == 1
    assert "all 1 rows were acknowledged, but then: interrupted" in errors


@pytest.mark.parametrize("flag, expected_link_count", [("--resume", 2), ("--restart", 3)])
def test_named_job_without_a_checksum_skips_no_row_of_another_file(
    make_cluster, tmp_path, flag, expected_link_count
):
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    path = tmp_path / "graph.csv"
    assert import_until_signal(cluster, path, signal.SIGTERM)[0] == 1

    path.write_text("link_id,site_a,site_b,cost\n2,2,3,1\n3,3,4,1\n")
    with run_proxy(
        lambda _: cluster.get_http_port(0), lambda reply: reply.replace(b"job_checksum", b"unknown")
    ) as endpoint:
        command = [cluster.binary, "import", path, "--job", "nightly", "--endpoints", endpoint]
        for _ in range(2):
            refusal = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
            assert refusal.returncode == 1
            assert "--resume to continue after row 1, or --restart" in refusal.stderr
        assert cluster.fetch_json(0)["version"] == 1
        subprocess.run([*command, flag], check=True, timeout=TIMEOUT_S)
    assert cluster.fetch_json(0)["link_count"] == expected_link_count

"""The exit status and report of `apply` say what was stored, and whether a rerun is safe."""

import contextlib
import signal
import subprocess
import threading

import pytest
from cluster_processes import TIMEOUT_S
from fault_cluster import wait_for_result
from http_proxy import run_http_proxy


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    return cluster


@pytest.fixture
def path(tmp_path):
    path = tmp_path / "updates.csv"
    path.write_text("op,link_id,site_a,site_b,cost\nput,1,1,2,5\n")
    return path


@contextlib.contextmanager
def start_apply(cluster, handle_request, path, *flags):
    with run_http_proxy(cluster.get_http_port(0), handle_request) as endpoint:
        command = [cluster.binary, "apply", "--atomic", path, *flags, "--endpoints", endpoint]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        with subprocess.Popen(command, text=True, **pipes) as process:
            try:
                yield process
            finally:
                process.kill()


@pytest.mark.parametrize("sends_signal", [False, True])
def test_lost_response_to_the_end_of_the_job_is_a_success(cluster, path, sends_signal):
    has_finished = threading.Event()

    def lose_response(target, forward):
        if not target.startswith("/v1/jobs/finish"):
            return forward()
        forward()
        has_finished.set()
        return None if sends_signal else (403, [], b"")

    with start_apply(cluster, lose_response, path) as process:
        assert has_finished.wait(TIMEOUT_S)
        if sends_signal:
            process.send_signal(signal.SIGINT)
        output, errors = process.communicate(timeout=TIMEOUT_S)
    assert process.returncode == 0 and "row_count: 1" in output, errors
    assert "all 1 rows were stored, so do not run the command again" in errors


@pytest.mark.parametrize(
    "fault, expected",
    [
        ("refusal", "interrupted\nno row was stored"),
        ("reset", "the outcome of rows 1 to 1 is unknown"),
        ("stall", "the outcome of rows 1 to 1 is unknown"),
    ],
)
def test_signal_cancels_a_write_during_an_outage(cluster, path, fault, expected):
    undelivered_requests, has_exited = [], threading.Event()

    def fail_writes(target, forward):
        if not target.startswith("/v1/updates"):
            return forward()
        undelivered_requests.append(forward)
        if fault == "stall":
            has_exited.wait(TIMEOUT_S)
        return (429, [], b"") if fault == "refusal" else None

    with start_apply(cluster, fail_writes, path) as process:
        wait_for_result(lambda: undelivered_requests, "the write is sent")
        process.send_signal(signal.SIGTERM)
        errors = process.communicate(timeout=TIMEOUT_S)[1]
        has_exited.set()
    # An attempt that times out on a loaded machine has an unknown outcome too.
    assert expected in errors or (fault == "refusal" and "is unknown" in errors), errors
    assert process.returncode == 1
    assert cluster.fetch_json(0)["version"] == 0
    assert cluster.run_command("apply", "--atomic", path).returncode == 0
    assert undelivered_requests[0]()[0] == 410
    assert cluster.fetch_json(0)["version"] == 1


def test_signal_is_reported_although_the_pending_write_succeeds(cluster, path):
    has_write, has_signal = threading.Event(), threading.Event()

    def hold_response(target, forward):
        response = forward()
        if target.startswith("/v1/updates"):
            has_write.set()
            has_signal.wait(TIMEOUT_S)
        return response

    with start_apply(cluster, hold_response, path) as process:
        assert has_write.wait(TIMEOUT_S)
        process.send_signal(signal.SIGINT)
        has_signal.set()
        errors = process.communicate(timeout=TIMEOUT_S)[1]
    assert process.returncode == 1 and "interrupted" in errors
    assert "run the same command again" in errors
    assert cluster.run_command("apply", "--atomic", path).returncode == 0
    assert cluster.fetch_json(0)["version"] == 1


def test_signal_during_the_check_for_a_remaining_link_reports_the_rows(cluster, path):
    path.write_text("site_a,site_b,cost\n1,2,5\n")
    has_query = threading.Event()

    def reset_link_queries(target, forward):
        return has_query.set() if target.startswith("/v1/link-queries") else forward()

    with start_apply(cluster, reset_link_queries, path, "--replace", "--job", "") as process:
        assert has_query.wait(TIMEOUT_S)
        process.send_signal(signal.SIGINT)
        errors = process.communicate(timeout=TIMEOUT_S)[1]
    assert process.returncode == 1
    assert "all 1 rows were acknowledged, but then: interrupted\na rerun applies all" in errors


def test_rerun_of_an_atomic_file_ignores_its_final_blank_line(cluster, path):
    path.write_text(path.read_text() + "\n")

    def lose_write_response(target, forward):
        response = forward()
        return (403, [], b"") if target.startswith("/v1/updates") else response

    with start_apply(cluster, lose_write_response, path) as process:
        assert process.wait(TIMEOUT_S) == 1
    rerun = cluster.run_command("apply", "--atomic", path)
    assert rerun.returncode == 0, rerun.stderr
    assert cluster.fetch_json(0)["version"] == 1


@pytest.mark.parametrize("mode_flags", [[], ["--bulk"], ["--no-bulk"]], ids=str)
@pytest.mark.parametrize("batch_flags", [[], ["--batch-rows=10000"]], ids=str)
def test_first_million_rows_of_a_pipe_are_validated_in_any_mode(cluster, mode_flags, batch_flags):
    rows = "".join(f"{index},1,2,3\n" for index in range(300_000))
    text = f"link_id,site_a,site_b,cost\n{rows}300000,1,2,x\n"
    result = cluster.run_command("import", "-", *mode_flags, *batch_flags, input=text)
    assert result.returncode == 1 and "no row was stored" in result.stderr
    cluster.put_link(0, 0)  # It ends a bulk run.
    assert cluster.fetch_json(0)["version"] == 1


def test_atomic_file_is_applied_once_by_a_rerun_after_other_writes(cluster, path):
    has_stored = threading.Event()

    def lose_response(target, forward):
        if not target.startswith("/v1/updates"):
            return forward()
        forward()
        has_stored.set()
        return None

    with start_apply(cluster, lose_response, path):
        assert has_stored.wait(TIMEOUT_S)
    version = int(cluster.put_link(0, 99))
    assert "pass --resume" in cluster.run_command("apply", "--atomic", path).stderr
    assert cluster.run_command("apply", "--atomic", "--resume", path).returncode == 0
    assert cluster.fetch_json(0)["version"] == version == 2

"""An import stores its own rows, once, and replaces no link of a concurrent writer."""

import json
import re
import signal
import time
from pathlib import Path

import pytest
from api_client import ApiClient
from cluster_processes import TIMEOUT_S, wait_until
from test_client_commands import format_path_graph, start_command
from test_planner_files import get_stored_version, run_with_pipe

HEADER = "site_a,site_b,cost,note\n"
# A pipe is read in blocks of 4 MiB, which these rows exceed.
FIRST_BLOCK_ROW_COUNT = 5000
# They fill exactly one request.
REQUEST_ROW_COUNT = 2600
REQUEST_FLAGS = [
    "--no-bulk",
    "--batch-rows",
    REQUEST_ROW_COUNT,
    "--prefetch-rows",
    REQUEST_ROW_COUNT,
]


def format_numbered_rows(first_site, row_count):
    sites = range(first_site, first_site + row_count)
    return "".join(f"{site},{site + 1},1,{'x' * 1000}\n" for site in sites)


def start_pipe(cluster, *flags):
    """Returns once the import has stored its first request, and waits for more input."""
    process = start_command(cluster, "import", "-", "--json", *REQUEST_FLAGS, *flags)
    process.stdin.write(HEADER + format_numbered_rows(0, FIRST_BLOCK_ROW_COUNT))
    process.stdin.flush()
    wait_until(lambda: get_stored_version(cluster) > 0, "the first request is stored")
    return process


@pytest.mark.parametrize("job_flags", [[], ["--job", ""]])
@pytest.mark.parametrize("has_link_id_column", [False, True])
def test_numbered_import_stops_before_the_link_of_a_concurrent_import(
    start_cluster, tmp_path, job_flags, has_link_id_column
):
    cluster = start_cluster(1)
    process = start_pipe(cluster, *job_flags)
    path = tmp_path / "graph.csv"
    if has_link_id_column:
        path.write_text("link_id,site_a,site_b,cost\n6500,90000,90001,7\n")
        cluster.run_json_command("import", path)
    else:
        path.write_text("site_a,site_b,cost\n90000,90001,7\n")
        cluster.run_json_command("import", path, "--first-link-id", 6500)

    remaining_rows = format_numbered_rows(FIRST_BLOCK_ROW_COUNT, 2000)
    _, errors = process.communicate(remaining_rows, timeout=TIMEOUT_S)
    assert process.returncode == 1
    assert "link 6500" in errors and "rows 1 to 5200 were stored, and no later" in errors
    assert cluster.client.fetch_json("/v1/tree")["total_cost"] == "5207"


def test_killed_import_does_not_hold_its_remaining_link_ids(start_cluster, tmp_path):
    cluster = start_cluster(1)
    process = start_pipe(cluster)
    process.kill()
    process.communicate()
    path = tmp_path / "graph.csv"
    path.write_text(HEADER + format_numbered_rows(REQUEST_ROW_COUNT, 10))
    result = cluster.run_json_command("import", path, "--first-link-id", REQUEST_ROW_COUNT + 1)
    assert result["link_count"] == REQUEST_ROW_COUNT + 10


def test_session_outlasts_a_pipe_that_is_slower_than_its_timeout(start_cluster):
    cluster = start_cluster(1, "--session-timeout", "5")
    process = start_pipe(cluster)

    def does_new_session_expire():
        session = cluster.client.fetch_json("/v1/sessions", {})["session"]
        time.sleep(6)  # Any request would renew it.
        updates = [{"op": "delete", "link_id": 90000}]
        body = json.dumps({"session": session, "sequence": 1, "updates": updates})
        return cluster.client.send_with_retries("/v1/updates", body).status == 410

    wait_until(
        does_new_session_expire, "a session has expired that was used after that of the import"
    )
    output, errors = process.communicate(timeout=TIMEOUT_S)
    assert process.returncode == 0, errors
    assert json.loads(output)["link_count"] == FIRST_BLOCK_ROW_COUNT


@pytest.mark.parametrize("is_pipe", [False, True])
def test_refused_restart_keeps_the_count(start_cluster, tmp_path, is_pipe):
    cluster = start_cluster(1)
    process = start_pipe(cluster, "--job", "east")
    process.kill()
    process.communicate()
    path = tmp_path / "graph.csv"
    path.write_text(HEADER + format_numbered_rows(0, FIRST_BLOCK_ROW_COUNT))

    command = ["import", "-" if is_pipe else path, "--job", "east", *REQUEST_FLAGS]
    _, errors = run_with_pipe(cluster, path, *command, "--restart")
    assert "would replace the stored link 1;" in errors
    result = json.loads(run_with_pipe(cluster, path, *command)[0])
    assert (result["version"], result["link_count"]) == (FIRST_BLOCK_ROW_COUNT,) * 2


def test_named_job_skips_only_the_rows_that_it_has_stored(start_cluster, tmp_path):
    cluster = start_cluster(1)
    path = tmp_path / "graph.csv"
    path.write_text(format_path_graph(25) + "25,25,26,x\n")
    flags = ["--job", "nightly", "--no-bulk", "--prefetch-rows", 1, "--batch-rows", 10]
    assert "rows 1 to 20 were stored" in run_with_pipe(cluster, path, "import", "-", *flags)[1]

    for text, expected in [
        (format_path_graph(30).replace("\n7,7,8,1\n", "\n7,7,8,2\n"), "which differ from"),
        (format_path_graph(19), "the input has only 19"),
    ]:
        path.write_text(text)
        refusal = cluster.run_client_command("import", path, *flags)
        assert refusal.returncode == 1 and expected in refusal.stderr
        assert "--restart" in refusal.stderr and get_stored_version(cluster) == 20

    # The checksum continues across runs, whatever their request sizes.
    path.write_text(format_path_graph(30) + "30,30,31,x\n")
    _, errors = run_with_pipe(cluster, path, "import", "-", *flags[:-1], 3)
    assert "rows 21 to 29 were stored" in errors
    path.write_text(format_path_graph(40))
    result = cluster.run_json_command("import", path, *flags)
    assert (result["version"], result["total_cost"]) == (40, "40")


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_signal_ends_an_import_whose_pipe_is_stalled(start_cluster, signal_number):
    process = start_pipe(start_cluster(1))
    process.send_signal(signal_number)
    assert process.wait(TIMEOUT_S) == 1
    assert "interrupted\nrows 1 to 2600 were stored, and no later" in process.communicate()[1]


def has_handler(process, signal_number):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(re.search(r"SigCgt:\s+(\w+)", status)[1], 16) >> (signal_number - 1) & 1


def test_second_signal_of_the_other_kind_ends_an_import(start_cluster, tmp_path):
    cluster = start_cluster(3, "--roles", "log:1,forest:1,shard:1")
    path = tmp_path / "graph.csv"
    path.write_text(format_path_graph(10))
    # Without the forest, the request is stored and stays pending.
    with cluster.pause_node(1):
        process = start_command(cluster, "import", path)
        wait_until(lambda: get_log_version(cluster) == 10, "the request is stored")
        process.send_signal(signal.SIGINT)
        wait_until(lambda: not has_handler(process, signal.SIGINT), "the signal is handled")
        process.send_signal(signal.SIGTERM)
        process.communicate(timeout=TIMEOUT_S)
    assert process.returncode == -signal.SIGTERM


def get_log_version(cluster):
    return ApiClient(cluster.endpoints[:1]).fetch_json("/v1/status")["version"]

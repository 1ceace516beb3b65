"""An interrupted input whose stored rows may have been overwritten resumes only on request."""

import json
import signal

import pytest
from cluster_processes import TIMEOUT_S, wait_until
from test_client_commands import format_path_graph, start_command
from test_import_sessions import FIRST_BLOCK_ROW_COUNT, HEADER, format_numbered_rows, start_pipe
from test_planner_files import get_stored_version, run_with_pipe

ROW_COUNT = 300_000


def import_path_graph_with_cost_2(cluster, path, row_count):
    path.write_text(format_path_graph(row_count).replace(",1\n", ",2\n"))
    result = cluster.run_json_command("import", path)
    assert result["total_cost"] == str(2 * row_count)
    return result["version"]


@pytest.mark.parametrize("command, flag", [("import", "--restart"), ("apply", "--resume")])
def test_file_needs_a_flag_after_other_updates(start_cluster, tmp_path, command, flag):
    cluster = start_cluster(1)
    path = tmp_path / "graph.csv"
    path.write_text(format_path_graph(ROW_COUNT))
    process = start_command(cluster, command, path, "--batch-rows", 1)
    wait_until(lambda: get_stored_version(cluster) > 0, "the import has started")
    process.send_signal(signal.SIGINT)
    assert "same command again" in process.communicate(timeout=TIMEOUT_S)[1]
    version = import_path_graph_with_cost_2(cluster, tmp_path / "edited.csv", ROW_COUNT)
    stored_row_count = version - ROW_COUNT

    for _ in range(2):  # A refusal does not change the job's counts.
        refusal = cluster.run_client_command(command, path)
        assert refusal.returncode == 1 and f"{ROW_COUNT} other updates" in refusal.stderr
        assert f"--resume to continue after row {stored_row_count}, or --restart" in refusal.stderr
    for conflicting_flags in (["--restart"], ["--job", ""]):
        refusal = cluster.run_client_command(command, path, "--resume", *conflicting_flags)
        assert refusal.returncode != 0 and "excludes" in refusal.stderr
    assert get_stored_version(cluster) == version

    result = cluster.run_json_command(command, path, flag)
    skipped_row_count = stored_row_count if flag == "--resume" else 0
    assert result["version"] == version + ROW_COUNT - skipped_row_count
    assert result["total_cost"] == str(ROW_COUNT + skipped_row_count)
    result = cluster.run_json_command(command, path)
    assert (result["row_count"], result["total_cost"]) == (ROW_COUNT, str(ROW_COUNT))


def test_named_job_resumes_after_other_updates(start_cluster, tmp_path):
    cluster = start_cluster(1)
    path = tmp_path / "graph.csv"
    path.write_text(format_path_graph(25) + "25,25,26,x\n")
    command = ["import", "-", "--no-bulk", "--batch-rows", 10, "--prefetch-rows", 10]
    assert "rows 1 to 20 were stored" in run_with_pipe(cluster, path, *command)[1]
    errors = run_with_pipe(cluster, path, *command, "--job", "east", "--restart")[1]
    assert "again, without --restart, to resume" in errors
    assert import_path_graph_with_cost_2(cluster, tmp_path / "edited.csv", 26) == 66
    assert "20 rows, which 46 other updates" in run_with_pipe(cluster, path, *command)[1]

    path.write_text(format_path_graph(26))
    result = json.loads(run_with_pipe(cluster, path, *command, "--job", "east")[0])
    assert (result["version"], result["total_cost"]) == (72, str(20 * 2 + 6))


def test_site_name_flags_are_part_of_the_job_key(start_cluster, tmp_path):
    cluster = start_cluster(1)
    path = tmp_path / "graph.csv"
    path.write_text(format_path_graph(25) + "25,25,26,x\n")
    for flag in ("--no-site-names", "--site-names"):
        _, errors = run_with_pipe(
            cluster,
            path,
            "import",
            "-",
            "--no-bulk",
            "--batch-rows",
            10,
            "--prefetch-rows",
            10,
            flag,
        )
        assert "rows 1 to 20 were stored" in errors


def test_job_resumes_only_with_the_same_reading_of_grouped_ids(start_cluster, tmp_path):
    cluster = start_cluster(1)
    path = tmp_path / "graph.csv"
    path.write_text("id;from;to;cost\n" + "".join(f"{row};1,000;0;1\n" for row in range(ROW_COUNT)))
    command = ["import", path, "--decimal-separator"]
    process = start_command(cluster, *command, "point", "--batch-rows", 1)
    wait_until(lambda: get_stored_version(cluster) > 0, "the import has started")
    process.send_signal(signal.SIGINT)
    process.communicate(timeout=TIMEOUT_S)
    refusal = cluster.run_client_command(*command, "comma")
    assert refusal.returncode == 1 and "pass --restart" in refusal.stderr
    assert cluster.run_json_command(*command, "point")["version"] == ROW_COUNT


def test_superseded_run_warns_that_a_rerun_may_apply_all_rows(start_cluster, tmp_path):
    cluster = start_cluster(1)
    path = tmp_path / "graph.csv"
    path.write_text(format_path_graph(ROW_COUNT))
    process = start_command(cluster, "import", path, "--batch-rows", 1)
    # More rows than can be pending, so the first run has a confirmed row.
    wait_until(lambda: get_stored_version(cluster) > 100, "the import has started")
    assert cluster.run_json_command("import", path)["version"] == ROW_COUNT
    errors = process.communicate(timeout=TIMEOUT_S)[1]
    assert "no later row was stored by this run; if another run has completed" in errors


def test_superseded_run_also_warns_after_a_signal(start_cluster, tmp_path) -> None:
    cluster = start_cluster(1)
    process = start_pipe(cluster, "--job", "east")
    path = tmp_path / "graph.csv"
    path.write_text(HEADER + format_numbered_rows(0, FIRST_BLOCK_ROW_COUNT))
    result = cluster.run_json_command("import", path, "--job", "east")
    assert result["version"] == FIRST_BLOCK_ROW_COUNT
    process.terminate()
    assert process.wait(TIMEOUT_S) == 1
    assert "by this run; if another run has completed" in process.communicate()[1]

"""`spantree generate`, `bench` and `verify`, and bench/run.sh, against real clusters."""

import json
import re
import subprocess
import sys

import pytest
from cluster_processes import BINARY, REPOSITORY, TIMEOUT_S, find_free_ports, run_command

LIGHT_LOAD = ("--duration", "1", "--update-rate", "4000", "--query-rate", "1000")


@pytest.mark.parametrize("workload, burst_update_count", [("burst", 2040), ("tree-burst", 400)])
def test_script_prints_the_lag_last(tmp_path, workload, burst_update_count):
    command = [REPOSITORY / "bench/run.sh", workload, "--sites", "1000", "--seed", "1", *LIGHT_LOAD]
    command += ["--burst-period=0.4", "--binary", BINARY, "--output-dir", tmp_path]
    command += ["--base-port", str(find_free_ports(12))]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 0, result.stderr
    summary = json.loads((tmp_path / "summary.json").read_text())
    assert result.stdout.endswith(f"\np99.9 lag: {summary['lag_ms']['p99.9']:.1f} ms\n")
    assert re.search(r"verified: [1-9]\d* of \d+ answers", result.stdout)
    assert summary["steady_lag_ms"]["count"] == 4000
    assert summary["burst_lag_ms"]["count"] == burst_update_count


@pytest.mark.parametrize(
    "workload",
    [
        "random",
        "tree-hits",
        "tree-raises",
        "middle-cuts",
        "central-cuts",
        "boundary-cuts",
        "hubs",
        "single-cuts",
        "price-regions",
        "ties",
    ],
)
def test_verify_needs_every_writers_updates(start_cluster, tmp_path, workload):
    cluster = start_cluster(1)
    selection = (workload, "--sites", 1000, "--seed", 2)
    graph_file, updates_file = tmp_path / "graph.csv", tmp_path / "updates.csv"
    assert run_command("generate", *selection, "--updates", 500, "-o", tmp_path).returncode == 0
    cluster.run_json_command("import", graph_file)
    graph_version = cluster.run_json_command("verify", graph_file)["version"]
    cluster.run_json_command("apply", updates_file)
    report = cluster.run_json_command("verify", graph_file, updates_file)
    assert report["version"] == graph_version + 500

    cluster.run_json_command("bench", *selection, *LIGHT_LOAD, "-o", tmp_path / "run")
    result = cluster.run_client_command("verify", "--run", tmp_path / "run")
    assert result.returncode == 1 and "belong to no acknowledged update" in result.stderr

    header, *rows = updates_file.read_text().splitlines()
    versioned_rows = [f"{version},{row}" for version, row in enumerate(rows, graph_version + 1)]
    extra_file = tmp_path / "extra.csv"
    extra_file.write_text("\n".join([f"version,{header}", *versioned_rows]))
    arguments = ("--run", tmp_path / "run", "--extra-updates", extra_file)
    report = cluster.run_json_command("verify", *arguments)
    assert report["version"] == graph_version + 4500 and report["checked_answers"] > 0


def test_region_reprice_is_verified_from_a_file_and_under_load(start_cluster, tmp_path):
    cluster = start_cluster(3)
    selection = ("region-reprice", "--sites", 3000, "--seed", 5)
    graph_file, repricing_file = tmp_path / "graph.csv", tmp_path / "repricing.csv"
    assert run_command("generate", *selection, "-o", tmp_path).returncode == 0
    link_count = len(graph_file.read_text().splitlines()) - 1
    cluster.run_json_command("import", graph_file)

    summary = cluster.run_json_command("bench", *selection, *LIGHT_LOAD, "-o", tmp_path / "run")
    assert summary["repricing"]["links"] == link_count // 10
    assert 0.5 + summary["repricing"]["visible_after_s"] <= summary["duration_s"]
    assert summary["lag_ms"] == summary["steady_lag_ms"]
    for graph_arguments in ((), (graph_file,)):
        report = cluster.run_json_command("verify", *graph_arguments, "--run", tmp_path / "run")
        assert report["version"] == link_count + link_count // 10 + summary["lag_ms"]["count"]
        assert report["checked_answers"] > 0
    cluster.stop()

    cluster = start_cluster(1)
    assert run_command("generate", *selection, "--repricing", repricing_file).returncode == 0
    cluster.run_json_command("import", graph_file)
    initial_tree = cluster.run_client_command("export").stdout
    cluster.run_json_command("apply", repricing_file)
    report = cluster.run_json_command("verify", graph_file, repricing_file)
    assert report["version"] == link_count + link_count // 10
    tree = cluster.run_client_command("export").stdout
    # The region has a tenth of the sites, and at least a fifth of its tree links are replaced.
    assert len(parse_link_ids(tree) - parse_link_ids(initial_tree)) > 3000 // 10 // 5


def parse_link_ids(graph_csv):
    return {row.split(",")[0] for row in graph_csv.splitlines()}


def test_repricing_of_another_workload_is_refused():
    result = run_command("generate", "metro", "--repricing", "-")
    assert result.returncode != 0 and "needs the workload region-reprice" in result.stderr


def test_piped_graph_is_verified_from_a_saved_state(start_cluster, tmp_path):
    cluster = start_cluster(1)
    cache = ("--cache-dir", tmp_path / "cache")
    selection = ("metro", "--sites", 1000, *cache)
    graph_file, state_file = tmp_path / "piped.csv", tmp_path / "state"
    graph_file.write_text(run_command("generate", *selection, "--output", "-").stdout)
    cluster.run_json_command("import", graph_file)
    (cache_file,) = (tmp_path / "cache").iterdir()
    cluster.run_json_command("bench", *selection, *LIGHT_LOAD, "-o", tmp_path / "run")
    assert cluster.run_client_command("verify", "--save-state", state_file).returncode == 0
    cluster.stop()

    cache_file.write_bytes(cache_file.read_bytes()[:2000])
    arguments = ("verify", "--run", tmp_path / "run", "--state", state_file, *cache)
    assert "verified: " in run_command(*arguments).stdout
    lines = state_file.read_text().splitlines()
    lines[2] = str(int(lines[2]) ^ 1)
    state_file.write_text("\n".join(lines))
    result = run_command(*arguments)
    assert result.returncode == 1 and "checksum" in result.stderr


def test_interface_timer_verifies_what_it_sent():
    command = [sys.executable, REPOSITORY / "bench/time_interfaces.py", "--binary", BINARY]
    command += ["--sites", "1000", "--rows", "100", "--base-port", str(find_free_ports(12))]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 0, result.stderr
    assert result.stdout.count("POST queries") == 2 and "\nverified: " in result.stdout

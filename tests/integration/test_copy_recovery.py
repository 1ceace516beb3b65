"""`cluster up` recovers a copied directory as a new generation."""

import itertools
import os
import shutil
import signal
import subprocess

import pytest
from api_client import ApiClient
from cluster_processes import BINARY, Cluster, is_process_running, run_command, wait_until
from fault_cluster import build_fault_library, make_put


@pytest.fixture
def original(start_cluster):
    cluster = start_cluster(4)
    cluster.client.write_updates([make_put(1, 1, 2, 5)])
    return cluster


@pytest.fixture
def copy(original, tmp_path):
    cluster = Cluster(tmp_path / "copy", original.node_count)
    yield cluster
    cluster.stop()
    print(cluster.read_logs())


def start_and_check(cluster):
    """Returns the generation id."""
    cluster.start()
    assert cluster.run_json_command("total", "--min-version", 1)["total_cost"] == "5"
    return cluster.run_json_command("status")["generation_id"]


def is_recovery_killed(copy, rename_count):
    """Runs `cluster up` until the end of the recovery, or until that many renames."""
    library = build_fault_library(copy.directory.parent)
    faults = {"LD_PRELOAD": str(library), "KILL_AFTER_RENAME_COUNT": str(rename_count)}
    command = [BINARY, "cluster", "up", "--data-dir", copy.directory]
    command += ["--base-port", str(copy.base_port + 1)]
    with subprocess.Popen(command, env={**os.environ, **faults}, stderr=subprocess.PIPE) as process:
        is_complete = any(b"is a copy" in line for line in process.stderr)
        if is_complete:
            process.terminate()
    assert is_complete or process.returncode == -signal.SIGKILL
    return not is_complete


def test_copy_is_recovered_once(original, copy):
    original.stop()
    shutil.copytree(original.directory, copy.directory)
    generation_id = start_and_check(copy)
    copy.stop()
    assert start_and_check(copy) == generation_id != start_and_check(original) == "0"


@pytest.mark.parametrize("is_repeated", [False, True], ids=["once", "at_every_rename"])
def test_recovery_of_a_copy_survives_a_kill(original, copy, is_repeated):
    original.stop()
    shutil.copytree(original.directory, copy.directory)
    # Some nodes have then applied the plan.
    assert is_recovery_killed(copy, 10)
    rename_counts = itertools.count(1)
    while is_repeated and is_recovery_killed(copy, next(rename_counts)):
        pass
    assert start_and_check(copy) != "0"


@pytest.mark.parametrize("state", ["removed", "removed_while_down", "emptied"])
def test_copy_with_a_directory_that_is_no_survivor_starts(original, copy, state):
    if state != "removed":
        original.kill_node(3)
    if state == "emptied":
        original.empty_data_directory(3)
    else:
        original.run_json_command("nodes", "remove", 3, "--wait")
        wait_until(lambda: not is_process_running(original.nodes[3]["pid"]), "node 3 has ended")
    original.stop()
    shutil.copytree(original.directory, copy.directory)
    assert start_and_check(copy) != "0"
    assert copy.ready_line.count("http") == (4 if state == "emptied" else 3)


def test_hard_linked_copy_does_not_change_its_original(original, copy):
    original.stop()
    shutil.copytree(original.directory, copy.directory, copy_function=os.link)
    start_and_check(copy)
    ApiClient(copy.endpoints).write_updates([make_put(2, 2, 3, 10)])
    copy.stop()
    assert start_and_check(original) == "0"


def test_copy_with_a_damaged_log_is_refused_and_kept(start_cluster, tmp_path):
    original = start_cluster(1)
    link_id = 0x1122334455
    for update in (make_put(link_id, 1, 2, 2), make_put(2, 2, 3, 3)):
        original.client.write_updates([update])
    original.stop()
    copy = Cluster(shutil.copytree(original.directory, tmp_path / "copy"), 1)
    (segment,) = copy.directory.glob("node-0/log/segment-*")
    intact_bytes = segment.read_bytes()
    damaged_bytes = intact_bytes.replace(link_id.to_bytes(5, "little"), bytes(5))
    assert damaged_bytes != intact_bytes
    segment.write_bytes(damaged_bytes)
    result = run_command(
        "cluster", "up", "--data-dir", copy.directory, "--base-port", copy.base_port
    )
    assert result.returncode == 1 and "could lose acknowledged writes" in result.stderr
    assert segment.read_bytes() == damaged_bytes

    segment.write_bytes(intact_bytes)
    try:
        start_and_check(copy)
    finally:
        copy.stop()

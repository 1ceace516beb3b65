"""Only the reads at a node that has not joined yet, or has left, are exempt from availability."""

import subprocess
import sys
from pathlib import Path

import pytest

from history_checker.checks.suite import check_history
from history_checker.history import Fault, History, Manifest
from test_checks import make_error, make_operation, make_operations, make_read

JOIN = Fault(30, 30, "join", "1")
LEAVE = Fault(50, 50, "leave", "1")


def find_violations(events, ready_times, refusal_time, refusing_node=1):
    """Adds node 1 and a refused read to a valid history with a partition during [10, 12]."""
    added = [make_operation("health", start, {}, {}) for start in ready_times]
    added.append(make_read(7, 4, min_version=0, client="node-1"))
    for operation in added:
        operation.node = 1
    read = make_read(refusal_time, 4, min_version=0)
    read.node, read.status, read.response = refusing_node, 503, make_error("unavailable")
    operations = sorted([*make_operations().values(), *added, read], key=lambda each: each.end)
    manifest = Manifest(["http://127.0.0.1:1", "http://127.0.0.1:2"], 0, 0, True, 0)
    history = History(manifest, operations, [Fault(10, 12, "partition_all", "all")], None, events)
    return set(check_history(history).violation_counts)


@pytest.mark.parametrize(
    "events, ready_times, refusal_time, refusing_node, is_exempt",
    [
        pytest.param([JOIN], [35], 25, 1, True, id="not_started"),
        pytest.param([JOIN], [35], 33, 1, True, id="joining"),
        pytest.param([JOIN], [35], 36, 1, False, id="joined"),
        pytest.param([JOIN], [], 91, 1, False, id="never_ready"),
        pytest.param([JOIN], [35], 25, 0, False, id="absent_node_prolongs_no_fault"),
        pytest.param([JOIN], [35], 30, 0, False, id="other_node_during_join"),
        pytest.param([LEAVE], [13, 40], 45, 1, False, id="failed_before_removal"),
        pytest.param([LEAVE], [13, 55], 53, 1, False, id="draining"),
        pytest.param([LEAVE], [13, 55], 56, 1, True, id="left"),
        pytest.param([LEAVE], [13, 55], 56, 0, False, id="other_node_after_leave"),
    ],
)
def test_refused_read(events, ready_times, refusal_time, refusing_node, is_exempt):
    violations = find_violations(events, ready_times, refusal_time, refusing_node)
    assert violations == (set() if is_exempt else {"available_when_healthy"})


def test_forest_replica_must_answer_only_while_it_is_one():
    assert find_violations([Fault(9, 13, "forest", "0 1")], [13], 11) == {
        "local_reads_in_partition"
    }
    assert find_violations([Fault(1, 8, "forest", "0 1")], [13], 11) == set()


def test_promises_hold_while_a_cluster_grows_and_shrinks(tmp_path):
    command = [sys.executable, Path(__file__).parent, "local", "--output", tmp_path / "history"]
    command += "--seed 1 --nodes 4 --added-nodes 3 --duration 16 --read-rate 100".split()
    command += "--fault-kinds kill partition_half power_loss_all old_disk pause".split()
    assert subprocess.run(command).returncode == 0

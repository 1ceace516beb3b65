"""The limits and checks of `local --member-changes`, and one round against real processes."""

import subprocess
import sys
from pathlib import Path

import pytest

from history_checker.history import Fault
from history_checker.local.disks import DiskFault, FaultModel
from test_timing_checks import check_during_fault, make_puts, make_query

OLD, EMPTY, TRUNCATED = DiskFault


@pytest.mark.parametrize(
    "faults, is_permitted",
    [
        pytest.param({0: OLD, 3: EMPTY, 5: TRUNCATED, 7: EMPTY}, True, id="at_every_limit"),
        pytest.param({0: OLD, 1: TRUNCATED}, False, id="log_majority"),
        pytest.param({0: OLD, 7: OLD}, False, id="two_old_disks"),
        pytest.param({3: EMPTY, 4: EMPTY}, False, id="all_replicas_of_a_slot"),
        pytest.param({3: EMPTY, 5: EMPTY, 6: EMPTY}, False, id="three_shard_disks"),
    ],
)
def test_fault_model(faults, is_permitted):
    model = FaultModel({0, 1, 2}, 1, 1, shard_nodes={3, 4, 5, 6}, slot_replicas=[{3, 4}])
    assert model.permits_faults(faults) == is_permitted


@pytest.mark.parametrize(
    "operations, violation_count",
    [([make_query(101, 503)], 0), ([make_query(101)], 1), (make_puts([99, 101, 107]), 1)],
)
def test_lost_log_serves_nothing(operations, violation_count):
    report = check_during_fault(operations, "lost_log")
    assert report.violation_counts["lost_log_refuses"] == violation_count


@pytest.mark.parametrize("write_time, is_inconclusive", [(89, True), (95, False), (102, True)])
def test_old_disk_must_lack_an_acknowledged_write(write_time, is_inconclusive):
    report = check_during_fault(make_puts([write_time]), events=[Fault(90, 101, "rollback", "0")])
    assert any("old disk" in reason for reason in report.inconclusive_reasons) == is_inconclusive


@pytest.mark.parametrize("cluster_flags", ["", "--log-members 3"])
def test_promises_hold_when_replaced_members_restart_first(tmp_path, cluster_flags):
    """Two former members of three are a majority of their list."""
    command = [sys.executable, Path(__file__).parent, "local", "--output", tmp_path / "history"]
    command += "--member-changes --seed 1 --nodes 5 --duration 1 --read-rate 100".split()
    assert subprocess.run([*command, f"--cluster-flags={cluster_flags}"]).returncode == 0

"""A short run of the history checker against real processes."""

import subprocess
import sys
from pathlib import Path

import pytest

# One round of these fits into the run.
FAULT_KINDS = (
    "kill pause partition_slow_clock partition_all power_loss_all empty_disk old_disk_election"
).split()
FLAGS = {
    "selected": ["--fault-kinds", *FAULT_KINDS],
    "drawn": [],
    "bulk": ["--bulk", "--binary-bodies"],
    "relays": (
        "--large-requests --bench tree-burst"
        " --fault-kinds partition_partial partition_flapping kill_in_partition"
    ).split(),
}


@pytest.mark.parametrize("flags", FLAGS.values(), ids=FLAGS)
def test_promises_hold_under_faults(tmp_path, flags):
    command = [sys.executable, Path(__file__).parent, "local", "--output", tmp_path / "history"]
    command += ["--seed", "1", "--nodes", "5", "--duration", "50", "--read-rate", "100"]
    assert subprocess.run([*command, *flags]).returncode == 0

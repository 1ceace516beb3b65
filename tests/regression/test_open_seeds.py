"""Simulator seeds in which the cluster does not recover. journal/bug-open-seeds.md has their logs.

Any change to the order of messages can make a seed pass without a fix, so no mark is strict.
"""

import re
import subprocess

import pytest
from cluster_processes import BINARY, TIMEOUT_S
from known_issues import check_promise, mark_known_issue


@mark_known_issue("the cluster does not recover", is_strict=False)
@pytest.mark.parametrize(
    "flags",
    [
        "--old-disks --first-seed 9107569",
    ],
    ids=[
        "no_epoch_after_gap",
    ],
)
def test_cluster_recovers(flags):
    command = [BINARY.with_name("spantree_simulate"), *flags.split()]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    output = result.stdout + result.stderr
    assert result.returncode == 0 or re.search("timeout while|keeps failing", output), output
    check_promise(result.returncode == 0, output[:300])

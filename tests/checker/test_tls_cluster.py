"""A short run of the history checker with mutual TLS, HTTPS and tokens."""

import json
import subprocess
import sys
from pathlib import Path


def test_promises_hold_with_tls(tmp_path):
    command = [sys.executable, Path(__file__).parent, "local", "--output", tmp_path / "history"]
    command += ["--seed", "1", "--nodes", "5", "--duration", "30", "--read-rate", "100", "--tls"]
    command += ["--fault-kinds", "kill", "pause", "partition_all", "power_loss_all"]
    assert subprocess.run(command).returncode == 0
    manifest = json.loads((tmp_path / "history/manifest.json").read_text())
    assert all(endpoint.startswith("https://") for endpoint in manifest["endpoints"])

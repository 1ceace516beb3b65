"""What a node's directories show to other users, and what site names do to a terminal."""

import contextlib
import os
import subprocess

from cluster_processes import BINARY, TIMEOUT_S


def test_data_and_backup_directories_are_private(start_cluster, tmp_path):
    cluster = start_cluster(1)
    cluster.run_json_command("backup", tmp_path / "backup")
    for root in [cluster.directory, tmp_path / "backup"]:
        directories = [path for path in [root, *root.rglob("*")] if path.is_dir()]
        assert [path for path in directories if path.stat().st_mode & 0o077] == []


def test_controls_in_a_name_are_escaped_only_on_a_terminal(start_cluster, tmp_path):
    cluster = start_cluster(1)
    name = "a\u009b2J\u2028\u202e\u00a3\u20acz"
    (tmp_path / "graph.csv").write_text(f"link_id,site_a,site_b,cost\n1,{name},b,1\n")
    cluster.run_json_command("import", tmp_path / "graph.csv", "--site-names", "--literal-names")
    command = [BINARY, "export", "--endpoints", cluster.endpoints[0]]
    assert name.encode() in subprocess.check_output(command, timeout=TIMEOUT_S)

    controller, terminal = os.openpty()
    with open(controller, "rb", buffering=0) as reader:
        with open(terminal, "wb") as writer:
            subprocess.run(command, stdout=writer, timeout=TIMEOUT_S, check=True)
        output = b""
        with contextlib.suppress(OSError):  # EIO is the end of the output.
            while chunk := reader.read(4096):
                output += chunk
    assert "a\\u009b2J\\u2028\\u202e\u00a3\u20acz" in output.decode()

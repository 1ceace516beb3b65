"""--config, --log-format and the notation of sizes."""

import json
import os
import subprocess

import pytest
from api_client import send_request
from cluster_processes import BINARY, run_command
from documented_examples import run_script


def test_file_sets_flags_unless_the_command_line_does(start_cluster, tmp_path):
    path = tmp_path / "cluster.toml"
    path.write_text(
        "nodes = 5\nmemory-limit = '3GiB'  # A comment.\nlog-format = 'json'\n"
        "max-memory-utilization = 0.75\nallowed-host = [\n  'a#b',\n  'c d',\n]\n"
    )
    cluster = start_cluster(1, "--config", str(path))
    (node,) = cluster.nodes
    assert {"0.75", "a#b", "c d"} <= set(node["command"])
    assert f"memory_limit_bytes {3 << 30}\n" in send_request(node["http"], "/metrics").text
    cluster.stop()
    lines = [json.loads(line) for line in cluster.read_logs().splitlines()]
    (line,) = [line for line in lines if line["message"].startswith("stopping")]
    assert (line["level"], line["node"], line["service"]) == ("info", 0, "gateway")


def test_node_runs_from_a_file_with_a_relative_data_directory(tmp_path):
    (tmp_path / "node.toml").write_text(
        "data-dir = 'node-data'\nseeds = ['127.0.0.1']\nhttp-port = 8100\ninsecure = false\n"
    )
    script = """
        spantree node --config node.toml --http-port 8200
        spantree cluster init --endpoints 127.0.0.1:8200
        spantree total --endpoints 127.0.0.1:8200
    """
    exit_status, output = run_script(script, tmp_path)
    assert exit_status == 0, output
    assert (tmp_path / "node-data/identity").exists()


@pytest.mark.parametrize(
    "text, expected_error",
    [
        ("\ndata_dir = 'x'", 'line 2: "data_dir": unknown key'),
        ("[tuning]\nsearch = 'flat'", 'line 1: "tuning": unknown key'),
        ("help = true", "unknown key"),
        ("config = 'other.toml'", "unknown key"),
        ("zone = 'a'\nzone = 'b'", "line 2: "),
        ("zone = east", "line 1: "),
        ("zone = ['a', 'b']", "not an array"),
        ("zone = 2027-01-01", "expected a string or a number"),
        ("insecure = 'no'", "expected true or false"),
        ("peer-port = 70000", "--peer-port"),
        ("listen = '0.0.0.0'\ninsecure = false", "--insecure"),
    ],
)
def test_invalid_file_is_refused(tmp_path, text, expected_error):
    path = tmp_path / "node.toml"
    path.write_text(text)
    flags = ("--data-dir", tmp_path / "data", "--seeds", "127.0.0.1")
    result = run_command("node", "--config", path, *flags)
    assert result.returncode != 0 and expected_error in result.stderr


def test_json_log_escapes_any_bytes(tmp_path):
    name = b'"\\\n\x01{}%v K\xc3\xb6ln \xff'
    (tmp_path / "file").touch()
    directory = os.fsencode(tmp_path / "file") + b"/" + name
    flags = ["--log-format", "json", "--seeds", "127.0.0.1", "--data-dir", directory]
    line = json.loads(subprocess.run([BINARY, "node", *flags], capture_output=True).stderr.decode())
    assert line["level"] == "error" and name.decode(errors="replace") in line["message"]


@pytest.mark.parametrize(
    "size, expected_bytes", [("1.5GiB", 3 << 29), ("1.9 GiB", 2040109466), ("010GiB", 10 << 30)]
)
def test_size_is_a_decimal_number_with_a_unit(start_cluster, size, expected_bytes):
    cluster = start_cluster(1, "--memory-limit", size)
    metrics = send_request(cluster.endpoints[0], "/metrics").text
    assert f"memory_limit_bytes {expected_bytes}\n" in metrics


@pytest.mark.parametrize("size", ["1.500", "1,5GiB", "1.2.3GiB", "GiB", "1-5GiB", "-1"])
def test_malformed_size_is_refused(size):
    result = run_command("plan", "--sites", 10, "--links", 10, f"--memory={size}")
    assert result.returncode != 0 and f'--memory: "{size}" is not a size' in result.stderr

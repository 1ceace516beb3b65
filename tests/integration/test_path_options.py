"""No command reads a URL, a remote path or - as the name of a local directory or file."""

import os
import subprocess

import pytest
from cluster_processes import BINARY, TIMEOUT_S

# Without the validation, these fail on a later flag or on their endpoint, or need no server.
DIRECTORY_ARGUMENTS = [
    "backup {}",
    "restore {} --check",
    "node --data-dir={} --http-threads=0",
    "node --data-dir=data --security-dir={}",
    "cluster up --data-dir={} --http-threads=0",
    "security init --dir={}",
    "generate metro --sites=1000 --output-dir={}",
    "generate metro --sites=1000 --cache-dir={}",
    "bench metro --output-dir={} --max-batch-size=0",
    "verify --run={}",
]


def run_in_directory(directory, *arguments, **variables):
    return subprocess.run(
        [os.path.abspath(BINARY), *arguments],
        cwd=directory,
        env={**os.environ, "SPANTREE_ENDPOINTS": "invalid://", **variables},
        capture_output=True,
        text=True,
        timeout=TIMEOUT_S,
    )


def assert_refused(directory, arguments, expected_cause, **variables):
    entries = set(directory.iterdir())
    result = run_in_directory(directory, *arguments.split(), **variables)
    assert result.returncode == 1 and expected_cause in result.stderr, result.stderr
    assert "prefix it with ./" in result.stderr
    assert set(directory.iterdir()) == entries


@pytest.mark.parametrize("arguments", DIRECTORY_ARGUMENTS)
def test_every_directory_must_be_local(tmp_path, arguments):
    assert_refused(tmp_path, arguments.format("s3://backups/nightly"), "is a URL")
    assert_refused(tmp_path, arguments.format("remote:nightly"), "is a remote path")
    assert_refused(tmp_path, arguments.format("-"), "cannot be standard input or output")


@pytest.mark.parametrize(
    "path",
    [
        "s3:/a",
        "remote:",
        ":s3:a",
        "user@nas01:12/a",
        "10.0.0.12:2030",
        "nas01:30",
        "dc1-nas01:30/nightly",
        "10.0.0.12:30",
        "[::1]:a",
        "C:\\a",
        r"\\nas\a",
    ],
)
def test_remote_paths_of_other_programs_are_refused(tmp_path, path):
    assert_refused(tmp_path, f"security init --dir={path}", "is a remote path")


def test_files_must_be_local(tmp_path):
    for arguments in "import", "generate metro --sites=1000 --output", "verify --save-state":
        assert_refused(tmp_path, f"{arguments} gs://bucket/graph.csv", "is a URL")
        assert_refused(tmp_path, f"{arguments} remote:graph.csv", "is a remote path")
    assert_refused(tmp_path, "verify --save-state=-", "cannot be standard input or output")


def test_configuration_file_and_environment_are_validated(tmp_path):
    (tmp_path / "node.toml").write_text('data-dir = "nfs://server/spantree"\n')
    assert_refused(tmp_path, "node --config node.toml --http-threads=0", "is a URL")
    assert_refused(
        tmp_path, "generate metro --sites=1000", "is a URL", SPANTREE_CACHE_DIR="file:///a"
    )


def test_local_paths_may_have_a_colon(start_cluster, tmp_path):
    endpoint = start_cluster(1).endpoints[0]
    (tmp_path / "graph:v2.csv").write_text("link_id,site_a,site_b,cost\n1,1,2,3\n")
    result = run_in_directory(tmp_path, "import", "graph:v2.csv", SPANTREE_ENDPOINTS=endpoint)
    assert result.returncode == 0, result.stderr
    assert_refused(tmp_path, "backup s3://backups/nightly", "is a URL", SPANTREE_ENDPOINTS=endpoint)
    timestamps = "backup-2030-01-31T23:59:00+01:00", "20300131_23:59"
    timestamps += (
        "backup-23:59",
        "backup-10.01.2027-15:12",
        "run_15:12/graph",
        "Sun Jan 10 15:44:09",
    )
    for path in *timestamps, "./s3://backups", "./-", f"{tmp_path}/a:b":
        result = run_in_directory(tmp_path, "backup", path, SPANTREE_ENDPOINTS=endpoint)
        assert result.returncode == 0, result.stderr
        assert (tmp_path / path / "manifest.json").exists()
        assert ("warning" in result.stderr) == (path in ("backup-23:59", "run_15:12/graph"))


def test_name_that_may_be_a_host_is_reported_as_local(tmp_path):
    result = run_in_directory(tmp_path, "backup", "nas-01:30/nightly")
    expected = f'local path {tmp_path}/nas-01:30/nightly, not one on a host "nas-01"'
    assert result.stderr.count(expected) == 1, result.stderr

"""The files of every release stay readable. docs/formats.md says how to add an archive."""

import json
import tarfile
from pathlib import Path

import pytest
from file_origins import mark_as_originals
from format_archive import JOB_KEY, LOGGED_JOB_KEY, ArchivedCluster
from graph_model import UpdateGenerator
from verified_cluster import assert_contains


# The last is the first after a forced recovery by 0.1.0, with its map from before that recovery.
@pytest.fixture(
    params=[*(f"release-{number}.tar.xz" for number in range(1, 5)), "release-1-forced.tar.xz"]
)
def expected(request, tmp_path):
    """Extracts an archive into `tmp_path`."""
    with tarfile.open(Path(__file__).parent / "archives" / request.param) as archive:
        archive.extractall(tmp_path)
    mark_as_originals(tmp_path)
    return json.loads((tmp_path / "expected.json").read_text())


@pytest.fixture
def archived_cluster(expected, tmp_path):
    cluster = ArchivedCluster(tmp_path)
    cluster.restart_node(0)
    yield cluster
    cluster.stop()
    print(cluster.read_logs())


def verify_graph(cluster, expected, version):
    cluster.model.version, cluster.model.links = version, expected["links"]
    cluster.generator = UpdateGenerator(cluster.model, seed=1, site_count=1)
    cluster.verify_state()
    # Each link is looked up in the slot that its hash names.
    cluster.verify_links()
    assert cluster.client.fetch_json("/v1/sites")["sites"] == expected["sites"]


def test_data_directory_opens_with_its_graph_sessions_and_jobs(archived_cluster, expected):
    verify_graph(archived_cluster, expected, expected["version"])
    # A node replaces an identity or a forest checkpoint that it cannot read, and answers correctly.
    assert "unreadable" not in archived_cluster.read_logs()

    client, request = archived_cluster.client, expected["first_request"]
    assert client.fetch_json("/v1/updates", request)["first_version"] == 1
    session = client.fetch_json("/v1/sessions", {})["session"]
    job = client.fetch_json(f"/v1/jobs?key={JOB_KEY}&session={session}", {})
    assert job["update_count"] == len(request["updates"])
    if "logged_job" in expected:  # The first two releases have no job checksums.
        session = client.fetch_json("/v1/sessions", {})["session"]
        job = client.fetch_json(f"/v1/jobs?key={LOGGED_JOB_KEY}&session={session}", {})
        assert_contains(job, expected["logged_job"])
    archived_cluster.write_random_updates()
    archived_cluster.verify_state()


def test_data_directory_is_recovered_before_its_first_start(expected, tmp_path):
    cluster = ArchivedCluster(tmp_path)
    try:
        cluster.recover_nodes([0])
        version = cluster.client.fetch_json("/healthz")["version"]
        assert version > expected["version"]
        verify_graph(cluster, expected, version)
    finally:
        cluster.stop()
        print(cluster.read_logs())


def test_backup_restores(start_cluster, expected, tmp_path):
    cluster = start_cluster(1)
    version = cluster.run_json_command("restore", tmp_path / "backup")["version"]
    verify_graph(cluster, expected, version)

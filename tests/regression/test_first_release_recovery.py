"""An upgrade from release 0.1.0, whose forced recovery node 2 has missed."""

import shutil
import tarfile
from pathlib import Path

import pytest
from cluster_processes import BINARY
from fault_cluster import wait_for_result
from first_release_cluster import DISCARDED_LINK_IDS, KEPT_LINK_IDS, WRITERS, FirstReleaseCluster
from known_issues import check_promise, mark_known_issue

ARCHIVE_DIRECTORY = Path(__file__).parent.parent / "integration/archives"


@pytest.fixture
def cluster(request, tmp_path):
    for archive_name in WRITERS:
        with tarfile.open(ARCHIVE_DIRECTORY / archive_name) as archive:
            archive.extractall(tmp_path)
    with FirstReleaseCluster(BINARY, tmp_path / getattr(request, "param", "missed")) as cluster:
        cluster.is_founded = True
        yield cluster
    for path in sorted(cluster.directory.glob("*.log")):
        print(f"{path}:\n{path.read_text(errors='replace')}")


def list_stored_link_ids(cluster):
    return [
        link_id
        for link_id in sorted([*KEPT_LINK_IDS, *DISCARDED_LINK_IDS])
        if cluster.fetch_json(0, f"/v1/links/{link_id}")["link"]
    ]


def check_recovered_graph(cluster):
    cluster.start_and_wait(range(3))
    cluster.put_link(2, KEPT_LINK_IDS[0])
    assert list_stored_link_ids(cluster) == KEPT_LINK_IDS
    for node in range(3):
        assert cluster.fetch_json(node)["link_count"] == len(KEPT_LINK_IDS)
    assert not cluster.list_exited_nodes()


def test_discarded_log_is_renamed(cluster):
    check_recovered_graph(cluster)
    assert list(cluster.get_data_directory(2).glob("log/*.diverged"))


def test_discarded_log_does_not_win_a_forced_recovery(cluster):
    cluster.node_flags[0] = ["--force-log-recovery"]
    cluster.start_nodes([0, 2])
    cluster.fetch_json(0)
    check_recovered_graph(cluster)


def test_discarded_log_is_renamed_if_it_returns_after_the_upgrade(cluster):
    cluster.start_nodes([0], ["--force-log-recovery"])
    cluster.start_nodes([1])
    cluster.put_link(0, KEPT_LINK_IDS[0])
    check_recovered_graph(cluster)
    assert list(cluster.get_data_directory(2).glob("log/*.diverged"))


@pytest.mark.parametrize("cluster", ["replaced"], indirect=True)
def test_longer_discarded_history_does_not_block_the_upgrade(cluster):
    cluster.start_nodes([2, 3])
    check_recovered_graph(cluster)


@pytest.mark.parametrize("cluster", ["replaced"], indirect=True)
def test_longer_discarded_history_does_not_supersede_the_upgraded_one(cluster):
    cluster.start_nodes([0, 1, 3])
    cluster.put_link(0, KEPT_LINK_IDS[0])
    check_recovered_graph(cluster)
    wait_for_result(
        (cluster.get_data_directory(2) / "log/snapshot.diverged").exists,
        "node 2 has renamed its log",
    )


def test_discarded_checkpoints_are_not_used_if_the_other_replicas_are_empty(cluster):
    shutil.rmtree(cluster.get_data_directory(2) / "log")
    shard_directories = [cluster.get_data_directory(node) / "shard" for node in (0, 1)]
    for directory in shard_directories:
        directory.rename(directory.with_suffix(".saved"))
    cluster.start_nodes(range(3))
    wait_for_result(
        lambda: "loading slot 0 failed" in cluster.read_log(2)
        or "loaded slot 0" in cluster.read_log(2),
        "node 2 has tried to load slot 0",
    )
    assert "loaded slot 0" not in cluster.read_log(2)

    cluster.kill_nodes([0])
    shutil.rmtree(shard_directories[0])
    shard_directories[0].with_suffix(".saved").rename(shard_directories[0])
    check_recovered_graph(cluster)


@mark_known_issue("release 0.1.0 has loaded the discarded checkpoints", is_strict=False)
@pytest.mark.parametrize("cluster", ["returned"], indirect=True)
def test_node_that_returned_before_the_upgrade_has_no_discarded_link(cluster):
    cluster.start_nodes(range(3))
    wait_for_result(
        lambda: cluster.list_exited_nodes() or cluster.are_nodes_ready(range(3)), "the nodes run"
    )
    check_promise(not cluster.list_exited_nodes(), "a forest replica differs from the others")
    link_ids = list_stored_link_ids(cluster)
    check_promise(link_ids == KEPT_LINK_IDS, link_ids)

"""Clients take no version of another cluster or generation for their own."""

import json
import shutil

import pytest
import spantree
from fault_cluster import make_put, send_request
from http_proxy import run_http_proxy
from spantree import Put, Reprice


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    return cluster


def replace_cluster(cluster):
    cluster.kill_nodes([0])
    shutil.rmtree(cluster.get_data_directory(0))
    cluster.is_founded = False
    cluster.start_and_wait([0])


def put_other_links(cluster, link_count):
    updates = [make_put(index, index, index + 1, 9) for index in range(100, 100 + link_count)]
    cluster.fetch_json(0, "/v1/updates", {"updates": updates})


@pytest.mark.parametrize("replacement", ["below_floor", "above_floor", "restored_from_another"])
def test_python_client_refuses_an_unrelated_cluster(cluster, tmp_path, replacement):
    if replacement == "restored_from_another":
        put_other_links(cluster, 5)
        assert cluster.run_command("backup", tmp_path / "backup").returncode == 0
        replace_cluster(cluster)
    with spantree.Client(cluster.get_endpoints()) as client:
        result = client.apply_updates([Put(1, 1, 2, 5), spantree.Delete(2)])
        replace_cluster(cluster)
        if replacement == "restored_from_another":
            assert cluster.run_command("restore", tmp_path / "backup").returncode == 0
        else:
            put_other_links(cluster, 1 if replacement == "below_floor" else 5)
        version = cluster.fetch_json(0)["version"]
        calls = [
            lambda: client.get_link(1),
            client.export_graph,
            client.create_snapshot,
            lambda: client.open_source("feed"),
            lambda: client.apply_updates([Reprice(1, 7)]),
        ]
        if replacement == "above_floor":
            calls.append(lambda: client.find_no_ops(result))
        for call in calls:
            with pytest.raises(spantree.SpantreeError, match="history_truncated.*now belongs to"):
                call()
    assert cluster.fetch_json(0)["version"] == version


def test_bulk_write_does_not_continue_in_an_unrelated_cluster(cluster, monkeypatch):
    monkeypatch.setattr("spantree._writer.ROWS_PER_BATCH", 1)
    monkeypatch.setattr("spantree._writer._MIN_BULK_ROW_COUNT", 2)
    monkeypatch.setattr("spantree._transport.MIN_ATTEMPT_TIMEOUT_S", 60)

    def replace_before_second_write(target, forward):
        if "sequence=2" in target:
            replace_cluster(cluster)
            put_other_links(cluster, 5)
        return forward()

    with (
        run_http_proxy(cluster.get_http_port(0), replace_before_second_write) as endpoint,
        spantree.Client(endpoint, discover_nodes=False) as client,
        pytest.raises(spantree.WriteError, match="history_truncated"),
    ):
        client.put_links([(1, 1, 2, 5), (2, 2, 3, 5)])
    assert cluster.list_link_ids(0, [1, 2]) == []


def test_batch_writer_stops_at_a_recovery_that_has_lost_its_update(cluster):
    cluster.put_link(0, 100)
    cluster.kill_nodes([0])
    old_disk = cluster.copy_disk(0, "copy")
    cluster.start_and_wait([0])
    with spantree.Client(cluster.get_endpoints()) as client:
        writer = client.create_batch_writer()
        writer.submit_update(Put(1, 1, 2, 5)).result()
        cluster.kill_nodes([0])
        cluster.replace_disk(0, old_disk)
        cluster.recover_nodes([0])
        writer.submit_update(Put(2, 2, 3, 5))
        with pytest.raises(spantree.WriteError, match="history_truncated"):
            writer.flush()
    assert cluster.list_link_ids(0, [1, 2]) == []


def test_snapshot_is_not_confused_with_one_of_another_cluster(cluster):
    cluster.put_link(0, 1)
    with spantree.Client(cluster.get_endpoints()) as old_client:
        old_snapshot = old_client.create_snapshot()
        opened_snapshot = old_client.open_snapshot(old_snapshot.version)
    replace_cluster(cluster)
    cluster.put_link(0, 2)
    with spantree.Client(cluster.get_endpoints()) as client, client.create_snapshot() as snapshot:
        assert snapshot.version == old_snapshot.version
        for call in (
            lambda: client.diff_trees(old_snapshot),
            lambda: client.diff_trees(old_snapshot, snapshot),
            opened_snapshot.renew,
        ):
            with pytest.raises(spantree.SpantreeError, match="snapshot_expired"):
                call()


def test_new_snapshot_includes_a_staged_version_floor(cluster):
    body = {"updates": [make_put(1, 1, 2, 5)]}
    status, response = send_request(cluster.get_http_port(0), "/v1/updates?bulk=stage", body)
    assert status == 202
    client = spantree.Client(cluster.get_endpoints(), min_version=response["staged_version"])
    with client, client.create_snapshot() as snapshot:
        assert snapshot.is_in_tree(1)
        assert [each.version for each in client.list_snapshots()] == [snapshot.version]


def test_status_names_the_cluster_of_a_restored_backup(cluster, tmp_path):
    cluster.put_link(0, 1)
    cluster_id = cluster.fetch_json(0, "/v1/cluster-id")["cluster_id"]
    assert "origin_cluster_id" not in cluster.fetch_json(0, "/v1/status")
    assert cluster.run_command("backup", tmp_path / "backup").returncode == 0
    assert json.loads((tmp_path / "backup/manifest.json").read_text())["cluster_id"] == cluster_id
    replace_cluster(cluster)
    assert cluster.run_command("restore", tmp_path / "backup").returncode == 0
    assert cluster.fetch_json(0, "/v1/status")["origin_cluster_id"] == cluster_id
    cluster.kill_nodes([0])
    cluster.recover_nodes([0])
    assert cluster.fetch_json(0, "/v1/status")["origin_cluster_id"] == cluster_id

"""`spantree backup` and `spantree restore` between real clusters."""

import itertools
import json
import os
import random
import pickle
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import spantree
from api_client import ApiClient, send_request
from cluster_processes import BINARY, run_command, wait_until
from graph_model import GraphModel, UpdateGenerator


def get_status_field(cluster, name):
    return cluster.client.fetch_json("/v1/status")[name]


def restore_backup(cluster, directory, model):
    """Compares every link with `model`, which then follows `cluster`."""
    model.version = cluster.run_json_command("restore", directory)["version"]
    cluster.model = model
    cluster.generator = UpdateGenerator(model, seed=1, site_count=20)
    cluster.verify_state()
    cluster.verify_links()


def test_backup_under_load_is_exact_and_no_version_is_reused(start_cluster, tmp_path):
    source = start_cluster(5, "--checkpoint-interval", "1")
    batches = [source.write_random_updates(2000)]
    source.client.fetch_json("/v1/sites/add", {"sites": [{"name": "Köln"}]})
    while get_status_field(source, "truncated_version") == 0:
        batches.append(source.write_random_updates(10))
    source.kill_node(4)
    with ThreadPoolExecutor() as executor:
        backup = executor.submit(source.run_json_command, "backup", tmp_path / "backup")
        while not backup.done():
            batches.append(source.write_random_updates(10))
    source.write_random_updates()
    old_session = source.client.fetch_json("/v1/sessions", {})["session"]

    highest_version = source.model.version
    for node_count in (1, 3):
        model = GraphModel()
        model.apply_updates(sum(batches, [])[: backup.result()["version"]])
        target = start_cluster(node_count)
        restore_backup(target, tmp_path / "backup", model)
        assert highest_version < get_status_field(target, "truncated_version") < 2**53
        assert target.client.fetch_json("/v1/sites") == source.client.fetch_json("/v1/sites")
        write = {"session": old_session, "sequence": 1, "updates": batches[0]}
        assert target.client.send_with_retries("/v1/updates", json.dumps(write)).status == 410
        watch = target.client.send_with_retries(f"/v1/watch?from_version={highest_version}")
        assert watch.status == 410
        target.write_random_updates()
        target.stop()
        target.start()
        target.verify_state()
        target.stop()
        highest_version = model.version


def assert_min_version_status(cluster, min_version, expected_status):
    requests = [
        ("/v1/tree?", None),
        ("/v1/tree/links?", None),
        ("/v1/tree/links/1?", None),
        ("/v1/tree/path-max?site_a=1&site_b=2&", None),
        ("/v1/tree/path?site_a=1&site_b=2&", None),
        ("/v1/links/1?", None),
        ("/v1/links/1/tolerance?", None),
        ("/v1/queries?", json.dumps({"queries": [{"type": "total"}]})),
        ("/v1/link-queries?", json.dumps({"links": [{"link_id": 1}]})),
    ]
    if expected_status != 200:
        requests.append(("/v1/watch?", None))
    for endpoint, consistency in itertools.product(cluster.endpoints, ["linearizable", "local"]):
        for prefix, body in requests:
            path = f"{prefix}consistency={consistency}&min_version={min_version}"
            response = ApiClient([endpoint]).send_with_retries(path, body)
            assert response.status == expected_status, (endpoint, path, response.text)
            assert ("restored from a backup" in response.text) == (expected_status == 410)


def test_versions_that_successive_restores_have_lost_are_refused(start_cluster, tmp_path):
    cluster = start_cluster(1)
    statuses = {0: 200}
    for node_count in (1, 4):
        cluster.write_random_updates()
        directory = tmp_path / f"backup-{node_count}"
        version = cluster.run_json_command("backup", directory)["version"]
        statuses |= {version: 200, version + 1: 410}
        cluster.stop()
        model, cluster = cluster.model, start_cluster(node_count, "--checkpoint-interval", "0.1")
        restore_backup(cluster, directory, model)
    wait_until(
        lambda: get_status_field(cluster, "truncated_version") == model.version, "a truncation"
    )
    for _ in range(2):
        for min_version, expected_status in statuses.items():
            assert_min_version_status(cluster, min_version, expected_status)
        cluster.stop()
        cluster.start()


@pytest.mark.parametrize("is_linearizable", [False, True])
def test_clients_report_a_lost_version_floor(start_cluster, tmp_path, is_linearizable):
    cluster = start_cluster(1)
    with spantree.Client(cluster.endpoints, linearizable=is_linearizable) as client:
        client.put_links([(1, 1, 2, 3)])
        covered_client = pickle.loads(pickle.dumps(client))
        cluster.run_json_command("backup", tmp_path / "backup")
        client.put_links([(2, 2, 3, 4)])
        cluster.stop()
        shutil.rmtree(cluster.directory)
        cluster.start()
        version = cluster.run_json_command("restore", tmp_path / "backup")["version"]
        for call in (
            client.get_total,
            client.export_tree,
            lambda: next(client.watch_tree()),
            lambda: client.put_links([(3, 3, 4, 5)]),
            client.get_total,
        ):
            with pytest.raises(spantree.SpantreeError, match="restored from a backup"):
                call()
    with covered_client:
        assert covered_client.put_links([(3, 3, 4, 5)]).version == version + 1
        assert covered_client.get_total().total_cost == 8
    for arguments in (["total"], ["link", 2], ["export"]):
        result = cluster.run_client_command(*arguments, "--min-version", 2)
        assert result.returncode == 1 and "history_truncated: version 2 may" in result.stderr
        assert cluster.run_client_command(*arguments, "--min-version", 1).returncode == 0
    assert "restored from" in cluster.run_client_command("watch", "--from-version", 2).stderr


def test_damaged_checkpoint_is_taken_from_another_replica(start_cluster, tmp_path):
    source = start_cluster(3, "--checkpoint-interval", "0.1")
    source.import_random_graph()
    wait_until(lambda: get_status_field(source, "truncated_version") > 0, "the log is truncated")
    # Otherwise the scrub would repair the files before the backup reads them.
    source.stop()
    source.flags = ("--checkpoint-interval", "600")
    source.start()
    wait_until(lambda: get_status_field(source, "healthy"), "all replicas serve")
    for node in source.nodes[:2]:
        paths = list(Path(node["data_dir"]).glob("*/slot-*.checkpoint"))
        assert paths
        for path in paths:
            path.write_bytes(path.read_bytes()[:-1])
    source.run_json_command("backup", tmp_path / "backup")
    restore_backup(start_cluster(1), tmp_path / "backup", source.model)


def test_invalid_backups_and_used_clusters_are_refused(start_cluster, tmp_path):
    source, target = start_cluster(3), start_cluster(1)
    directory = tmp_path / "backup"
    source.run_json_command("backup", tmp_path / "empty")
    source.import_random_graph()
    source.run_json_command("backup", directory)
    assert "is not empty" in source.run_client_command("backup", directory).stderr
    assert "needs a new cluster" in source.run_client_command("restore", directory).stderr
    result = target.run_client_command("restore", directory, "--base-version", 600)
    assert "is not above the backup's version 600" in result.stderr

    generator = random.Random(1)
    for path in sorted(directory.iterdir()):
        content = path.read_bytes()
        flipped = bytearray(content)
        flipped[generator.randrange(len(content) - 1)] ^= 1
        for damaged in (flipped, content[:-2], content + b"0", None):
            path.write_bytes(damaged) if damaged else path.unlink()
            result = target.run_client_command("restore", directory)
            assert result.returncode == 1 and str(path) in result.stderr
        path.write_bytes(content)
    assert run_command("restore", "--check", directory).returncode == 0
    shutil.copy(tmp_path / "empty/updates", directory)
    assert "belongs to another backup" in target.run_client_command("restore", directory).stderr
    assert get_status_field(target, "version") == 0
    assert target.run_json_command("restore", tmp_path / "empty")["link_count"] == 0


def test_interrupted_bulk_restore_serves_nothing_and_resumes(start_cluster, tmp_path):
    source = start_cluster(1)
    flags = ["--roles", "log:1,forest:1,shard:1", "--max-bulk-run-updates", "1100000"]
    target = start_cluster(3, *flags)
    run_command("generate", "random", "--sites", 120_000, "--output-dir", tmp_path)
    source.run_json_command("import", tmp_path / "graph.csv")
    source.run_json_command("backup", tmp_path / "backup")

    # Without its shard, the cluster stores only the first bulk run.
    target.kill_node(2)
    command = [BINARY, "restore", tmp_path / "backup", "--endpoints", target.endpoints[0]]
    with subprocess.Popen([*command, "--base-version", "5000000"]) as process:
        wait_until(lambda: get_status_field(target, "version") > 5_000_000, "links are stored")
        process.kill()
    target.stop()
    target.start()
    write = json.dumps({"updates": [{"op": "delete", "link_id": 1}]})
    for request in (["/v1/tree?consistency=local&min_version=0"], ["/v1/updates", write]):
        response = send_request(target.endpoints[0], *request)
        assert response.status == 503 and "a restore is incomplete" in response.text
    status = target.client.fetch_json("/v1/status")
    assert not status["available"] and not status["healthy"]
    assert any("a restore is incomplete" in problem for problem in status["problems"])
    assert "spantree_cluster_available 0" in send_request(target.endpoints[0], "/metrics").text
    # A load balancer must pass on the requests of the next command.
    wait_until(lambda: send_request(target.endpoints[0], "/healthz").status == 200, "it is ready")

    target.run_json_command("restore", tmp_path / "backup")
    assert "applied the bulk run" in target.read_logs()
    exports = [
        sorted(each.run_client_command("export").stdout.split()) for each in (source, target)
    ]
    assert exports[0] == exports[1] and len(exports[0]) > 100_000


def test_only_the_owner_can_read_stored_files(start_cluster, tmp_path):
    previous_umask = os.umask(0)
    try:
        cluster = start_cluster(1, "--checkpoint-interval", "0.1")
        cluster.import_random_graph()
        wait_until(lambda: get_status_field(cluster, "truncated_version") > 0, "a truncation")
        cluster.run_json_command("backup", tmp_path / "backup")
    finally:
        os.umask(previous_umask)
    data_directory = Path(cluster.nodes[0]["data_dir"])
    cluster.stop()
    for directory in (data_directory, tmp_path / "backup"):
        modes = {path.stat().st_mode & 0o777 for path in directory.rglob("*") if path.is_file()}
        assert modes == {0o600}

"""Nothing acknowledged is lost when processes end or their disks change."""

import math
import os
import random
import shutil
import signal
from decimal import Decimal
from pathlib import Path

import pytest
from api_client import ApiClient, send_request
from cluster_processes import run_command, wait_until
from graph_model import ExpectedTree, format_cost

# With these, recovery needs checkpoints, because the log is truncated every few requests.
TRUNCATION_FLAGS = ["--checkpoint-interval", "0.2", "--segment-size", "16KiB"]


def kill_each_node_then_all(cluster):
    for node_id in range(cluster.node_count):
        cluster.write_random_updates()
        cluster.kill_node(node_id)
        cluster.write_random_updates()
        cluster.verify_state()
        cluster.restart_node(node_id)
        cluster.client.wait_until_status_is_healthy()

    updates = cluster.write_random_updates()
    for node_id in range(cluster.node_count):
        cluster.kill_node(node_id)
    cluster.stop()
    cluster.start()
    cluster.verify_state()
    assert cluster.client.repeat_last_write(updates)["version"] == cluster.model.version
    cluster.write_random_updates()
    cluster.verify_state()


@pytest.mark.parametrize("flags", [[], TRUNCATION_FLAGS], ids=["default", "truncation"])
def test_nine_processes_survive_every_kill(start_cluster, flags):
    cluster = start_cluster(9, *flags)
    cluster.import_random_graph()
    kill_each_node_then_all(cluster)


def write_sparse_graph(path, site_count, link_count, fraction_digits):
    """Writes a connected graph of long paths. Costs are log-uniform, so the low ones have ties."""
    generator = random.Random(site_count)
    rows = ["link_id,site_a,site_b,cost\n"]
    for link_id in range(1, link_count + 1):
        site = link_id if link_id < site_count else generator.randrange(1, site_count)
        neighbor = generator.randrange(max(site - math.isqrt(site_count), 0), site)
        cost = Decimal(int(250_000 ** generator.random()) - 1).scaleb(-fraction_digits)
        rows.append(f"{link_id},{neighbor},{site},{format_cost(cost)}\n")
    path.write_text("".join(rows))


# The total costs are those of SNDlib's germany50 and of PACE 2018, track 3, instance 181.
# The tree of 18,000 sites exceeds one export page of 16,384 links.
@pytest.mark.parametrize(
    "file_name, site_count, link_count, fraction_digits, total_cost",
    [("germany50.csv", 50, 88, 2, "3584.74"), ("pace181.csv", 18_000, 27_000, 0, "123630549")],
    ids=["backbone", "steiner"],
)
def test_sparse_graph_survives_every_kill(
    start_cluster, tmp_path, file_name, site_count, link_count, fraction_digits, total_cost
):
    data_directory = os.environ.get("SPANTREE_DATA_DIRECTORY")
    path = Path(data_directory or tmp_path) / file_name
    if not data_directory:
        write_sparse_graph(path, site_count, link_count, fraction_digits)
    cluster = start_cluster(9)
    cluster.import_file(path)
    if not data_directory:
        total_cost = ExpectedTree(cluster.model).answer_query({"type": "total"})["total_cost"]
    assert cluster.run_json_command("total")["total_cost"] == total_cost
    kill_each_node_then_all(cluster)


@pytest.mark.parametrize("node_count", [1, 2, 3])
def test_small_cluster_survives_a_full_restart(start_cluster, node_count):
    cluster = start_cluster(node_count, *TRUNCATION_FLAGS)
    for _ in range(3):
        cluster.write_random_updates(500)
        for node_id in range(node_count):
            cluster.kill_node(node_id)
        for node_id in range(node_count):
            cluster.restart_node(node_id)
        cluster.verify_state()


def flip_bits(directory):
    for path in Path(directory).rglob("*"):
        if path.is_file() and (content := bytearray(path.read_bytes())):
            content[min(len(content) // 2, 100)] ^= 1
            path.write_bytes(content)


@pytest.mark.parametrize("disk_state", ["empty", "old", "damaged"])
@pytest.mark.parametrize("node_count", [3, 9])
def test_every_disk_is_rebuilt_in_turn(start_cluster, tmp_path, node_count, disk_state):
    cluster = start_cluster(node_count, *TRUNCATION_FLAGS)
    cluster.import_random_graph()
    for node_id, node in enumerate(cluster.nodes):
        cluster.kill_node(node_id)
        if disk_state == "old":
            shutil.copytree(node["data_dir"], tmp_path / f"backup-{node_id}")
            cluster.restart_node(node_id)
            cluster.write_random_updates()
            cluster.client.wait_until_healthy()
            cluster.write_random_updates()
            cluster.kill_node(node_id)
            shutil.rmtree(node["data_dir"])
            shutil.move(tmp_path / f"backup-{node_id}", node["data_dir"])
        elif disk_state == "empty":
            cluster.empty_data_directory(node_id)
        else:
            flip_bits(node["data_dir"])
        cluster.write_random_updates()
        cluster.restart_node(node_id)
        assert ApiClient([node["http"]]).fetch_json("/v1/tree")["version"] == cluster.model.version
        cluster.client.wait_until_healthy()
        cluster.verify_state()


def test_paused_leader_serves_no_stale_read(start_cluster):
    cluster = start_cluster(3)
    cluster.write_random_updates()
    cluster.client.wait_until_healthy()
    leader = cluster.nodes[cluster.client.fetch_json("/v1/status")["leader"]]
    os.kill(leader["pid"], signal.SIGSTOP)
    cluster.client = ApiClient([url for url in cluster.endpoints if url != leader["http"]])
    cluster.write_random_updates()
    os.kill(leader["pid"], signal.SIGCONT)
    assert ApiClient([leader["http"]]).fetch_json("/v1/tree")["version"] == cluster.model.version


def test_minority_refuses_linearizable_reads_and_serves_versioned_ones(start_cluster):
    cluster = start_cluster(3)
    cluster.write_random_updates()
    versioned_path = f"/v1/tree?consistency=local&min_version={cluster.model.version}"
    cluster.client.wait_until_healthy()
    expected = cluster.client.fetch_json(versioned_path)
    cluster.kill_node(1)
    cluster.kill_node(2)
    assert send_request(cluster.endpoints[0], "/v1/tree").status == 503
    assert cluster.client.fetch_json(versioned_path) == expected


def test_only_log_member_reports_a_damaged_segment_and_recovers_once_it_is_restored(start_cluster):
    cluster = start_cluster(1)
    cluster.write_random_updates()
    cluster.stop()
    segment = min(Path(cluster.nodes[0]["data_dir"]).glob("log/segment-*"))
    original = segment.read_bytes()
    corrupt = original[:30] + bytes([original[30] ^ 1]) + original[31:]
    segment.write_bytes(corrupt)
    cluster.restart_node(0)
    message = f"log/{segment.name} is corrupt at offset 24"
    wait_until(lambda: message in cluster.read_logs(), "the node reports the corruption")
    cluster.client.fetch_json("/livez")  # The log starts before the HTTP server.
    assert send_request(cluster.endpoints[0], "/v1/tree").status == 503
    cluster.kill_node(0)
    assert segment.read_bytes() == corrupt

    segment.unlink()
    segment.mkdir()  # Opening it fails.
    result = run_command(*cluster.nodes[0]["command"][1:])
    assert result.returncode == 1
    assert segment.name in result.stderr and "Make the file readable" in result.stderr
    segment.rmdir()

    segment.write_bytes(original)
    cluster.restart_node(0)
    cluster.verify_state()


def test_only_log_member_waits_while_its_segment_is_truncated_or_missing(start_cluster):
    cluster = start_cluster(1)
    cluster.write_random_updates()
    cluster.kill_node(0)
    segment = max(Path(cluster.nodes[0]["data_dir"]).glob("log/segment-*"))
    original = segment.read_bytes()

    def check_refusal(cause):
        cluster.restart_node(0)
        message = f"log/{segment.name} {cause}"
        wait_until(lambda: message in cluster.read_logs(), f"the node logs '{message}'")
        cluster.client.fetch_json("/livez")  # The HTTP port can open after that log message.
        assert send_request(cluster.endpoints[0], "/v1/tree").status == 503
        cluster.kill_node(0)

    os.truncate(segment, len(original.rstrip(b"\0")) // 2)
    check_refusal("is truncated or corrupt")
    segment.unlink()
    check_refusal("is missing")

    segment.write_bytes(original)
    cluster.restart_node(0)
    cluster.verify_state()


def test_running_replicas_discard_the_updates_that_a_forced_recovery_loses(start_cluster):
    cluster = start_cluster(5, "--roles", "log:3,forest+shard:2")
    cluster.kill_node(2)
    # Only members 0 and 1 store this link, so the model never gets it.
    lost_update = {"op": "put", "link_id": 1, "site_a": 1, "site_b": 2, "cost": "-7"}
    ApiClient(cluster.endpoints).write_updates([lost_update])
    assert cluster.client.fetch_json("/v1/tree/links/1")["in_tree"]

    for node_id in (0, 1, 3, 4):
        cluster.kill_node(node_id)
    cluster.empty_data_directory(1)
    cluster.restart_node(1)
    cluster.recover_nodes([2, 3, 4])
    cluster.model.version = cluster.client.fetch_json("/v1/tree")["version"]
    assert cluster.model.version > 1
    cluster.write_random_updates()
    cluster.verify_state()

"""Slots split and merge as nodes join and leave, and backups and exports keep every link."""

from concurrent.futures import ThreadPoolExecutor

from cluster_processes import wait_until
from graph_model import index_links, parse_csv

TRUNCATION_FLAGS = ("--checkpoint-interval", "0.5")


def start_truncated_cluster(start_cluster, node_count):
    cluster = start_cluster(node_count, *TRUNCATION_FLAGS)
    cluster.import_random_graph(3000)
    wait_for_truncation(cluster)
    return cluster


def wait_for_truncation(cluster):
    wait_until(
        lambda: cluster.client.fetch_json("/v1/status")["truncated_version"]
        == cluster.model.version,
        "a truncation",
    )


def verify_link_export(cluster, model):
    export = cluster.client.send_with_retries("/v1/links")
    assert export.status == 200, export.text
    assert index_links(parse_csv(export.text)).keys() == model.links.keys()


def test_backups_and_exports_have_every_link_during_and_after_a_split(
    start_cluster, nodes, tmp_path
):
    cluster = start_truncated_cluster(start_cluster, 3)
    expected_total = cluster.run_json_command("total")["total_cost"]
    directories = []

    def create_backup():
        directories.append(tmp_path / f"backup-{len(directories)}")
        cluster.run_json_command("backup", directories[-1])

    with ThreadPoolExecutor() as executor:
        join = executor.submit(nodes.join_cluster, cluster, 2, *TRUNCATION_FLAGS)
        while not join.done():
            create_backup()
            verify_link_export(cluster, cluster.model)
    assert join.result() == [1] * 5
    create_backup()
    assert len(list(directories[-1].glob("slot-*"))) == 5

    # The last backup of three slots, the first of five, and the one of the settled cluster.
    first_index = next(i for i, each in enumerate(directories) if (each / "slot-4").exists())
    for directory in (directories[first_index - 1], directories[first_index], directories[-1]):
        target = start_cluster(1)
        target.run_json_command("restore", directory)
        assert target.run_json_command("total")["total_cost"] == expected_total
        verify_link_export(target, cluster.model)
        target.stop()

    cluster.write_random_updates()
    wait_for_truncation(cluster)
    cluster.verify_state()
    cluster.verify_links()
    wait_until(
        lambda: not list(cluster.directory.glob("*/shard/slot-?.checkpoint*")),
        "the removal of the replaced checkpoints",
    )


def test_slots_merge_when_nodes_are_removed(start_cluster, nodes):
    cluster = start_truncated_cluster(start_cluster, 3)
    assert nodes.join_cluster(cluster, 2, *TRUNCATION_FLAGS) == [1] * 5
    cluster.write_random_updates()
    cluster.run_json_command("nodes", "remove", 3, 4, "--wait")
    entries = cluster.run_json_command("nodes", "list", "--wait")["nodes"]
    assert [entry["slots"] for entry in entries] == [3] * 3
    cluster.write_random_updates()
    cluster.verify_state()
    cluster.verify_links()

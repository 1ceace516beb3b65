"""Nodes that crash in each checkpoint, under a supervisor that restarts them."""

import signal
import subprocess

from fault_cluster import make_put, poll_until, wait_for_result

ROW_COUNT = 300_000


def import_during_crashes(cluster, crashing_nodes, tmp_path):
    for node in crashing_nodes:
        cluster.set_library_faults(node, KILL_AT_CHECKPOINT_FLAG_FILE=tmp_path / "kill")
    cluster.start_and_wait(list(cluster.node_flags))
    cluster.wait_until_settled()
    (tmp_path / "kill").touch()
    path = tmp_path / "links.csv"
    rows = (f"{index},{index % 1000},{index % 1000 + 1},1\n" for index in range(ROW_COUNT))
    path.write_text("link_id,site_a,site_b,cost\n" + "".join(rows))
    restarted_nodes = []

    def restart_exited_nodes():
        exited_nodes = list(cluster.list_exited_nodes())
        restarted_nodes.extend(exited_nodes)
        cluster.kill_nodes(exited_nodes)
        cluster.start_nodes(exited_nodes)
        return process.poll() is not None

    process = subprocess.Popen(cluster.make_command("import", path, "--bulk", nodes=[0]))
    try:
        wait_for_result(restart_exited_nodes, "the import has ended")
    finally:
        process.kill()
    assert process.wait() == 0
    assert set(restarted_nodes) == crashing_nodes
    tree = cluster.fetch_json(0)
    assert (tree["version"], tree["total_cost"]) == (ROW_COUNT, "1000")
    (tmp_path / "kill").unlink()
    restart_exited_nodes()
    return restart_exited_nodes


def test_import_continues_after_a_full_bulk_run(make_cluster, tmp_path):
    flags = ["--replacement-timeout", 4, "--checkpoint-interval", 1000]
    cluster = make_cluster(5, flags=[*flags, "--max-bulk-run-updates", 200_000], uses_proxy=False)
    cluster.node_flags = {node: ["--role", "shard" if node else "log+forest"] for node in range(5)}
    import_during_crashes(cluster, {4}, tmp_path)


def test_repaired_nodes_replace_the_last_forest_replica_promptly(make_cluster, tmp_path):
    flags = ["--replacement-timeout", 20, "--checkpoint-interval", 1000]
    cluster = make_cluster(4, flags=[*flags, "--max-bulk-run-updates", 200_000], uses_proxy=False)
    cluster.node_flags = {node: ["--role", "forest+shard" if node else "log"] for node in range(4)}
    restart_exited_nodes = import_during_crashes(cluster, {1, 2}, tmp_path)
    cluster.kill_nodes([3])

    def is_write_accepted():
        # An injected crash may have been in progress at the repair.
        assert set(cluster.list_exited_nodes().values()) <= {-signal.SIGKILL}
        restart_exited_nodes()
        return cluster.send_updates(0, make_put(1, 1, 2, 1))[0] == 200

    is_accepted = poll_until(is_write_accepted, 5)
    assert is_accepted, "no write succeeded within 5 s"

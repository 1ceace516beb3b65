"""A shard node that crashes in each checkpoint, under a supervisor that restarts it."""

import subprocess

from fault_cluster import wait_for_result

ROW_COUNT = 300_000
CRASHING_NODE = 4


def test_import_continues_after_a_full_bulk_run(make_cluster, tmp_path):
    flags = ["--replacement-timeout", 4, "--checkpoint-interval", 1000]
    cluster = make_cluster(5, flags=[*flags, "--max-bulk-run-updates", 200_000], uses_proxy=False)
    cluster.node_flags = {node: ["--role", "shard" if node else "log+forest"] for node in range(5)}
    cluster.set_library_faults(CRASHING_NODE, KILL_AT_CHECKPOINT_FLAG_FILE=tmp_path / "kill")
    cluster.start_and_wait(range(5))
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
    assert set(restarted_nodes) == {CRASHING_NODE}
    tree = cluster.fetch_json(0)
    assert (tree["version"], tree["total_cost"]) == (ROW_COUNT, "1000")

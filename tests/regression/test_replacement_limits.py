"""The replacement of failed replicas without a substitute, and across restarts of the log."""

import shutil
import time

from fault_cluster import poll_until, wait_for_result


def test_slot_survives_two_lost_disks_while_the_log_has_no_room(make_cluster, tmp_path):
    # Writes are accepted, but the log has less than three times this much free space.
    min_free_bytes = shutil.disk_usage(tmp_path).free * 2 // 5
    flags = ["--checkpoint-interval", 0.5, "--replacement-timeout", 2]
    cluster = make_cluster(6, flags, uses_proxy=False)
    log_flags = ["--role", "log", "--min-free-disk", min_free_bytes]
    cluster.node_flags = {
        node: log_flags if node < 3 else ["--role", "forest+shard"] for node in range(6)
    }
    cluster.start_and_wait(range(6))
    cluster.kill_nodes([5])
    version = cluster.put_link(0, 1)
    # Three replacement timeouts, in which the log must keep what node 5 lacks.
    assert not poll_until(
        lambda: cluster.fetch_json(0, "/v1/status")["truncated_version"] >= version, 6
    )

    cluster.kill_nodes([3, 4])
    for node in (3, 4):
        cluster.replace_disk(node)
    cluster.start_nodes([3, 4, 5])
    wait_for_result(lambda: cluster.send_request(0, "/v1/links/1")[0] == 200, "link 1 is served")
    assert cluster.fetch_json(0, "/v1/links/1")["link"] is not None


def test_replacement_timeout_continues_across_restarts_of_the_whole_log(make_cluster):
    timeout_s = 6
    cluster = make_cluster(5, ["--replacement-timeout", timeout_s], uses_proxy=False)
    cluster.node_flags = {node: ["--role", "shard" if node else "log+forest"] for node in range(5)}
    cluster.start_and_wait(range(5))
    cluster.kill_nodes([4])

    def is_replaced():
        table = cluster.list_nodes()
        return table and table[4]["slots"] == 0

    def restart_log_unless_replaced():
        # No term lasts for the timeout, unless the machine is slow.
        cluster.fetch_json(0, "/v1/admin/nodes")
        if poll_until(is_replaced, timeout_s / 2):
            return True
        cluster.kill_nodes([0])
        cluster.start_nodes([0])
        return False

    wait_for_result(restart_log_unless_replaced, "node 4 is replaced")


def test_forest_is_in_several_zones_although_one_zone_has_larger_nodes(make_cluster):
    zones = "aaabbcc"
    cluster = make_cluster(len(zones), uses_proxy=False)
    cluster.node_flags = {
        node: ["--zone", zone, "--memory-limit", "4GiB" if zone == "a" else "2GiB"]
        for node, zone in enumerate(zones)
    }
    cluster.start_and_wait(cluster.members)
    table = cluster.wait_until_settled()
    forest_zones = {zones[node] for node, entry in table.items() if entry["forest_replica"]}
    assert forest_zones == set("abc")

    cluster.put_link(0, 1)
    cluster.kill_nodes([0, 1, 2])
    cluster.put_link(3, 2)
    assert cluster.fetch_json(3)["total_cost"] == "2"


def test_dead_member_is_replaced_after_the_removal_of_another_dead_node(make_cluster):
    cluster = make_cluster(4, ["--replacement-timeout", 5, "--log-members", 3], 5, uses_proxy=False)
    cluster.start_and_wait(range(4))
    table = cluster.wait_until_settled()
    other, *_, member = sorted(table, key=lambda node: table[node]["log_member"])
    cluster.kill_nodes([other, member])
    time.sleep(3)
    result = cluster.run_command("nodes", "remove", table[other]["id"], nodes=cluster.processes)
    assert result.returncode == 0, result.stderr
    time.sleep(8)
    cluster.start_nodes([4])
    is_replaced = poll_until(lambda: not (cluster.list_nodes() or table)[member]["log_member"], 12)
    assert is_replaced, f"node {member} was not replaced: {cluster.list_nodes()}"


def test_paused_node_of_a_full_cluster_gets_its_forest_replica_back(make_cluster, tmp_path):
    rows = (f"{each},{2 * each},{2 * each + 1},1\n" for each in range(1_500_000))
    (tmp_path / "graph.csv").write_text("link_id,site_a,site_b,cost\n" + "".join(rows))
    flags = ["--memory-limit", "640MiB", "--replacement-timeout", 5]
    cluster = make_cluster(3, flags, uses_proxy=False)
    cluster.start_and_wait(cluster.members)
    result = cluster.run_command(
        "import", tmp_path / "graph.csv", "--no-bulk", "--batch-rows", 50_000, "--timeout", 5
    )
    assert "memory" in result.stderr, result.stderr
    cluster.pause_node(2)
    wait_for_result(
        lambda: (table := cluster.list_nodes()) and not table[2]["forest_replica"],
        "node 2 has lost its forest replica",
    )
    cluster.resume_node(2)
    assert poll_until(lambda: (table := cluster.list_nodes()) and table[2]["forest_replica"], 30)
    cluster.wait_until_settled()

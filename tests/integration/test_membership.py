"""Joining and resizing, with one `spantree node` process per node."""

import shutil

from api_client import ApiClient
from cluster_processes import TIMEOUT_S, find_free_ports, wait_until

PUT = {"op": "put", "link_id": 1, "site_a": 1, "site_b": 2, "cost": "2.5"}


def test_cluster_grows_across_zones_and_outlives_its_only_seed(nodes):
    nodes.start_node(0, [0], "--founding-delay", "0.001")
    nodes.found_cluster(0)
    ApiClient([nodes.get_url(0)]).write_updates([PUT])
    for index, zone in enumerate("aabc", start=1):
        nodes.start_node(index, [index - 1], "--zone", zone)
    nodes.administer_nodes(0, "list", "--wait", "--expect-nodes", 5)
    nodes.administer_nodes(4, "drain", nodes.get_address(0), "--wait")
    entries = nodes.administer_nodes(4, "list", "--wait")
    assert entries[0]["state"] == "drained"
    for field in ("log_member", "forest_replica"):
        assert sorted(entry["zone"] for entry in entries if entry[field]) == ["a", "b", "c"]

    # The same seeds and an empty directory must not found a second cluster.
    nodes.erase_node(0)
    nodes.start_node(0, [0])
    assert nodes.read_total_cost(0) == "2.5"

    assert [entry["id"] for entry in nodes.administer_nodes(4, "remove", 0, "--wait")] == [
        1,
        2,
        3,
        4,
    ]
    assert nodes.processes[0].wait(TIMEOUT_S) == 3
    nodes.start_node(0, [0])
    assert nodes.processes[0].wait(TIMEOUT_S) == 3
    nodes.wait_for_log(0, "node 0 has been removed")
    nodes.erase_node(0)
    nodes.start_node(0, [0])
    nodes.wait_for_log(0, "add that address to --seeds")
    nodes.erase_node(0)
    nodes.start_node(0, [2], "--role", "gateway")
    assert nodes.read_total_cost(0) == "2.5"
    entry = nodes.administer_nodes(0, "set-role", "forest+shard", 5, "--wait")[-1]
    assert entry["roles"] == ["forest", "shard"] and entry["forest_replica"]


def test_seed_with_a_damaged_membership_file_keeps_its_id_and_cluster(nodes):
    flags = ("--founding-delay", "0.001")
    nodes.start_node(0, [0], *flags)
    nodes.found_cluster(0)
    ApiClient([nodes.get_url(0)]).write_updates([PUT])
    nodes.start_node(1, [0])
    nodes.administer_nodes(0, "list", "--wait", "--expect-nodes", 2)
    for name in ("membership", "membership-copy"):
        for process in nodes.processes.values():
            process.kill()
            process.wait()
        (nodes.directory / "1/gateway" / name).write_text("damaged")
        nodes.start_node(1, [1], *flags)
        nodes.wait_for_log(1, "gateway:")
        assert "founding" not in (nodes.directory / "1.log").read_text()
        nodes.start_node(0, [1])
        assert nodes.read_total_cost(1) == "2.5"

    nodes.processes[1].kill()
    nodes.processes[1].wait()
    shutil.rmtree(nodes.directory / "1/gateway")
    nodes.start_node(1, [1], *flags)
    nodes.wait_for_log(1, "has no valid membership file")
    nodes.wait_for_log(1, "waiting to")


def test_mistakes_in_the_command_found_no_cluster_and_name_their_cause(nodes):
    nodes.start_node(0, [0, 1], "--founding-delay", "0.001")
    nodes.start_node(1, [0, 1, 7], "--founding-delay", "0.001")
    nodes.start_node(2, [0, 1], "--advertise", nodes.get_address(1))
    nodes.start_node(3, [0, 1], "--cluster-name", "west")
    assert nodes.processes[3].wait(TIMEOUT_S) == 1
    nodes.wait_for_log(3, "has cluster name spantree, but this node has west")
    nodes.wait_for_log(0, "it has other --seeds")
    nodes.wait_for_log(1, f"{nodes.get_address(7)}: it has not answered")
    nodes.wait_for_log(2, f"it reaches another process at {nodes.get_address(1)}")
    assert not list(nodes.directory.glob("*/gateway/membership"))
    nodes.processes[0].terminate()
    assert nodes.processes[0].wait(TIMEOUT_S) == 0


def test_local_cluster_reopens_on_other_ports_and_without_a_removed_node(start_cluster):
    cluster = start_cluster(4)
    cluster.client.write_updates([PUT])
    refusal = cluster.run_client_command("nodes", "remove", "2,3")
    assert refusal.returncode == 1 and "2 nodes would remain" in refusal.stderr
    cluster.run_json_command("nodes", "remove", 3, "--wait")
    other_base_port = find_free_ports(16)
    cluster.stop()
    cluster.base_port = other_base_port
    cluster.start()
    assert cluster.ready_line == f"ready {','.join(cluster.endpoints[:3])}\n"
    assert cluster.run_json_command("total")["total_cost"] == "2.5"

    def get_urls():
        return [entry["http"] for entry in cluster.run_json_command("nodes", "list")["nodes"]]

    wait_until(lambda: get_urls() == cluster.endpoints[:3], "the node table has the new URLs")

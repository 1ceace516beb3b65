"""Two generations of one cluster keep their own writes, and no client mixes them."""

import json
import subprocess
import urllib.request

import pytest
import spantree
from cluster_processes import TIMEOUT_S
from fault_cluster import make_put, wait_for_result
from first_release_cluster import wait_until_truncated
from spantree import Put

UNIQUE_LINK_ID = 0x1122334455667700


def list_log_files_with_unique_link(cluster, node):
    paths = cluster.get_data_directory(node).glob("log/*")
    return [path for path in paths if UNIQUE_LINK_ID.to_bytes(8, "little") in path.read_bytes()]


def start_cluster_with_lagging_node(make_cluster):
    """Node 0 is down. Only nodes 1 and 2 have the link UNIQUE_LINK_ID."""
    cluster = make_cluster(3, ["--checkpoint-interval", 600])
    cluster.start_and_wait(range(3))
    cluster.put_link_at_all_nodes(1)
    cluster.kill_nodes([0])
    cluster.put_link(1, UNIQUE_LINK_ID)
    cluster.flags[-1] = 0.5
    return cluster


@pytest.mark.parametrize("is_stopped", [False, True], ids=["partitioned", "stopped"])
def test_member_that_missed_the_recovery_keeps_the_last_copy_of_a_write(make_cluster, is_stopped):
    cluster = start_cluster_with_lagging_node(make_cluster)
    cluster.replace_disk(1)
    cluster.add_partition([2], [0, 1])
    cluster.kill_nodes([2] if is_stopped else [])
    cluster.recover_nodes([0])
    cluster.start_and_wait([1])
    cluster.set_modes({})
    for _ in range(2):
        cluster.start_nodes([2])
        cluster.wait_for_recovery_refusal(2)
        wait_until_truncated(cluster, cluster.put_link(0, 100))
        cluster.kill_nodes([2])
        assert list_log_files_with_unique_link(cluster, 2)


def test_log_keeps_its_write_if_its_renaming_is_killed(make_cluster):
    """A second recovery adds node 2, which has missed the first."""
    cluster = start_cluster_with_lagging_node(make_cluster)
    cluster.kill_nodes([1, 2])
    cluster.recover_nodes([0])
    cluster.put_link(0, 100)
    cluster.plan_recovery([0, 2], "--source-node", 0)
    directory = cluster.get_data_directory(2)
    rename_count = 0
    while not list(directory.glob("log/*.diverged")):
        rename_count = rename_count % 2 + 1
        cluster.set_library_faults(2, KILL_AFTER_RENAME_COUNT=rename_count)
        command = [cluster.binary, "recover", "apply", cluster.plan_path, directory]
        assert subprocess.run(command, env=cluster.environments.pop(2)).returncode < 0
    assert cluster.apply_plan(0).returncode == 0
    cluster.start_and_wait([0, 2])
    wait_until_truncated(cluster, cluster.put_link(2, 101))
    assert cluster.list_link_ids(2, [1, 100, 101, UNIQUE_LINK_ID]) == [1, 100, 101]
    cluster.kill_nodes([2])
    assert {path.suffix for path in list_log_files_with_unique_link(cluster, 2)} == {".diverged"}


def test_first_write_survives_crashes_beside_the_member_that_missed_the_recovery(make_cluster):
    cluster = start_cluster_with_lagging_node(make_cluster)
    cluster.kill_nodes([2])
    cluster.replace_disk(1)
    cluster.start_nodes([1])
    cluster.recover_nodes([0], waits=False)
    cluster.put_link(0, 100)
    for _ in range(2):
        cluster.kill_nodes(range(3))
        cluster.start_nodes(range(3))
        cluster.wait_for_recovery_refusal(2)
        for node in (0, 1):
            assert cluster.fetch_json(node, "/v1/tree/links/100")["in_tree"]
    cluster.rejoin_node(2)
    assert cluster.fetch_json(2, "/v1/tree/links/100")["in_tree"]


def test_empty_node_leaves_the_generation_of_a_seed_that_missed_the_recovery(make_cluster):
    cluster = start_cluster_with_lagging_node(make_cluster)
    cluster.kill_nodes([1, 2])
    cluster.recover_nodes([0])
    cluster.put_link(0, 100)
    cluster.kill_nodes([0])
    cluster.replace_disk(1)
    log_length = len(cluster.read_log(1))
    cluster.start_nodes([1, 2])
    wait_for_result(lambda: "running as" in cluster.read_log(1)[log_length:], "node 1 has an id")
    cluster.start_and_wait([0, 1])
    assert cluster.list_link_ids(1, [1, 100, UNIQUE_LINK_ID]) == [1, 100]


@pytest.mark.parametrize("is_replaced", [False, True], ids=["current_member", "replaced_members"])
def test_recovery_in_a_partition_does_not_override_the_majority(make_cluster, is_replaced):
    cluster = make_cluster(5, ["--replacement-timeout", 3, "--log-members", 3])
    cluster.start_and_wait(range(5))
    cluster.put_link_at_all_nodes(1)
    minority = sorted(cluster.get_log_members())[: 1 + is_replaced]
    majority = sorted(cluster.members - set(minority))
    for node in minority:
        cluster.kill_nodes([node])
        if is_replaced:
            wait_for_result(
                lambda: len(members := cluster.get_log_members()) == 3 and node not in members,
                f"member {node} is replaced",
            )
    cluster.put_link(majority[0], 2)
    for node in minority[1:]:
        cluster.replace_disk(node)
    cluster.add_partition(minority, majority)
    cluster.recover_beside_nodes(minority[:1], majority)
    cluster.start_and_wait(minority)
    cluster.put_link(minority[0], 3)
    cluster.put_link(majority[0], 4)
    cluster.set_modes({})
    cluster.wait_for_generation_contact(majority)
    cluster.assert_former_generation_refuses_writes(majority[0])
    for node in cluster.members:
        expected_ids = [1, 3] if node in minority else [1, 2, 4]
        assert cluster.list_link_ids(node, range(6)) == expected_ids


@pytest.fixture
def generations(make_cluster):
    """Returns two running one-node clusters: the second is recovered from a copy of the first."""
    old, new = [make_cluster(1, uses_proxy=False) for _ in range(2)]
    old.start_and_wait([0])
    old.put_link(0, 1)
    new.replace_disk(0, old.copy_disk(0, "copy"))
    new.is_founded = True
    new.recover_nodes([0], "--new-address", f"{old.get_address(0)}={new.get_address(0)}")
    return old, new


def test_node_refuses_a_client_of_a_generation_that_it_does_not_continue(generations):
    def send_write(cluster, min_generation):
        body, headers = {"updates": [make_put(2, 2, 3, 1)]}, {header_name: min_generation}
        return cluster.send_request(0, "/v1/updates", body, headers=headers)[0]

    old, new = generations
    header_name = "Spantree-Min-Generation"
    with urllib.request.urlopen(f"http://{new.get_endpoints()}/v1/status") as response:
        cluster_id = response.headers["Spantree-Cluster-Id"]
        generation_id = response.headers["Spantree-Generation-Id"]
        assert json.load(response)["generation_id"] == generation_id != "0"
    assert old.fetch_json(0, "/v1/status")["generation_id"] == "0"

    assert send_write(old, f"{cluster_id}/{generation_id}") == 503
    assert send_write(new, f"{cluster_id}/5") == 503
    assert {send_write(new, text) for text in ("5", "/", "1/-2", "1/2/3")} == {400}
    assert old.list_link_ids(0, [2]) == new.list_link_ids(0, [2]) == []
    for text in (f"{cluster_id}/0", f"{cluster_id}/{generation_id}", "5/5"):
        assert send_write(new, text) == 200


def test_python_client_does_not_return_to_the_old_generation(generations):
    old, new = generations
    old.kill_nodes([0])
    with spantree.Client([old.get_endpoints(), new.get_endpoints()], timeout_s=3) as client:
        client.apply_updates([Put(2, 2, 3, 1)])
        new.kill_nodes([0])
        old.start_and_wait([0])
        for call in (client.get_total, lambda: client.apply_updates([Put(3, 3, 4, 1)])):
            with pytest.raises(spantree.SpantreeError, match="has used generation"):
                call()
        assert old.list_link_ids(0, range(4)) == [1]
        new.start_and_wait([0])
        assert client.is_in_tree(2)


def test_python_client_reports_its_write_to_the_old_generation(generations):
    old, new = generations
    new.kill_nodes([0])
    with spantree.Client([old.get_endpoints(), new.get_endpoints()]) as client:
        client.apply_updates([Put(2, 2, 3, 1)])
        old.kill_nodes([0])
        new.start_and_wait([0])
        for call in (client.get_total, lambda: client.apply_updates([Put(3, 3, 4, 1)])):
            with pytest.raises(spantree.SpantreeError, match="history_truncated"):
                call()


@pytest.mark.parametrize("first_index", [0, 1], ids=["old_first", "new_first"])
def test_import_stays_in_one_generation(generations, first_index):
    first, second = generations[first_index], generations[1 - first_index]
    second.kill_nodes([0])
    command = [
        first.binary,
        "import",
        "-",
        "--no-bulk",
        "--batch-rows",
        "1000",
        "--prefetch-rows",
        "1000",
        "--timeout",
        "3",
    ]
    command += ["--endpoints", f"{first.get_endpoints()},{second.get_endpoints()}"]
    pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen(command, text=True, **pipes) as process:
        try:
            # A pipe is read in blocks of 4 MiB, so the last rows are sent only at its end.
            process.stdin.write("link_id,site_a,site_b,cost,label\n")
            process.stdin.writelines(f"{index},1,2,1,{'x' * 900}\n" for index in range(2, 6000))
            process.stdin.flush()
            wait_for_result(lambda: first.list_link_ids(0, [2]), "the first rows are stored")
            first.kill_nodes([0])
            second.start_and_wait([0])
            message = process.communicate(timeout=TIMEOUT_S)[1]
        finally:
            process.kill()
    assert process.returncode == 1
    assert ("has used generation" if first_index else "lost") in message, message
    assert second.list_link_ids(0, [2, 5999]) == []

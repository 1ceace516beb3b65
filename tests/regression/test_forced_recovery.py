"""What an offline recovery loses, and what it leaves to the former generation."""

import subprocess
import time

import pytest

import fault_cluster
from cluster_processes import copy_as_disk_image, restore_disk_image
from fault_cluster import list_read_targets, make_put, poll_until, wait_for_result
from fault_proxy import get_route_host


def test_lost_version_is_refused_also_after_a_backup_and_restore(make_cluster, tmp_path):
    cluster = make_cluster(3, ["--checkpoint-interval", 600], uses_proxy=False)
    cluster.start_and_wait(range(3))
    cluster.kill_nodes([2])  # So node 0 stores the write and its epoch.
    kept_version = cluster.put_link(0, 1)
    cluster.start_and_wait(range(3))
    cluster.kill_nodes([0])
    lost_version = cluster.put_link(1, 2, cost=500)
    cluster.kill_nodes([2])
    cluster.replace_disk(1)
    cluster.start_nodes([1])
    cluster.recover_nodes([0])

    version = cluster.put_link(0, 3, cost=7)
    assert version > lost_version + 1_000_000_000
    delete = {"updates": [{"op": "delete", "link_id": 2}]}
    no_op_version = cluster.fetch_json(0, "/v1/updates", delete)["version"]
    target = f"/v1/no-ops?first_version={version}&version={no_op_version}"
    assert cluster.fetch_json(0, target)["no_op_versions"] == [no_op_version]

    def check_versions(checked_cluster):
        for path in ("/v1/tree", "/v1/links/2", "/v1/tree/links"):
            for target in list_read_targets(path, lost_version):
                wait_for_result(lambda: checked_cluster.send_request(0, target)[0] == 410, target)
        for min_version in (kept_version, version):
            for target in list_read_targets("/v1/tree", min_version):
                assert checked_cluster.fetch_json(0, target)["total_cost"] == "8"

    check_versions(cluster)
    # No checkpoint is due, so the log still holds the gap.
    backup = cluster.run_command("backup", tmp_path / "backup", nodes=[0])
    assert backup.returncode == 0, backup.stderr
    restored_cluster = make_cluster(1, uses_proxy=False)
    restored_cluster.start_and_wait([0])
    restore = restored_cluster.run_command("restore", tmp_path / "backup")
    assert restore.returncode == 0, restore.stderr
    check_versions(restored_cluster)


def fail_if_link_is_lost(cluster, node, link_id):
    if cluster.fetch_json(node, f"/v1/links/{link_id}")["link"] is None:
        pytest.fail(f"the acknowledged link {link_id} is absent")


def test_write_of_a_forced_minority_survives_the_partition(make_cluster):
    cluster = make_cluster(3)
    cluster.seeds, cluster.founding_flags = [0], ["--founding-delay", "0.001"]
    cluster.start_and_wait([0])
    cluster.put_link(0, 1)
    cluster.kill_nodes([0])
    old_disk = cluster.copy_disk(0, "copy")
    cluster.start_and_wait(range(3))
    cluster.wait_until_settled()
    cluster.put_link(1, 2)

    cluster.replace_disk(0, old_disk)
    cluster.add_partition([0], [1, 2])
    cluster.recover_beside_nodes([0], [1, 2])
    cluster.put_link(0, 3)
    cluster.put_link(1, 4)
    cluster.set_modes({})
    cluster.wait_for_generation_contact([1, 2])
    cluster.assert_former_generation_refuses_writes(1)
    cluster.put_link(0, 5)
    assert cluster.list_link_ids(0, range(6)) == [1, 3, 5]
    assert cluster.list_link_ids(1, range(6)) == [1, 2, 4]
    generation_ids = [cluster.fetch_json(node, "/v1/status")["generation_id"] for node in range(3)]
    assert generation_ids[0] != generation_ids[1] == generation_ids[2]


def test_resumed_leader_does_not_supersede_the_recovery(make_cluster):
    cluster = make_cluster(3, uses_proxy=False)
    cluster.start_and_wait(range(3))
    cluster.put_link(0, 1)
    cluster.wait_until_settled()
    leader = cluster.find_leader(0)
    forced, emptied = followers = sorted(cluster.members - {leader})
    cluster.kill_nodes([forced])
    cluster.put_link(leader, 2)
    cluster.pause_node(leader)
    cluster.kill_nodes([emptied])
    cluster.replace_disk(emptied)
    cluster.recover_nodes([forced])
    cluster.start_and_wait(followers)
    cluster.put_link(forced, 3)

    for node in followers:
        cluster.pause_node(node)
    cluster.resume_node(leader)
    time.sleep(0.1)
    for node in followers:
        cluster.resume_node(node)
    time.sleep(3)
    assert poll_until(lambda: cluster.are_nodes_ready(followers), 5)
    cluster.wait_for_recovery_refusal(leader)
    cluster.rejoin_node(leader)
    fail_if_link_is_lost(cluster, leader, 3)


def test_member_whose_clock_was_ahead_does_not_supersede_the_recovery(make_cluster):
    cluster = make_cluster(3, uses_proxy=False)
    for node in range(3):
        cluster.set_library_faults(node, CLOCK_OFFSET_S=3600)
    cluster.start_and_wait(range(3))
    cluster.put_link(0, 1)
    cluster.wait_until_settled()
    cluster.kill_nodes([0])
    cluster.put_link(1, 2)
    cluster.kill_nodes([1, 2])
    cluster.environments.clear()  # The clocks are corrected.
    cluster.replace_disk(1)
    cluster.recover_nodes([0])
    cluster.start_and_wait([0, 1])
    cluster.put_link(0, 3)
    cluster.start_nodes([2])
    cluster.wait_for_recovery_refusal(2)
    cluster.put_link(0, 4)
    assert cluster.list_link_ids(1, [2, 3, 4]) == [3, 4]
    assert "is superseded" not in cluster.read_log(0)


def check_plan_has_no_effect_after_a_rollback(cluster, old_disk, roll_back_node_1=lambda: None):
    """A start script still applies the last plan. Node 0 returns to `old_disk`, from before it."""
    cluster.kill_nodes([2])  # So the log of node 1 has the recovery.
    cluster.put_link(0, 4)
    cluster.start_and_wait(range(3))
    cluster.kill_nodes([1])
    version = cluster.put_link(0, 2)

    cluster.kill_nodes([2])
    cluster.replace_disk(0, old_disk)
    roll_back_node_1()
    assert "has changed" in cluster.apply_plan(0).stderr
    assert cluster.apply_plan(1).returncode == 0
    cluster.start_nodes([0, 1])
    cluster.wait_for_recovery_refusal(0)
    assert wait_for_result(lambda: max(cluster.send_request(1, "/v1/tree")[0], 0), "a reply") == 503
    cluster.replace_disk(0)
    cluster.start_nodes([0])
    assert not poll_until(lambda: cluster.send_request(1, "/v1/tree")[0] == 200, 6)

    cluster.start_and_wait(range(3))
    assert cluster.put_link(0, 3) < version + 1_000_000
    fail_if_link_is_lost(cluster, 2, 2)


@pytest.mark.parametrize(
    "old_directories",
    [
        pytest.param([], id="log_has_the_record"),
        pytest.param(["log"], id="only_the_map_has_the_record"),
        pytest.param(["log", "gateway", "forest", "shard"], id="no_running_node_has_the_record"),
    ],
)
def test_flag_that_stays_set_does_not_force_after_a_rollback(make_cluster, old_directories):
    """In `old_directories`, node 1 has missed the recovery."""
    cluster = make_cluster(3, ["--checkpoint-interval", 600], uses_proxy=False)
    cluster.start_and_wait(range(3))
    cluster.put_link_at_all_nodes(1)
    cluster.kill_nodes(range(3))
    old_disk = cluster.copy_disk(0, "copy")
    image = cluster.copy_disk(1, "image", copy_as_disk_image)
    cluster.recover_nodes(range(3))

    def roll_back_node_1():
        for name in old_directories:
            restore_disk_image(image / name, cluster.get_data_directory(1) / name)

    check_plan_has_no_effect_after_a_rollback(cluster, old_disk, roll_back_node_1)


def test_second_start_with_the_flag_does_not_force_after_a_rollback(make_cluster):
    """The old disk is from between two recoveries."""
    cluster = make_cluster(3, ["--checkpoint-interval", 600], uses_proxy=False)
    cluster.start_and_wait(range(3))
    cluster.put_link_at_all_nodes(1)
    cluster.recover_nodes(range(3))
    cluster.kill_nodes(range(3))
    old_disk = cluster.copy_disk(0, "copy")
    cluster.recover_nodes(range(3))
    check_plan_has_no_effect_after_a_rollback(cluster, old_disk)


def resolve_shared_address(monkeypatch, destination):
    """Routes the address of nodes 1 and 3 to `destination`, for the nodes that start later."""
    monkeypatch.setattr(
        fault_cluster,
        "get_route_host",
        lambda node, peer: get_route_host(node, destination if peer in (1, 3) else peer),
    )


def force_beside_running_majority(
    make_cluster, monkeypatch, hides_commit_time=False, write=lambda cluster: cluster.put_link(2, 3)
):
    """Node 0 is recovered, and node 3 joins it with the advertised address of node 1.

    Nodes 1 and 2 are cut off from both, and acknowledge link 2 before and `write` after that.
    With `hides_commit_time` they then crash, as if before their next store of gateway/history.
    """
    flags = ["--checkpoint-interval", 600] if hides_commit_time else []
    cluster = make_cluster(3, flags, max_node_count=4)
    get_address = cluster.get_address
    monkeypatch.setattr(cluster, "get_address", lambda node: get_address(1 if node == 3 else node))
    resolve_shared_address(monkeypatch, 1)
    cluster.start_and_wait(range(3))
    cluster.put_link(0, 1)
    cluster.kill_nodes([0])
    cluster.add_partition([0, 3], [1, 2])
    cluster.put_link(2, 2)
    image = cluster.copy_disk(2, "image", copy_as_disk_image) if hides_commit_time else None
    resolve_shared_address(monkeypatch, 3)
    cluster.recover_beside_nodes([0], [1, 2])
    cluster.start_and_wait([3])
    cluster.fetch_json(2)  # The pause may have caused an election.
    write(cluster)
    if image:
        cluster.kill_nodes([1, 2])
        restore_disk_image(image / "gateway", cluster.get_data_directory(2) / "gateway")
    return cluster


def restart_old_generation(cluster, monkeypatch):
    """The stopped node 2 first meets the new generation, which then stops for good."""
    cluster.set_modes({})
    resolve_shared_address(monkeypatch, 1)
    cluster.start_nodes([2])
    cluster.wait_for_recovery_refusal(2)
    assert not list(cluster.get_data_directory(2).rglob("*.diverged"))
    cluster.put_link(0, 9)
    cluster.kill_nodes([0, 2, 3])
    cluster.replace_disk(0)
    cluster.start_nodes(range(3))


def test_empty_replacement_of_a_running_voter_does_not_replace_the_log(make_cluster, monkeypatch):
    cluster = force_beside_running_majority(make_cluster, monkeypatch)
    cluster.put_link(2, 4)
    cluster.set_modes({})
    cluster.wait_for_generation_contact([1, 2])
    cluster.put_link(3, 5)
    assert cluster.list_link_ids(2, range(6)) == [1, 2, 3, 4]
    assert cluster.list_link_ids(0, range(2, 6)) == [5]


def test_write_after_the_force_survives_if_its_log_has_stopped(make_cluster, monkeypatch):
    cluster = force_beside_running_majority(make_cluster, monkeypatch)
    history_file = cluster.get_data_directory(2) / "gateway/history"
    # Each store follows the previous one by 500 ms, so the last has the time of a commit after 3.
    for link_id in range(4, 8):
        stored_bytes = history_file.read_bytes()
        cluster.put_link(2, link_id)
        wait_for_result(lambda: history_file.read_bytes() != stored_bytes, "node 2 has stored")
    cluster.kill_nodes([1, 2])
    restart_old_generation(cluster, monkeypatch)
    assert cluster.list_link_ids(2, range(10)) == list(range(1, 8))


def test_only_write_after_the_force_survives_a_crash_of_its_log(make_cluster, monkeypatch):
    cluster = force_beside_running_majority(make_cluster, monkeypatch, hides_commit_time=True)
    restart_old_generation(cluster, monkeypatch)
    fail_if_link_is_lost(cluster, 2, 3)


def test_write_after_the_force_survives_if_its_leaders_clock_is_behind(make_cluster, monkeypatch):
    def make_skewed_cluster(*arguments, **options):
        cluster = make_cluster(*arguments, **options)
        for node in (1, 2):
            cluster.set_library_faults(node, CLOCK_OFFSET_S=-3600)
        return cluster

    cluster = force_beside_running_majority(make_skewed_cluster, monkeypatch)
    cluster.kill_nodes([1, 2])
    cluster.environments.clear()  # The clock is corrected during the restart.
    restart_old_generation(cluster, monkeypatch)
    fail_if_link_is_lost(cluster, 2, 3)


@pytest.mark.parametrize(
    "target, body, expected_status",
    [
        ("/v1/sites/add", {"sites": [{"name": "Oslo"}]}, 200),
        ("/v1/updates?bulk=stage", {"updates": [make_put(3, 3, 4, 1)]}, 202),
    ],
    ids=["site_name", "bulk_request"],
)
def test_write_without_an_epoch_survives_a_crash_of_its_log(
    make_cluster, monkeypatch, target, body, expected_status
):
    def send_write(cluster):
        assert cluster.send_request(2, target, body)[0] == expected_status

    cluster = force_beside_running_majority(
        make_cluster, monkeypatch, hides_commit_time=True, write=send_write
    )
    restart_old_generation(cluster, monkeypatch)
    if "sites" in body:
        assert [site["name"] for site in cluster.fetch_json(2, "/v1/sites")["sites"]] == ["Oslo"]
    else:
        wait_for_result(lambda: cluster.list_link_ids(2, [3]), "the bulk run is applied")


@pytest.mark.parametrize("is_checkpoint_in_both_histories", [False, True])
def test_replicas_that_took_a_superseded_recovery_return_with_their_checkpoints(
    make_cluster, monkeypatch, is_checkpoint_in_both_histories
):
    """Node 3 replaces the running node 1. Node 4 has the only replicas, and no log."""
    cluster = make_cluster(4, ["--checkpoint-interval", 1], max_node_count=5)
    cluster.members = {0, 1, 2, 4}
    cluster.node_flags = {node: ["--role", "log"] for node in range(4)}
    cluster.node_flags[4] = ["--role", "forest+shard"]
    get_address = cluster.get_address
    monkeypatch.setattr(cluster, "get_address", lambda node: get_address(1 if node == 3 else node))
    resolve_shared_address(monkeypatch, 1)
    cluster.start_and_wait(cluster.members)

    def wait_for_truncation(node, version):
        wait_for_result(
            lambda: cluster.fetch_json(node, "/v1/status")["truncated_version"] >= version,
            "the log is truncated",
        )

    version = cluster.put_link(0, 1)
    if is_checkpoint_in_both_histories:
        wait_for_truncation(0, version)
        cluster.kill_nodes([4])
        cluster.flags[-1] = 3600
        cluster.start_and_wait([4])
    cluster.kill_nodes([0])
    cluster.add_partition([0, 3], [1, 2, 4])
    version = cluster.put_link(2, 2)
    if not is_checkpoint_in_both_histories:
        wait_for_truncation(2, version)
    image = cluster.copy_disk(4, "image", copy_as_disk_image)
    resolve_shared_address(monkeypatch, 3)
    # The proxy cuts off only peers, and the command refuses if it reaches a node that serves.
    for node in (1, 2, 4):
        cluster.pause_node(node)
    if is_checkpoint_in_both_histories:
        assert "for slots 0" in cluster.plan_recovery([0]).stderr
        # The plan lists node 4, which never applies it.
        cluster.recover_nodes([0], cluster.copy_disk(4, "copy"), waits=False)
    else:
        cluster.recover_nodes([0])
    for node in (1, 2, 4):
        cluster.resume_node(node)
    cluster.start_nodes([3])
    cluster.put_link(2, 3)
    # As if they had crashed before node 4 stored anything of link 3.
    cluster.kill_nodes([1, 2, 4])
    restore_disk_image(image, cluster.get_data_directory(4))

    cluster.set_modes({})
    resolve_shared_address(monkeypatch, 1)
    cluster.start_nodes([4])
    cluster.wait_for_recovery_refusal(4)
    cluster.start_nodes([1, 2])
    cluster.wait_for_recovery_refusal(2)
    assert not list(cluster.get_data_directory(4).rglob("*.diverged"))

    cluster.kill_nodes(range(5))
    cluster.replace_disk(0)
    cluster.start_nodes(cluster.members)
    assert poll_until(lambda: cluster.are_nodes_ready([4]), 30)
    for link_id in (1, 2, 3):
        fail_if_link_is_lost(cluster, 4, link_id)


def move_directories(cluster):
    cluster.kill_nodes(cluster.members)
    for node in cluster.members:
        cluster.replace_disk(node, cluster.copy_disk(node, f"copy-{node}"))
    cluster.recover_nodes(cluster.members)


def test_job_does_not_count_the_version_gap_as_other_updates(make_cluster):
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])

    def start_job():
        session = cluster.fetch_json(0, "/v1/sessions", {})["session"]
        return session, cluster.fetch_json(0, f"/v1/jobs?key=7&session={session}", {})

    session, _ = start_job()
    body = {"updates": [make_put(1, 1, 2, 1)]}
    cluster.fetch_json(0, f"/v1/updates?session={session}&sequence=1", body)
    move_directories(cluster)
    assert start_job()[1]["other_update_count"] == 0
    session = cluster.fetch_json(0, "/v1/sessions", {})["session"]
    cluster.fetch_json(0, f"/v1/updates?session={session}&sequence=1", body)
    assert start_job()[1]["other_update_count"] == 1


def test_version_of_a_retry_after_a_forced_recovery_is_readable(make_cluster):
    cluster = make_cluster(3, uses_proxy=False)
    # Without a forest node no epoch covers the write.
    cluster.node_flags = {0: ["--role", "log"], 1: ["--role", "forest"], 2: ["--role", "shard"]}
    cluster.start_and_wait(range(3))
    session = cluster.fetch_json(0, "/v1/sessions", {})["session"]
    cluster.kill_nodes([1])
    request = f"/v1/updates?session={session}&sequence=1", {"updates": [make_put(1, 1, 2, 1)]}
    wait_for_result(lambda: cluster.send_request(0, *request)[0] == 504, "the write times out")
    move_directories(cluster)

    # The recovery has ended the session, so the retry cannot apply the write again.
    version = cluster.fetch_json(0)["version"]
    status, reply = cluster.send_request(0, *request)
    assert (status, reply["error"]["code"]) == (410, "session_expired")
    for target in list_read_targets("/v1/links/1", version):
        assert cluster.fetch_json(0, target)["link"] is not None
    assert cluster.put_link(0, 2) == version + 1


def test_cluster_without_writes_accepts_a_restore_after_a_forced_recovery(make_cluster, tmp_path):
    source, target = [make_cluster(1, uses_proxy=False) for _ in range(2)]
    source.start_and_wait([0])
    backup_version = source.put_link(0, 1, cost=7)
    assert source.run_command("backup", tmp_path / "backup").returncode == 0
    source.kill_nodes([0])
    target.start_and_wait([0])
    move_directories(target)
    gap_end = wait_for_result(lambda: target.fetch_json(0)["version"], "versions were skipped")
    result = target.run_command("restore", tmp_path / "backup")
    assert result.returncode == 0, result.stderr

    target.put_link(0, 2, cost=1)
    target.kill_nodes([0])
    target.start_and_wait([0])
    for read_target in list_read_targets("/v1/links/1", backup_version):
        assert target.fetch_json(0, read_target)["link"] is not None
    for read_target in list_read_targets("/v1/tree", gap_end):
        assert target.send_request(0, read_target)[0] == 410
    assert target.run_command("restore", tmp_path / "backup").returncode != 0


def test_import_does_not_call_rows_stored_that_a_forced_recovery_has_lost(make_cluster):
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    cluster.kill_nodes([0])
    old_disk = cluster.copy_disk(0, "copy")
    cluster.start_and_wait([0])
    command = cluster.make_command(
        "import", "-", "--job", "", "--no-bulk", "--batch-rows", 100_000, "--prefetch-rows", 100_000
    )
    pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen(command, text=True, **pipes) as process:
        process.stdin.write("link_id,site_a,site_b,cost\n")
        process.stdin.writelines(f"{link_id},1,2,1\n" for link_id in range(450_000))
        process.stdin.flush()
        wait_for_result(lambda: cluster.fetch_json(0)["version"], "the first rows are stored")
        cluster.kill_nodes([0])
        cluster.replace_disk(0, old_disk)
        cluster.recover_nodes([0])
        _, error = process.communicate(timeout=60)
    assert process.returncode != 0
    assert "may have been lost" in error and "continue with" not in error, error

"""An upgrade from release 0.1.0, whose forced recovery node 2 has missed."""

import json
import re
import shutil
import tarfile

import pytest
from cluster_processes import BINARY
from fault_cluster import make_put, poll_until, wait_for_result
from first_release_cluster import (
    ARCHIVE_DIRECTORY,
    DISCARDED_LINK_IDS,
    KEPT_LINK_IDS,
    SHARD_NODES,
    WRITERS,
    FirstReleaseCluster,
    send_update,
)
from known_issues import check_promise, mark_known_issue


@pytest.fixture
def cluster(request, tmp_path):
    for archive_name in WRITERS:
        with tarfile.open(ARCHIVE_DIRECTORY / archive_name) as archive:
            archive.extractall(tmp_path)
    with FirstReleaseCluster(BINARY, tmp_path / getattr(request, "param", "missed")) as cluster:
        cluster.is_founded = True
        yield cluster
    for path in sorted(cluster.directory.glob("*.log")):
        print(f"{path}:\n{path.read_text(errors='replace')}")


def list_stored_link_ids(cluster):
    return [
        link_id
        for link_id in sorted([*KEPT_LINK_IDS, *DISCARDED_LINK_IDS])
        if cluster.fetch_json(0, f"/v1/links/{link_id}")["link"]
    ]


def wait_for_log_line(cluster: FirstReleaseCluster, node: int, pattern: str) -> str:
    """Returns the first text in the log of `node` that matches `pattern`."""
    return wait_for_result(
        lambda: re.search(pattern, cluster.read_log(node)), f"node {node} has logged {pattern!r}"
    )[0]


def read_files(cluster, pattern):
    return {path: path.read_bytes() for path in cluster.directory.glob(f"node-?/{pattern}")}


def describe_nodes(*nodes):
    """Returns the pattern of `nodes` in an error message."""
    return re.escape(", ".join(f"node {node} (node-{node}.invalid:7000)" for node in nodes))


def wait_for_error(cluster, node, pattern, target="/healthz", body=None):
    """No response may succeed before one has an error that matches `pattern`."""

    def has_error():
        status, reply = cluster.send_request(node, target, body)
        assert status != 200 and not cluster.list_exited_nodes(), reply
        return status == 503 and re.search(pattern, reply["error"]["message"])

    wait_for_result(has_error, f"{target} of node {node} reports {pattern!r}")


def check_requests_report_conflict(cluster, node, pattern):
    for target in ("/healthz", "/v1/tree"):
        wait_for_error(cluster, node, pattern, target)
    wait_for_error(cluster, node, pattern, "/v1/updates", {"updates": [make_put(500, 1, 2, 0)]})
    _, status = cluster.send_request(node, "/v1/status")
    assert re.search(pattern, status.get("outage_cause") or status["error"]["message"]), status


def describe_slot_conflict(wrong_nodes, correct_nodes):
    groups = f"({describe_nodes(*wrong_nodes)}|{describe_nodes(*correct_nodes)})"
    return rf"links on {groups} differ from those on {groups}\..*rename its directory shard"


def describe_log_conflict(wrong_node):
    name = describe_nodes(wrong_node)
    return rf"({name} has other entries|other entries than {name}\.).*rename its data directory"


def restart_without_directory(cluster, node, subdirectory=""):
    """Carries out the remedy of a conflict."""
    cluster.kill_nodes([node])
    directory = cluster.get_data_directory(node) / subdirectory
    directory.rename(directory.with_suffix(".saved"))
    cluster.start_nodes([node])


def resolve_slot_conflict(cluster, wrong_node=3, correct_nodes=(4, 5)):
    wait_for_error(cluster, 0, describe_slot_conflict([wrong_node], correct_nodes))
    restart_without_directory(cluster, wrong_node, "shard")


def renew_session(cluster, session):
    assert cluster.fetch_json(0, f"/v1/sessions/renew?session={session}", {})["timeout_s"] > 0


def check_recovered_graph(cluster):
    cluster.start_and_wait(range(3))
    cluster.put_link(2, KEPT_LINK_IDS[0])
    assert list_stored_link_ids(cluster) == KEPT_LINK_IDS
    for node in range(3):
        assert cluster.fetch_json(node)["link_count"] == len(KEPT_LINK_IDS)
    assert not cluster.list_exited_nodes()


def test_discarded_log_is_renamed(cluster):
    check_recovered_graph(cluster)
    assert list(cluster.get_data_directory(2).glob("shard/*.diverged"))
    assert list(cluster.get_data_directory(2).glob("log/*.diverged"))


@pytest.mark.parametrize("is_disk_lost", [False, True], ids=["intact", "emptied"])
def test_discarded_log_does_not_win_a_forced_recovery(cluster, is_disk_lost):
    if is_disk_lost:
        cluster.replace_disk(1)
    report = cluster.recover_nodes([0, 2] if is_disk_lost else range(3), waits=False)
    assert re.search(f"{describe_nodes(0)}; the cluster continues its log", report), report
    check_recovered_graph(cluster)


@pytest.mark.parametrize("cluster", ["missed", "replaced", "equal-terms", "mixed"], indirect=True)
def test_plan_reports_that_only_discarded_logs_remain(cluster):
    """Only the cluster maps show the forced recovery, and two of the three logs are intact."""
    for node in (0, 1):
        shutil.rmtree(cluster.get_data_directory(node) / "log")
    shutil.copytree(*[cluster.get_data_directory(node) / "log" for node in (2, 1)])
    refusal = cluster.plan_recovery(range(3))
    assert refusal.returncode == 1 and "can hold discarded writes" in refusal.stderr, refusal
    report = cluster.plan_recovery(range(3), "--source-node", 2).stdout
    assert "BE LOST" in report and "DISCARDED WRITES MAY RETURN" in report, report
    assert "are kept" not in report


@pytest.mark.parametrize("cluster", ["equal-terms", "mixed"], indirect=True)
def test_accepted_discarded_log_is_served_and_moves_without_a_loss(cluster):
    assert "DISCARDED WRITES MAY RETURN" in cluster.recover_nodes(range(3), "--source-node", 2)
    expected_link_ids = sorted([*KEPT_LINK_IDS[:-1], DISCARDED_LINK_IDS[0]])
    assert list_stored_link_ids(cluster) == expected_link_ids
    assert "show no loss" in cluster.recover_nodes(range(3))
    assert list_stored_link_ids(cluster) == expected_link_ids


def check_slot_keeps_waiting(cluster: FirstReleaseCluster, node: int, slot: int) -> None:
    """Expects two failed comparisons. The second starts after a replacement timeout of 3 s."""
    failure = f"loading slot {slot} failed.*have not answered"
    text = wait_for_log_line(cluster, node, f"loaded slot {slot} |{failure}(?s:.*){failure}")
    assert not text.startswith("loaded")


def test_empty_checkpoint_of_another_slot_is_not_used_at_the_replacement_timeout(cluster):
    """Link 1 is in slot 2, and node 1 has the only usable checkpoint with it."""
    shard_directory = cluster.get_data_directory(0) / "shard"
    shutil.copy(shard_directory / "slot-0.checkpoint", shard_directory / "slot-2.checkpoint")
    cluster.flags += ["--replacement-timeout", 3]
    # Node 1 only votes, and serves no file of slot 2 before its restart.
    cluster.set_library_faults(1, HANG_READ_PATH="slot-2")
    cluster.recover_nodes(range(3), waits=False)
    cluster.fetch_json(0, "/v1/sessions", {})
    cluster.kill_nodes([1])
    cluster.environments.clear()
    check_slot_keeps_waiting(cluster, node=0, slot=2)
    cluster.start_nodes([1])
    wait_for_log_line(cluster, 0, describe_slot_conflict([0], [1]))
    cluster.kill_nodes([0])
    shard_directory.rename(shard_directory.with_suffix(".saved"))
    check_recovered_graph(cluster)


def test_discarded_log_is_renamed_if_it_returns_after_the_upgrade(cluster):
    segments = read_files(cluster, "log/segment-*")
    cluster.recover_nodes([0, 1])
    session = cluster.fetch_json(0, "/v1/sessions", {})["session"]
    cluster.start_nodes([2])
    cluster.wait_for_recovery_refusal(2)
    directory = cluster.get_data_directory(2) / "log"
    expected = {data.rstrip(b"\0") for path, data in segments.items() if path.parent == directory}
    assert expected <= {path.read_bytes().rstrip(b"\0") for path in directory.glob("segment-*")}
    restart_without_directory(cluster, 2)
    check_recovered_graph(cluster)
    renew_session(cluster, session)


@pytest.mark.parametrize("cluster", ["replaced"], indirect=True)
def test_longer_discarded_history_does_not_block_the_upgrade(cluster):
    cluster.start_nodes([2, 3])
    check_recovered_graph(cluster)


@pytest.mark.parametrize("cluster", ["replaced"], indirect=True)
def test_longer_discarded_history_does_not_supersede_the_upgraded_one(cluster):
    cluster.start_nodes([0, 1, 3])
    session = cluster.fetch_json(0, "/v1/sessions", {})["session"]
    check_recovered_graph(cluster)
    renew_session(cluster, session)
    wait_for_result(
        (cluster.get_data_directory(2) / "log/snapshot.diverged").exists,
        "node 2 has renamed its log",
    )


def test_discarded_checkpoints_are_not_used_if_the_other_replicas_are_empty(cluster):
    shutil.rmtree(cluster.get_data_directory(2) / "log")
    shard_directories = [cluster.get_data_directory(node) / "shard" for node in (0, 1)]
    for directory in shard_directories:
        directory.rename(directory.with_suffix(".saved"))
    cluster.start_nodes(range(3))
    wait_for_result(
        lambda: "loading slot 0 failed" in cluster.read_log(2)
        or "loaded slot 0" in cluster.read_log(2),
        "node 2 has tried to load slot 0",
    )
    assert "loaded slot 0" not in cluster.read_log(2)

    cluster.kill_nodes([0])
    shutil.rmtree(shard_directories[0])
    shard_directories[0].with_suffix(".saved").rename(shard_directories[0])
    check_recovered_graph(cluster)


@pytest.mark.parametrize("cluster", ["returned"], indirect=True)
def test_node_that_returned_before_the_upgrade_has_no_discarded_link(cluster):
    cluster.start_nodes(range(3))
    resolve_slot_conflict(cluster, wrong_node=2, correct_nodes=[0, 1])
    check_recovered_graph(cluster)


@pytest.mark.parametrize("cluster", ["equal-terms"], indirect=True)
def test_log_with_discarded_entries_of_an_equal_term_is_renamed(cluster):
    for _ in range(2):
        check_recovered_graph(cluster)
        for node in range(3):
            assert cluster.fetch_json(node)["component_count"] == 2
        paths = cluster.directory.glob("node-?/log/term*.diverged")
        assert [path.parent.parent for path in paths] == [cluster.get_data_directory(2)]
        cluster.kill_nodes(range(3))


def check_segments_are_kept(segments):
    """A start only removes the padding."""
    for path, original_bytes in segments.items():
        assert path.read_bytes().rstrip(b"\0") == original_bytes.rstrip(b"\0"), path


def start_with_log_conflict(cluster, wrong_node):
    segments = read_files(cluster, "log/segment-*")
    cluster.start_nodes(range(3))
    check_requests_report_conflict(cluster, 1, describe_log_conflict(wrong_node))
    check_segments_are_kept(segments)


def check_graph_of_equal_terms(cluster):
    check_recovered_graph(cluster)
    for node in range(3):
        assert cluster.fetch_json(node)["component_count"] == 2


@pytest.mark.parametrize("cluster", ["mixed", "lagging"], indirect=True)
def test_log_with_discarded_entries_before_a_timeline_waits_for_the_operator(cluster):
    start_with_log_conflict(cluster, wrong_node=2)
    restart_without_directory(cluster, 2)
    for _ in range(2):
        check_graph_of_equal_terms(cluster)
        cluster.kill_nodes(range(3))


@pytest.mark.parametrize("cluster", ["lagging"], indirect=True)
def test_lagging_log_does_not_replace_a_log_with_discarded_entries(cluster):
    """Only node 2 has the session, so the choice of node 0 must accept a loss explicitly."""
    shutil.rmtree(cluster.get_data_directory(1) / "log")
    start_with_log_conflict(cluster, wrong_node=2)
    restart_without_directory(cluster, 2)
    wait_for_error(cluster, 0, "accept the loss of acknowledged writes")


@pytest.mark.parametrize("cluster", ["lagging"], indirect=True)
def test_recovery_does_not_choose_between_differing_logs(cluster):
    shutil.rmtree(cluster.get_data_directory(1) / "log")
    assert "--source-node" in cluster.plan_recovery(range(3)).stderr
    assert "WRITES MAY BE LOST" in cluster.recover_nodes(range(3), "--source-node", 0)
    check_graph_of_equal_terms(cluster)
    # Only the log of node 2 has this committed session.
    session = int(json.loads((cluster.directory / "session.json").read_text())["session"])
    paths = cluster.get_data_directory(2).glob("log/segment-*.diverged")
    assert any(session.to_bytes(8, "little") in path.read_bytes() for path in paths)


@pytest.mark.parametrize("cluster", ["lagging"], indirect=True)
def test_discarded_entries_of_the_longest_log_are_removed(cluster):
    """Node 1, which has the only complete and correct log, at first starts without it."""
    log_directory = cluster.get_data_directory(1) / "log"
    saved_directory = log_directory.rename(cluster.directory / "saved-log")
    start_with_log_conflict(cluster, wrong_node=2)
    cluster.kill_nodes([1])
    shutil.rmtree(log_directory)
    saved_directory.rename(log_directory)
    restart_without_directory(cluster, 2)
    check_graph_of_equal_terms(cluster)
    renew_session(cluster, json.loads((cluster.directory / "session.json").read_text())["session"])


@pytest.mark.parametrize("cluster", ["mixed"], indirect=True)
def test_two_logs_with_discarded_entries_do_not_replace_the_third(cluster):
    shutil.rmtree(cluster.get_data_directory(1) / "log")
    shutil.copytree(*[cluster.get_data_directory(node) / "log" for node in (2, 1)])
    segments = read_files(cluster, "log/segment-*")
    cluster.start_nodes(range(3))
    wait_for_error(cluster, 1, describe_log_conflict(0))
    for node, count in enumerate([1, 0, 0]):
        wait_for_log_line(cluster, node, f"{describe_nodes(node)} has {count} of the 1 forced")
    check_segments_are_kept(segments)


@pytest.mark.parametrize("cluster", ["outdated"], indirect=True)
def test_log_shows_a_recovery_that_the_stored_map_lacks(cluster):
    check_recovered_graph(cluster)


@pytest.mark.parametrize("cluster", ["outdated"], indirect=True)
def test_offline_recovery_keeps_checkpoints_that_only_the_log_confirms(cluster):
    cluster.recover_nodes([0, 1])
    assert list_stored_link_ids(cluster) == KEPT_LINK_IDS
    assert not list(cluster.directory.glob("node-?/shard/*.diverged"))


def check_merged_graph(cluster):
    """The kept links cost 9 each, and a discarded one in place of link 1 costs 5."""
    for node in cluster.processes:
        assert cluster.fetch_json(node)["total_cost"] == str(9 * len(KEPT_LINK_IDS))
    assert list_stored_link_ids(cluster) == KEPT_LINK_IDS


@pytest.mark.parametrize("cluster", ["merged"], indirect=True)
def test_chosen_replicas_correct_a_slot_and_the_committed_tree(cluster):
    cluster.separate_roles()
    cluster.start_nodes(range(6))
    resolve_slot_conflict(cluster)
    cluster.start_and_wait(range(6))
    check_merged_graph(cluster)
    cluster.kill_nodes([4, 5])
    check_merged_graph(cluster)


@pytest.mark.parametrize("cluster", ["merged"], indirect=True)
def test_two_differing_replicas_wait_for_the_third(cluster):
    cluster.separate_roles()
    cluster.start_nodes(range(5))
    wait_for_error(cluster, 0, describe_slot_conflict([3], [4]), "/v1/tree")
    cluster.start_nodes([5])
    resolve_slot_conflict(cluster)
    check_merged_graph(cluster)


@pytest.mark.parametrize("cluster", ["merged"], indirect=True)
def test_replica_waits_for_two_others_beyond_the_replacement_timeout(cluster):
    cluster.flags += ["--replacement-timeout", 3]
    cluster.separate_roles()
    cluster.start_nodes(range(4))
    check_slot_keeps_waiting(cluster, node=3, slot=0)
    cluster.start_nodes(range(6))
    resolve_slot_conflict(cluster)
    check_merged_graph(cluster)


@pytest.mark.parametrize("is_third_late", [False, True], ids=["together", "late"])
@pytest.mark.parametrize("cluster", ["merged"], indirect=True)
def test_discarded_links_of_two_replicas_are_removed(cluster, is_third_late):
    shutil.rmtree(cluster.get_data_directory(4) / "shard")
    shutil.copytree(*[cluster.get_data_directory(node) / "shard" for node in (3, 4)])
    checkpoints = read_files(cluster, "shard/slot-0.checkpoint")
    cluster.separate_roles()
    if is_third_late:
        cluster.flags += ["--replacement-timeout", 3]
        cluster.start_nodes(range(5))
        wait_for_error(cluster, 0, f"have not answered: {describe_nodes(5)}")
    cluster.start_nodes(range(6))
    check_requests_report_conflict(cluster, 0, describe_slot_conflict([3, 4], [5]))
    assert read_files(cluster, "shard/slot-0.checkpoint") == checkpoints
    for node in (3, 4):
        restart_without_directory(cluster, node, "shard")
    cluster.start_and_wait(range(6))
    check_merged_graph(cluster)


@mark_known_issue("the only checkpoint of a slot has no other to be compared with")
@pytest.mark.parametrize("cluster", ["merged"], indirect=True)
def test_discarded_links_of_the_only_replica_are_removed(cluster):
    for node in (4, 5):
        shutil.rmtree(cluster.get_data_directory(node) / "shard")
    cluster.separate_roles()
    cluster.start_and_wait(range(6))
    link_ids = list_stored_link_ids(cluster)
    check_promise(link_ids == KEPT_LINK_IDS, link_ids)


@pytest.mark.parametrize("cluster", ["untruncated", "rewritten"], indirect=True)
def test_discarded_link_is_removed_from_the_committed_tree(cluster):
    cluster.separate_roles()
    cluster.start_nodes(range(6))
    if cluster.directory.name == "rewritten":  # An untruncated log replaces all checkpoints.
        resolve_slot_conflict(cluster)
    cluster.start_and_wait(range(6))
    check_merged_graph(cluster)
    cluster.kill_nodes(range(6))
    cluster.start_and_wait(range(6))
    check_merged_graph(cluster)


def start_with_maps_from_before_the_recovery(cluster, shard_nodes=SHARD_NODES):
    # `sparse` is the same cluster before the recovery.
    for node in shard_nodes:
        shutil.copytree(
            cluster.directory.parent / f"sparse/node-{node}/gateway",
            cluster.get_data_directory(node) / "gateway",
            dirs_exist_ok=True,
        )
    cluster.separate_roles()
    cluster.start_nodes(range(6))


def copy_slot_checkpoints(cluster, source_node, target_node):
    for path in cluster.get_data_directory(source_node).glob("shard/*.checkpoint"):
        shutil.copy(path, cluster.get_data_directory(target_node) / "shard")


@pytest.mark.parametrize("cluster", ["merged"], indirect=True)
def test_equal_replicas_with_maps_from_before_the_recovery_need_no_operator(cluster):
    copy_slot_checkpoints(cluster, source_node=4, target_node=3)
    start_with_maps_from_before_the_recovery(cluster)
    cluster.start_and_wait(range(6))
    check_merged_graph(cluster)


@pytest.mark.parametrize("cluster", ["merged"], indirect=True)
def test_later_map_does_not_outrank_maps_from_before_the_recovery(cluster):
    start_with_maps_from_before_the_recovery(cluster, shard_nodes=[4, 5])
    wait_for_error(cluster, 0, describe_slot_conflict([3], [4, 5]))


@pytest.mark.parametrize("cluster", ["merged"], indirect=True)
def test_shard_nodes_with_maps_from_before_the_recovery_load_their_slots(cluster):
    start_with_maps_from_before_the_recovery(cluster)
    resolve_slot_conflict(cluster)
    wait_for_error(cluster, 0, f"the only files, on {describe_nodes(4, 5)}, .* copy shard/slot-")
    cluster.kill_nodes([3])
    copy_slot_checkpoints(cluster, source_node=4, target_node=3)
    cluster.start_and_wait(range(6))
    check_merged_graph(cluster)


@pytest.mark.parametrize("flags", [[], ["--source-node", 0]], ids=["default", "source-node"])
@pytest.mark.parametrize("cluster", ["merged"], indirect=True)
def test_plan_reports_that_only_discarded_checkpoints_remain(cluster, flags):
    """The map of node 3, the only surviving shard node, shows that it has missed the recovery."""
    shutil.copytree(
        cluster.directory.parent / "sparse/node-3/gateway",
        cluster.get_data_directory(3) / "gateway",
        dirs_exist_ok=True,
    )
    cluster.separate_roles()
    survivors = range(4)
    plan = cluster.plan_recovery(survivors, *flags)
    if "show no loss" not in plan.stdout:
        assert "discarded" in (plan.stdout + plan.stderr).lower(), plan
        return
    for node in survivors:
        assert cluster.apply_plan(node).returncode == 0
    cluster.start_nodes(survivors)
    outcome = wait_for_log_line(cluster, 3, "loaded slot 0|the only files")
    if outcome == "loaded slot 0":
        link_ids = list_stored_link_ids(cluster)
        check_promise(link_ids == KEPT_LINK_IDS, link_ids)


@pytest.mark.parametrize("cluster", ["merged"], indirect=True)
def test_plan_does_not_claim_no_loss_with_an_unverifiable_checkpoint(cluster):
    """Node 3, the only surviving shard node, has discarded links, but its map does not show it."""
    cluster.separate_roles()
    report = cluster.plan_recovery(range(4)).stdout
    assert "show no loss" not in report and "are kept" not in report, report
    assert "LINKS MAY BE WRONG" in report and "restore a backup" in report, report
    for slot in range(3):
        assert f"slot {slot}: found on nodes 3, missing from nodes 4, 5; it may have" in report
    assert "are kept only if" in cluster.plan_recovery([0, 3]).stdout


@pytest.mark.parametrize(
    "cluster, shard_nodes, cause, expected_slots",
    [
        ("merged", [3], "forced_recovery", [0, 1, 2]),
        ("merged", [4, 5], "forced_recovery", [0, 1, 2]),
        ("merged", [3, 4, 5], None, []),
        ("untruncated", [3], None, []),
        ("sparse", [3], "unnamed_empty_file", [1, 2]),
        ("sparse", [3, 4], None, []),
    ],
    indirect=["cluster"],
)
def test_json_report_lists_the_unverified_slots(cluster, shard_nodes, cause, expected_slots):
    report = json.loads(cluster.plan_recovery([*range(3), *shard_nodes], "--json").stdout)
    missing_nodes = sorted(set(SHARD_NODES) - set(shard_nodes))
    assert report["unverified_slots"] == [
        {"slot": slot, "cause": cause, "nodes": shard_nodes, "missing_nodes": missing_nodes}
        for slot in expected_slots
    ]
    assert report["shows_no_loss"] == (not expected_slots) == ("show no loss" in report["report"])


@pytest.mark.parametrize("cluster", ["merged"], indirect=True)
def test_survivor_without_checkpoints_does_not_verify_a_slot(cluster):
    for node in (4, 5):
        shutil.rmtree(cluster.get_data_directory(node) / "shard")
    assert "found on nodes 3, missing from nodes 4, 5" in cluster.plan_recovery(range(6)).stdout


@mark_known_issue("an empty checkpoint of an earlier release may be that of another slot")
@pytest.mark.parametrize("cluster", ["sparse"], indirect=True)
def test_empty_slot_loads_without_its_other_replicas(cluster):
    cluster.separate_roles()
    cluster.start_nodes(range(4))
    assert cluster.fetch_json(0)["total_cost"] == "1"
    status, reply = cluster.send_updates(0, {"op": "delete", "link_id": 4})
    check_promise(status == 200 or poll_until(lambda: cluster.are_nodes_ready([3]), 3), reply)


@pytest.mark.parametrize("cluster", ["sparse"], indirect=True)
@pytest.mark.parametrize("started_nodes", [range(5), range(6)], ids=["down", "emptied"])
def test_empty_slots_load_with_one_node_down_or_emptied(cluster, started_nodes):
    cluster.replace_disk(5)
    cluster.separate_roles()
    cluster.start_and_wait(started_nodes)
    version = send_update(cluster, 0, {"op": "delete", "link_id": 4})
    assert cluster.fetch_json(0, f"/v1/tree?min_version={version}")["total_cost"] == "0"


@pytest.mark.parametrize("cluster", ["sparse"], indirect=True)
def test_node_with_an_empty_directory_ends_the_wait_for_an_empty_slot(cluster):
    for node in (4, 5):
        cluster.replace_disk(node)
    cluster.separate_roles()
    cluster.start_nodes(range(5))
    wait_for_result(lambda: "empty data directory" in cluster.read_log(3), "node 3 has compared")
    cluster.start_nodes([5])
    wait_for_result(lambda: cluster.are_nodes_ready(range(6)), "the nodes are ready")
    assert cluster.fetch_json(0, "/v1/links/4")["link"]


def misplace_empty_checkpoint(cluster: FirstReleaseCluster) -> None:
    shard_directory = cluster.get_data_directory(3) / "shard"
    shutil.copy(shard_directory / "slot-1.checkpoint", shard_directory / "slot-0.checkpoint")


def check_slot_has_link_4(cluster: FirstReleaseCluster) -> None:
    # Link 5 replaces link 4 in the tree, so its delete searches the slots for link 4.
    for update in (make_put(5, 1, 2, 0.5), {"op": "delete", "link_id": 5}):
        version = send_update(cluster, 0, update)
        tree = cluster.fetch_json(0, f"/v1/tree?min_version={version}")
    assert tree["total_cost"] == "1"


@pytest.mark.parametrize("flags", [[], ["--replacement-timeout", 3]], ids=["waiting", "replaced"])
@pytest.mark.parametrize("cluster", ["sparse"], indirect=True)
def test_emptied_replica_does_not_load_the_empty_checkpoint_of_another_slot(cluster, flags):
    """Link 4 is in slot 0, and node 5 has the only checkpoint with it."""
    cluster.flags += flags
    misplace_empty_checkpoint(cluster)
    cluster.replace_disk(4)
    cluster.separate_roles()
    cluster.start_nodes(range(5))
    wait_for_result(
        lambda: re.search("loaded slot 0|loading slot 0 failed", cluster.read_log(4)),
        "node 4 has tried to load slot 0",
    )
    if not poll_until(lambda: cluster.are_nodes_ready([3, 4]), 15):
        cluster.start_nodes([5])
    check_slot_has_link_4(cluster)


@pytest.mark.parametrize("cluster", ["sparse"], indirect=True)
def test_only_checkpoint_is_refused_if_it_lacks_a_tree_link(cluster):
    misplace_empty_checkpoint(cluster)
    intact_copy = cluster.copy_disk(5, "intact")
    for node in (4, 5):
        cluster.replace_disk(node)
    cluster.separate_roles()
    cluster.start_nodes(range(6))
    for node in SHARD_NODES:
        assert wait_for_log_line(cluster, node, "loaded slot 0|has link 4") == "has link 4"

    cluster.replace_disk(5, intact_copy)
    cluster.start_and_wait(range(6))
    cluster.kill_nodes([5])
    check_slot_has_link_4(cluster)


@mark_known_issue("the disks equal those of a cluster whose slot is empty")
@pytest.mark.parametrize("cluster", ["sparse"], indirect=True)
def test_only_checkpoint_is_refused_if_the_forest_is_lost_too(cluster):
    misplace_empty_checkpoint(cluster)
    for node in range(3):
        shutil.rmtree(cluster.get_data_directory(node) / "forest")
    for node in (4, 5):
        cluster.replace_disk(node)
    cluster.separate_roles()
    cluster.start_nodes(range(6))
    check_promise(
        not poll_until(lambda: "loaded slot 0" in cluster.read_log(3), 60),
        "node 3 has loaded slot 0 without link 4",
    )


@mark_known_issue("files of an earlier release record no identity, so a copy equals its original")
@pytest.mark.parametrize("cluster", ["returned"], indirect=True)
def test_copies_from_before_the_upgrade_wait_for_the_cluster(cluster):
    shutil.rmtree(cluster.get_data_directory(2) / "shard")
    copies = [cluster.copy_disk(node, f"copy-{node}") for node in range(3)]
    cluster.start_and_wait(range(3))
    cluster.members = set(range(5))
    cluster.start_and_wait(cluster.members)
    cluster.put_link(4, 500)
    cluster.kill_nodes(cluster.members)
    for node, copy in enumerate(copies):
        cluster.replace_disk(node, copy)
    cluster.start_nodes(range(3))
    is_serving = poll_until(lambda: cluster.send_request(0, "/v1/tree")[0] == 200, 60)
    check_promise(not is_serving, "the copies answer a linearizable read without link 500")


@pytest.mark.parametrize("cluster", ["untruncated"], indirect=True)
def test_log_segment_of_another_member_with_equal_entries_is_used(cluster):
    name = "log/segment-000000000001"
    shutil.copy(*[cluster.get_data_directory(node) / name for node in (1, 0)])
    cluster.separate_roles()
    cluster.start_and_wait(range(6))
    check_merged_graph(cluster)


def copy_segment_of_other_fork(cluster):
    shutil.copy(
        cluster.directory.parent / "other-fork/node-1/log/segment-000000000001",
        cluster.get_data_directory(0) / "log",
    )


@pytest.mark.parametrize("cluster", ["kept-fork"], indirect=True)
def test_log_segment_of_another_member_is_refused(cluster):
    copy_segment_of_other_fork(cluster)
    start_with_log_conflict(cluster, wrong_node=0)
    restart_without_directory(cluster, 0)
    check_recovered_graph(cluster)


@pytest.mark.parametrize("cluster", ["kept-fork"], indirect=True)
def test_recovery_does_not_choose_the_segment_of_another_member(cluster):
    copy_segment_of_other_fork(cluster)
    assert "--source-node" in cluster.plan_recovery(range(3)).stderr
    assert "BE LOST" in cluster.recover_nodes(range(3), "--source-node", 1)
    check_recovered_graph(cluster)


@pytest.mark.parametrize(
    "is_truncated",
    [False, pytest.param(True, marks=mark_known_issue("no other member has those entries"))],
    ids=["untruncated", "truncated"],
)
@pytest.mark.parametrize("cluster", ["kept-fork"], indirect=True)
def test_foreign_records_before_own_ones_are_refused(cluster, is_truncated):
    """Node 1 returns with an untruncated log, which has the last link of the other fork."""
    name = "log/segment-000000000001"
    link_end_offset = 16_263  # In both forks, the records of that link end there.
    cluster.start_nodes(range(3), ["--checkpoint-interval", 600])
    cluster.put_link_at_all_nodes(KEPT_LINK_IDS[0])
    cluster.kill_nodes(range(3))
    directory = cluster.get_data_directory(1)
    untruncated_log = shutil.copytree(directory / "log", cluster.directory / "untruncated-log")
    if is_truncated:
        cluster.start_nodes(range(3), ["--checkpoint-interval", 0.3])
        for node in range(3):
            segment = cluster.get_data_directory(node) / name
            wait_for_result(lambda: not segment.exists(), f"node {node} has truncated its log")
        cluster.kill_nodes(range(3))
    shutil.rmtree(directory / "log")
    untruncated_log.rename(directory / "log")
    foreign_bytes = (cluster.directory.parent / "other-fork/node-2" / name).read_bytes()
    with open(directory / name, "r+b") as file:
        file.write(foreign_bytes[:link_end_offset])
    cluster.start_nodes(range(3))

    def has_conflict():
        return "logs of an earlier release differ" in cluster.read_log(1)

    wait_for_result(
        lambda: has_conflict() or cluster.are_nodes_ready(range(3)), "the logs are compared"
    )
    assert "log is unreadable" not in cluster.read_log(1)
    check_promise(has_conflict(), "node 1 has rejoined with the records of another member")

"""A deposed leader is offered the delta of its successor's updates, which 0.2.0 stores."""

import random
import signal
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_processes import BINARY, PREVIOUS_RELEASE_BINARY
from fault_cluster import build_fault_library, make_put, poll_until, wait_for_result
from known_issues import check_promise, mark_known_issue
from previous_release import needs_previous_release

pytestmark = needs_previous_release

ROLES = ["log", "log", "log", "forest", "shard"]
LOG_NODES, FOREST_NODE, SHARD_NODE = [0, 1, 2], 3, 4
# The first write and its delta exceed the frames that the mode "drop_large" passes.
WRITE_SIZES = [1000] + [1] * 31
# Of both the deposed leader's writes and its successor's. Each cluster starts with one link.
LAST_VERSION = 1 + sum(WRITE_SIZES)
DELTA_ENTRY_KIND = 2
MAX_ATTEMPT_COUNT = 10


def make_disjoint_puts(seed, count):
    """No two links share a site, so all are in the tree. Random ids do not compress."""
    generator = random.Random(seed)
    return [make_put(*(generator.getrandbits(52) for _ in range(3)), 1) for _ in range(count)]


def has_stored_bytes(cluster, node, pattern):
    paths = cluster.get_data_directory(node).glob("log/segment-*")
    return any(pattern in path.read_bytes() for path in paths)


def list_link_ids(cluster, target):
    rows = cluster.fetch_json(FOREST_NODE, target)["csv"].splitlines()[1:]
    return {int(row.split(",")[0]) for row in rows}


def start_previous_release(make_cluster):
    cluster = make_cluster(len(ROLES))
    cluster.binary = str(PREVIOUS_RELEASE_BINARY)
    cluster.node_flags = {node: ["--role", role] for node, role in enumerate(ROLES)}
    cluster.start_and_wait(range(len(ROLES)))
    cluster.wait_until_settled()
    cluster.put_link(FOREST_NODE, 1)
    return cluster


def store_uncommitted_writes(cluster, leader, followers):
    session = int(cluster.fetch_json(leader, "/v1/sessions", {})["session"])
    cluster.add_partition([leader], followers, "drop_large", is_one_way=True)

    def send_write(sequence):
        updates = make_disjoint_puts(sequence, WRITE_SIZES[sequence - 1])
        target = f"/v1/updates?session={session}&sequence={sequence}"
        cluster.send_request(leader, target, {"updates": updates}, timeout_s=0.5)

    def store_writes():
        with ThreadPoolExecutor(len(WRITE_SIZES)) as executor:
            list(executor.map(send_write, range(1, len(WRITE_SIZES) + 1)))
        return has_stored_bytes(cluster, leader, struct.pack("<QQ", session, len(WRITE_SIZES)))

    return poll_until(store_writes, timeout_s=10)


def plan_uncommitted_delta(cluster, followers):
    """The successor commits one write, but does not get its delta."""

    def count_planned_updates():
        services = cluster.fetch_json(FOREST_NODE, "/v1/status")["services"]
        return sum(each["metrics"].get("planned_updates_total", 0) for each in services)

    session = cluster.fetch_json(SHARD_NODE, "/v1/sessions", {})["session"]
    initial_count = count_planned_updates()
    cluster.add_partition([FOREST_NODE], followers, "drop_large", is_one_way=True)
    body = {"updates": make_disjoint_puts(0, sum(WRITE_SIZES))}

    def plan_delta():
        target = f"/v1/updates?session={session}&sequence=1"
        cluster.send_request(followers[0], target, body, timeout_s=0.3)
        return count_planned_updates() >= initial_count + sum(WRITE_SIZES)

    wait_for_result(plan_delta, "the forest has planned the delta")


def offer_foreign_delta(cluster):
    """Returns the former leader and whether it has stored the delta. The log is then down."""
    leader = cluster.find_leader(FOREST_NODE)
    followers = [node for node in LOG_NODES if node != leader]
    if not store_uncommitted_writes(cluster, leader, followers):
        return leader, False  # An election has intervened.
    cluster.add_partition([leader], cluster.members)
    cluster.pause_node(leader)
    plan_uncommitted_delta(cluster, followers)
    cluster.kill_nodes(followers)
    wait_for_result(
        lambda: cluster.send_request(FOREST_NODE, "/v1/tree")[0] == 503, "the successor has failed"
    )
    cluster.set_modes({})
    cluster.resume_node(leader)
    delta_header = struct.pack("<QH", LAST_VERSION, DELTA_ENTRY_KIND)
    has_delta = poll_until(lambda: has_stored_bytes(cluster, leader, delta_header), timeout_s=1.5)
    cluster.kill_nodes([leader])
    return leader, bool(has_delta)


def store_foreign_delta_with_previous_release(make_cluster):
    """The resumed leader can step down before the delta arrives, so the setup is repeated."""
    for _ in range(MAX_ATTEMPT_COUNT):
        cluster = start_previous_release(make_cluster)
        leader, has_delta = offer_foreign_delta(cluster)
        if has_delta:
            return cluster, leader
        cluster.kill_nodes(cluster.members)
    pytest.fail(f"release 0.2.0 has stored no foreign delta in {MAX_ATTEMPT_COUNT} attempts")


@pytest.mark.parametrize("upgraded_nodes", [LOG_NODES, [FOREST_NODE]], ids=["log", "forest"])
def test_upgrade_of_either_side_prevents_foreign_delta(make_cluster, upgraded_nodes):
    cluster = start_previous_release(make_cluster)
    cluster.kill_nodes(upgraded_nodes)
    cluster.binary = str(BINARY)
    cluster.start_and_wait(upgraded_nodes)
    cluster.wait_until_settled()
    _, has_delta = offer_foreign_delta(cluster)
    assert not has_delta


def test_log_restarts_although_previous_release_has_spread_false_commit(make_cluster):
    cluster, leader = store_foreign_delta_with_previous_release(make_cluster)
    cluster.start_nodes(LOG_NODES)
    wait_for_result(
        lambda: (
            (response := cluster.send_request(FOREST_NODE, "/v1/tree"))[0] == 200
            or "committed, but the members' log lacks it" in str(response)
        ),
        "the log has refused or finished its restart",
    )
    cluster.kill_nodes(cluster.members)
    cluster.binary = str(BINARY)
    cluster.start_and_wait(sorted(cluster.members))
    cluster.put_link(leader, 1)
    expected_ids = {1, *(put["link_id"] for put in make_disjoint_puts(0, sum(WRITE_SIZES)))}
    assert list_link_ids(cluster, "/v1/tree/links") == expected_ids


def test_recovery_recomputes_tree_of_log_with_foreign_delta(make_cluster):
    cluster, leader = store_foreign_delta_with_previous_release(make_cluster)
    cluster.binary = str(BINARY)
    report = cluster.recover_nodes([leader, FOREST_NODE, SHARD_NODE])
    assert "writes through version 1 are kept" in report
    cluster.put_link(FOREST_NODE, 1)
    link_ids = list_link_ids(cluster, "/v1/links")
    assert len(link_ids) == LAST_VERSION
    assert list_link_ids(cluster, "/v1/tree/links") == link_ids
    # The successor has assigned LAST_VERSION to a write that this cluster lacks.
    assert cluster.send_request(FOREST_NODE, f"/v1/tree?min_version={LAST_VERSION}")[0] == 410
    assert cluster.fetch_json(FOREST_NODE, "/v1/tree?min_version=1")["link_count"] == LAST_VERSION


def test_previous_release_does_not_finish_a_recovery_that_recomputes_tree(
    make_cluster, tmp_path, monkeypatch
):
    cluster, leader = store_foreign_delta_with_previous_release(make_cluster)
    survivors = [leader, FOREST_NODE, SHARD_NODE]
    for result in (cluster.plan_recovery(survivors), *map(cluster.apply_plan, survivors[1:])):
        assert result.returncode == 0, result.stderr
    pending_path = cluster.get_data_directory(leader) / "gateway/recovery"
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(build_fault_library(tmp_path)))
        rename_count = 0
        while not pending_path.exists():
            rename_count += 1
            patch.setenv("KILL_AFTER_RENAME_COUNT", str(rename_count))
            assert cluster.apply_plan(leader).returncode == -signal.SIGKILL

    cluster.start_nodes([leader])
    wait_for_result(
        lambda: cluster.list_exited_nodes() or not pending_path.exists(),
        "release 0.2.0 has refused or finished the recovery",
    )
    assert cluster.list_exited_nodes() == {leader: 1}
    cluster.kill_nodes([leader])
    cluster.binary = str(BINARY)
    cluster.start_and_wait(survivors)
    cluster.put_link(FOREST_NODE, 1)
    assert list_link_ids(cluster, "/v1/tree/links") == list_link_ids(cluster, "/v1/links")


@mark_known_issue("0.2.0 recomputes the forest only if the log's updates have been truncated")
def test_previous_release_serves_after_recovery_that_recomputes_tree(make_cluster):
    cluster, leader = store_foreign_delta_with_previous_release(make_cluster)
    survivors = [leader, FOREST_NODE, SHARD_NODE]
    cluster.binary = str(BINARY)
    for result in (cluster.plan_recovery(survivors), *map(cluster.apply_plan, survivors)):
        assert result.returncode == 0, result.stderr
    cluster.binary = str(PREVIOUS_RELEASE_BINARY)
    cluster.start_nodes(survivors)
    is_serving = poll_until(
        lambda: cluster.send_request(FOREST_NODE, "/v1/tree")[0] == 200, timeout_s=8
    )
    check_promise(is_serving, "release 0.2.0 answers no read")

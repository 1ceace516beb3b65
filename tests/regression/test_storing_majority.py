"""A majority of working log members serves, whatever state the other members are in."""

import signal

import pytest
from cluster_processes import BINARY, PREVIOUS_RELEASE_BINARY
from fault_cluster import TIMEOUT_S, make_put, poll_until, wait_for_result
from known_issues import check_promise, mark_known_issue
from previous_release import needs_previous_release

DEPOSIT_MESSAGE = "keeps its resume token"
RESUMPTION_MESSAGE = "the log matches its resume token"
STALL_MESSAGE = "a disk operation has not returned"


def start_cluster(make_cluster, tmp_path, node_count, binary=BINARY):
    """Returns the cluster with link 1, its leader and its followers."""
    cluster = make_cluster(node_count, uses_proxy=False)
    cluster.binary = str(binary)
    for node in cluster.members:
        cluster.set_library_faults(
            node,
            HANG_WRITE_FLAG_FILE=tmp_path / f"hang-{node}",
            SLOW_SYNC_FLAG_FILE=tmp_path / "slow",
        )
    cluster.start_and_wait(cluster.members)
    cluster.wait_until_settled()
    cluster.put_link_at_all_nodes(1)
    leader = cluster.find_leader(0)
    return cluster, leader, sorted(cluster.members - {leader})


def stall_log_disk(cluster, tmp_path, node, gateway):
    (tmp_path / f"hang-{node}").touch()
    cluster.put_link(gateway, 1)
    wait_for_result(lambda: STALL_MESSAGE in cluster.read_log(node), "the stall is logged")


def restart_process(cluster, node, binary):
    """On SIGINT a node stores its witness, and keeps its token."""
    cluster.kill_processes([node], signal.SIGINT)
    cluster.binary = str(binary)
    cluster.start_and_wait([node])


def count_step_downs(cluster):
    return sum(cluster.read_log(node).count("stopped leading the log") for node in cluster.members)


def list_log_states(cluster, node):
    services = cluster.fetch_json(node, "/v1/status")["services"]
    return [service["state"] for service in services if service["role"] == "log"]


def assert_accepts_writes(cluster, node):
    cluster.put_link(node, 2)
    assert cluster.list_link_ids(node, [1, 2]) == [1, 2]


@pytest.mark.parametrize("is_stall_reported", [False, True])
def test_member_reboots_beside_a_hung_disk(make_cluster, tmp_path, is_stall_reported):
    cluster, leader, (hung_node, rebooted_node) = start_cluster(make_cluster, tmp_path, 3)
    if is_stall_reported:
        stall_log_disk(cluster, tmp_path, hung_node, leader)
    else:
        (tmp_path / f"hang-{hung_node}").touch()
    cluster.kill_nodes([rebooted_node], signal.SIGTERM)
    assert DEPOSIT_MESSAGE in cluster.read_log(rebooted_node)
    cluster.start_nodes([rebooted_node])
    assert_accepts_writes(cluster, leader)


@pytest.mark.parametrize("power_loss_count", [2, 4])
def test_log_restarts_after_a_power_loss_beside_a_hung_disk(
    make_cluster, tmp_path, power_loss_count
):
    cluster, leader, (hung_node, *other_nodes) = start_cluster(make_cluster, tmp_path, 5)
    stall_log_disk(cluster, tmp_path, hung_node, leader)
    restarted_nodes = [*other_nodes, leader][:power_loss_count]
    cluster.kill_nodes(restarted_nodes)
    cluster.start_nodes(restarted_nodes)
    assert_accepts_writes(cluster, leader)


def test_write_is_refused_if_a_rejoining_member_waits_for_a_hung_disk(make_cluster, tmp_path):
    cluster, leader, (hung_node, restarted_node) = start_cluster(make_cluster, tmp_path, 3)
    stall_log_disk(cluster, tmp_path, hung_node, leader)
    cluster.kill_nodes([restarted_node])
    cluster.start_nodes([restarted_node])
    wait_for_result(
        lambda: cluster.send_request(restarted_node, "/v1/status")[0] == 200, "the node runs"
    )

    def is_refused_with_cause():
        status, body = cluster.send_updates(restarted_node, make_put(3, 3, 4, 1))
        return status == 503 and "are stalled" in str(body)

    wait_for_result(is_refused_with_cause, "a write is refused because of the stalled disk")
    (tmp_path / f"hang-{hung_node}").unlink()
    assert_accepts_writes(cluster, leader)


def test_error_names_a_hung_disk_that_the_election_needs(make_cluster, tmp_path):
    cluster, leader, (hung_node, follower) = start_cluster(make_cluster, tmp_path, 3)
    stall_log_disk(cluster, tmp_path, hung_node, leader)
    cluster.kill_nodes([leader, follower])
    wait_for_result(
        lambda: "is stalled, so its log cannot store a vote"
        in str(cluster.send_updates(hung_node, make_put(3, 3, 4, 1))),
        "the error of a write names the stalled disk",
    )
    cluster.start_nodes([leader, follower])
    (tmp_path / f"hang-{hung_node}").unlink()
    assert_accepts_writes(cluster, leader)


@pytest.mark.parametrize("node_count", [3, 5])
def test_members_are_admitted_beside_a_hung_read(make_cluster, node_count):
    """The scrub's read blocks, while writes and syncs complete."""
    cluster = make_cluster(node_count, ["--checkpoint-interval", 1], uses_proxy=False)
    hung_node = node_count - 1
    cluster.set_library_faults(hung_node, HANG_READ_PATH="/segment-")
    cluster.start_and_wait(cluster.members)
    cluster.wait_until_settled()
    cluster.put_link(0, 1)

    wait_for_result(
        lambda: "stalled" in list_log_states(cluster, 0) and cluster.find_leader(0) != hung_node,
        "the status shows a stalled follower",
    )
    leader = cluster.find_leader(0)
    restarted_nodes = sorted(cluster.members - {leader, hung_node})[: node_count // 2]
    step_down_count = count_step_downs(cluster)
    cluster.kill_nodes(restarted_nodes)
    wait_for_result(
        lambda: list_log_states(cluster, leader).count("unreachable") == len(restarted_nodes),
        "the leader has noticed the failures",
    )
    cluster.start_and_wait(restarted_nodes)
    assert_accepts_writes(cluster, leader)
    assert not poll_until(lambda: count_step_downs(cluster) > step_down_count + 5, timeout_s=2)


@needs_previous_release
def test_leader_serves_reads_beside_a_hung_disk_of_the_previous_release(make_cluster, tmp_path):
    """That member answers pre-votes, so no recovery election can omit it."""
    cluster, leader, (hung_node, *other_nodes) = start_cluster(
        make_cluster, tmp_path, 5, PREVIOUS_RELEASE_BINARY
    )
    for node in [*other_nodes, leader]:
        restart_process(cluster, node, BINARY)
    cluster.put_link_at_all_nodes(1)
    stall_log_disk(cluster, tmp_path, hung_node, leader)
    wait_for_result(lambda: cluster.find_leader(leader) != hung_node, "an upgraded node leads")
    leader = cluster.find_leader(leader)
    restarted_nodes = sorted(cluster.members - {leader, hung_node})[:2]
    cluster.kill_nodes(restarted_nodes)
    cluster.start_nodes(restarted_nodes)
    for node in restarted_nodes:
        wait_for_result(
            lambda node=node: cluster.send_request(node, "/v1/status")[0] == 200, "the node runs"
        )
    assert not poll_until(lambda: cluster.send_request(leader, "/v1/tree")[0] != 200, timeout_s=2)
    (tmp_path / f"hang-{hung_node}").unlink()
    assert_accepts_writes(cluster, leader)


@pytest.mark.parametrize("node_count, leader_index", [(3, 0), (3, 2), (5, 1), (5, 4)])
def test_majority_without_the_last_node_serves_after_an_orderly_stop(
    make_cluster, tmp_path, node_count, leader_index
):
    cluster, leader, stop_order = start_cluster(make_cluster, tmp_path, node_count)
    stop_order.insert(leader_index, leader)
    for node in stop_order:
        cluster.kill_processes([node], signal.SIGTERM)
    majority = stop_order[: node_count // 2 + 1]
    cluster.start_nodes(majority)
    assert_accepts_writes(cluster, majority[0])


@mark_known_issue("a stopping member cannot tell a reboot from a restart without the leader")
@pytest.mark.parametrize("is_reboot", [False, True])
def test_log_serves_whatever_follows_a_stop(make_cluster, tmp_path, is_reboot):
    cluster, leader, (first_node, second_node) = start_cluster(make_cluster, tmp_path, 3)
    cluster.kill_processes([first_node], signal.SIGTERM if is_reboot else signal.SIGKILL)
    if is_reboot:
        cluster.kill_nodes([second_node], signal.SIGTERM)
        cluster.start_nodes([second_node])
    else:
        cluster.kill_processes([second_node], signal.SIGTERM)
        cluster.kill_processes([leader])
        cluster.start_nodes([first_node, second_node])
    is_served = poll_until(
        lambda: cluster.send_updates(second_node, make_put(2, 2, 3, 1))[0] == 200, timeout_s=5
    )
    cluster.start_nodes(cluster.members)
    assert_accepts_writes(cluster, second_node)
    check_promise(is_served, "two of three members accept no write")


def list_stop_signals(reason):
    """After SIGINT a member keeps its token, and counts as failed at the next exit."""
    return [signal.SIGINT, pytest.param(signal.SIGTERM, marks=mark_known_issue(reason))]


def check_accepts_writes(cluster, node, is_failure_expected):
    is_served = poll_until(
        lambda: cluster.send_updates(node, make_put(2, 2, 3, 1))[0] == 200,
        timeout_s=5 if is_failure_expected else TIMEOUT_S,
    )
    check_promise(is_served, "a running majority accepts no write")


@pytest.mark.parametrize("stop_signal", list_stop_signals("the leader holds the follower's token"))
def test_followers_serve_after_an_orderly_stop_beside_a_hung_disk(
    make_cluster, tmp_path, stop_signal
):
    cluster, leader, (hung_node, follower) = start_cluster(make_cluster, tmp_path, 3)
    stall_log_disk(cluster, tmp_path, hung_node, leader)
    for node in (follower, leader):
        cluster.kill_processes([node], stop_signal)
    (tmp_path / f"hang-{hung_node}").unlink()
    cluster.kill_processes([hung_node], stop_signal)
    cluster.start_nodes([hung_node, follower])
    check_accepts_writes(cluster, follower, is_failure_expected=stop_signal == signal.SIGTERM)


@pytest.mark.parametrize("stop_signal", list_stop_signals("the rebooted member has no token"))
def test_majority_serves_after_a_reboot_that_follows_a_shutdown(
    make_cluster, tmp_path, stop_signal
):
    cluster, leader, (dead_node, stopped_node, rebooted_node, _) = start_cluster(
        make_cluster, tmp_path, 5
    )
    cluster.kill_nodes([dead_node])
    cluster.kill_nodes([stopped_node], stop_signal)
    cluster.kill_nodes([rebooted_node], signal.SIGTERM)
    cluster.start_nodes([rebooted_node])
    check_accepts_writes(cluster, leader, is_failure_expected=stop_signal == signal.SIGTERM)


def test_leader_reboots_on_slow_disks_while_a_member_is_down(make_cluster, tmp_path):
    cluster, leader, (dead_node, follower) = start_cluster(make_cluster, tmp_path, 3)
    cluster.kill_nodes([dead_node])
    (tmp_path / "slow").touch()
    cluster.put_link(leader, 1)
    cluster.kill_nodes([leader], signal.SIGTERM)
    assert DEPOSIT_MESSAGE in cluster.read_log(leader)
    (tmp_path / "slow").unlink()
    cluster.start_nodes([leader])
    assert_accepts_writes(cluster, follower)


@pytest.mark.parametrize("reboots_previous_release", [False, True])
@needs_previous_release
def test_member_reboots_beside_the_previous_release(
    make_cluster, tmp_path, reboots_previous_release
):
    cluster, leader, (dead_node, upgraded_node) = start_cluster(
        make_cluster, tmp_path, 3, PREVIOUS_RELEASE_BINARY
    )
    restart_process(cluster, upgraded_node, BINARY)
    cluster.kill_nodes([dead_node])
    cluster.put_link(leader, 1)
    rebooted_node = leader if reboots_previous_release else upgraded_node
    cluster.kill_nodes([rebooted_node], signal.SIGTERM)
    cluster.binary = str(PREVIOUS_RELEASE_BINARY if reboots_previous_release else BINARY)
    cluster.start_nodes([rebooted_node])
    assert_accepts_writes(cluster, leader)


@pytest.mark.parametrize(
    "is_rolled_back", [False, pytest.param(True, marks=needs_previous_release)]
)
def test_member_that_missed_a_recovery_election_resumes(make_cluster, tmp_path, is_rolled_back):
    other_binary = PREVIOUS_RELEASE_BINARY if is_rolled_back else BINARY
    cluster, leader, (paused_node, *other_nodes) = start_cluster(
        make_cluster, tmp_path, 5, other_binary
    )
    # Without its token it is admitted. A resumed member would be admitted again later.
    cluster.kill_nodes([paused_node])
    cluster.binary = str(BINARY)
    cluster.start_and_wait([paused_node])
    cluster.binary = str(other_binary)
    cluster.pause_node(paused_node)
    cluster.kill_nodes([leader, *other_nodes])
    cluster.start_nodes([leader, *other_nodes])
    cluster.put_link(leader, 1)
    cluster.resume_node(paused_node)
    wait_for_result(lambda: cluster.fetch_json(leader, "/v1/status")["healthy"], "it is healthy")
    cluster.kill_nodes(other_nodes[:2])
    cluster.put_link(paused_node, 1)
    restart_process(cluster, paused_node, other_binary)
    assert_accepts_writes(cluster, leader)
    assert RESUMPTION_MESSAGE in cluster.read_log(paused_node)

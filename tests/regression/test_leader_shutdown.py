"""SIGTERM to the log leader, under writes without a session."""

import collections
import concurrent.futures
import contextlib
import signal
import threading
import time

import pytest
from fault_cluster import make_put

WRITER_COUNT = 8


def start_cluster(make_cluster, member_count, **faults):
    """Returns the cluster, its leader, the followers by ascending id, and its only other node."""
    cluster = make_cluster(member_count + 1, uses_proxy=False)
    for node in range(member_count) if faults else ():
        cluster.set_library_faults(node, **faults)
    cluster.node_flags = {node: ["--role", "log"] for node in range(member_count)}
    cluster.node_flags[member_count] = ["--role", "forest+shard"]
    cluster.start_and_wait(range(member_count + 1))
    table = cluster.wait_until_settled()
    leader = cluster.find_leader(member_count)
    followers = sorted(cluster.get_log_members() - {leader}, key=lambda node: table[node]["id"])
    assert len(followers) == member_count - 1
    return cluster, leader, followers, member_count


@contextlib.contextmanager
def count_write_statuses(cluster, node):
    """Writes to `node` during the block. The yielded counter is filled at its end."""
    is_stopped = threading.Event()

    def send_writes(link_id):
        statuses = []
        while not is_stopped.is_set():
            statuses.append(cluster.send_updates(node, make_put(link_id, 0, link_id, 1))[0])
        return statuses

    status_counts = collections.Counter()
    with concurrent.futures.ThreadPoolExecutor(WRITER_COUNT) as executor:
        results = executor.map(send_writes, range(1, WRITER_COUNT + 1))
        try:
            time.sleep(0.3)
            yield status_counts
        finally:
            is_stopped.set()
        for statuses in results:
            status_counts.update(statuses)


@pytest.mark.parametrize("delay_s", [0, 0.01, 0.2])
def test_no_write_fails_if_the_successor_stops_too(make_cluster, delay_s):
    cluster, leader, followers, gateway = start_cluster(make_cluster, 5)
    with count_write_statuses(cluster, gateway) as status_counts:
        cluster.processes[leader].send_signal(signal.SIGTERM)
        time.sleep(delay_s)
        successor = cluster.find_leader(gateway) if delay_s > 0.1 else followers[0]
        cluster.processes[successor].send_signal(signal.SIGTERM)
        for node in (leader, successor):
            assert cluster.processes[node].wait(10) == 0
        time.sleep(0.5)
    assert set(status_counts) == {200}, status_counts


def test_leader_waits_for_a_transfer_that_takes_over_two_seconds(make_cluster, tmp_path):
    flag_file = tmp_path / "hang"
    cluster, leader, _, gateway = start_cluster(make_cluster, 3, HANG_WRITE_FLAG_FILE=flag_file)
    with count_write_statuses(cluster, gateway) as status_counts:
        flag_file.touch()
        time.sleep(0.05)
        cluster.processes[leader].send_signal(signal.SIGTERM)
        time.sleep(2.15)
        flag_file.unlink()
        assert cluster.processes[leader].wait(10) == 0
    assert set(status_counts) == {200}, status_counts

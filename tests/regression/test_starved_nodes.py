"""A starved coordinator loses its job (docs/architecture.md, "Slow nodes")."""

import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from cluster_processes import BINARY, PREVIOUS_RELEASE_BINARY
from fault_cluster import make_put, poll_until, wait_for_result
from known_issues import check_promise, mark_known_issue
from previous_release import needs_previous_release

LEADER = 0
TRANSFER_TIMEOUT_S = 10  # Twice the time that either release needs on its own.


@contextmanager
def starve_process(process):
    """The pauses are too short for the failure detector."""
    is_stopped = threading.Event()

    def pause_repeatedly():
        while not is_stopped.wait(0.005):
            process.send_signal(signal.SIGSTOP)
            time.sleep(0.08)
            process.send_signal(signal.SIGCONT)

    with ThreadPoolExecutor() as executor:
        executor.submit(pause_repeatedly)
        try:
            yield
        finally:
            is_stopped.set()


@mark_known_issue("each release measures what the other does not report", is_strict=False)
@needs_previous_release
def test_starved_coordinator_is_replaced_during_an_upgrade(make_cluster):
    cluster = make_cluster(4, uses_proxy=False)
    cluster.node_flags = {node: ["--role", "forest"] for node in cluster.members}
    cluster.node_flags[LEADER] = ["--role", "log+shard"]
    cluster.binary = str(PREVIOUS_RELEASE_BINARY)
    cluster.start_and_wait(cluster.members)
    cluster.kill_processes([LEADER], signal.SIGTERM)
    cluster.binary = str(BINARY)
    cluster.start_and_wait([LEADER])
    cluster.put_link(LEADER, 1)
    node_indices = {entry["id"]: node for node, entry in cluster.wait_until_settled().items()}
    costs = itertools.count(2)

    def find_coordinator():
        """Returns a list of at most one node index."""
        cluster.send_updates(LEADER, make_put(1, 1, 2, next(costs)))
        node_id = cluster.fetch_json(LEADER, "/v1/status")["coordinator"]
        return [] if node_id is None else [node_indices[node_id]]

    (coordinator,) = wait_for_result(find_coordinator, "the status names a coordinator")
    with starve_process(cluster.processes[coordinator]):
        is_replaced = poll_until(
            lambda: set(find_coordinator()) - {coordinator}, TRANSFER_TIMEOUT_S
        )
    check_promise(is_replaced, f"node {coordinator} coordinates after {TRANSFER_TIMEOUT_S} s")

"""Grows a local cluster and shrinks it back, with faults while the replicas move."""

import random
import time

from ..checks.periods import MAX_RECOVERY_S
from ..history import JOIN_EVENT, LEAVE_EVENT
from .cluster import Cluster, wait_until
from .faults import FaultInjector


def run_resize_schedule(
    cluster: Cluster, injector: FaultInjector, seed: int, kinds: list[str], duration_s: float
) -> bool:
    """Returns whether the cluster settled at both sizes."""
    initial_count = len(cluster.nodes)
    injector.record_event(JOIN_EVENT, cluster.spare_nodes, time.time())
    cluster.start_spare_nodes()
    injector.inject_faults(kinds, duration_s / 2)
    if not wait_until(lambda: cluster.is_settled(len(cluster.nodes)), MAX_RECOVERY_S):
        return False

    # Node 0 stays, because an emptied node needs one of its seeds.
    candidates = cluster.nodes[1:]
    nodes = random.Random(f"{seed}/resize").sample(candidates, len(cluster.nodes) - initial_count)
    injector.record_event(LEAVE_EVENT, nodes, time.time())
    if not wait_until(lambda: cluster.request_removal(nodes), MAX_RECOVERY_S):
        return False
    injector.inject_faults(kinds, duration_s / 2)
    return wait_until(lambda: cluster.is_settled(initial_count), MAX_RECOVERY_S)

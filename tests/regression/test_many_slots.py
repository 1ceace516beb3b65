"""The leader's periodic work must not delay its heartbeats at the highest --slots."""

import collections
import time
from pathlib import Path


def read_cpu_ticks_by_thread_name(cluster):
    tick_counts = collections.Counter()
    for process in cluster.processes.values():
        for path in Path(f"/proc/{process.pid}/task").glob("*/stat"):
            _, name, *fields = path.read_text().split()
            tick_counts[name.strip("()")] += int(fields[11]) + int(fields[12])  # utime and stime.
    return tick_counts


def test_work_of_an_idle_leader_is_linear_in_the_slot_count(make_cluster):
    """The work of the shard threads is linear too, and scales out the machine's speed."""
    cluster = make_cluster(3, ["--slots", 4096], uses_proxy=False)
    cluster.start_and_wait([0, 1, 2])
    start_tick_counts = read_cpu_ticks_by_thread_name(cluster)
    time.sleep(5)
    tick_counts = read_cpu_ticks_by_thread_name(cluster) - start_tick_counts
    assert 0 < tick_counts["log"] < 0.8 * tick_counts["shard"], tick_counts

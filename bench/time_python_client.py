"""Measures the Python package on local clusters: batching rates, and stalls after a fault."""

import argparse
import collections
import contextlib
import os
import random
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[1]
sys.path[:0] = [str(REPOSITORY / "clients/python"), str(REPOSITORY / "tests/integration")]
import spantree  # noqa: E402
from cluster_processes import Cluster  # noqa: E402
from tcp_proxy import route_peers_through_proxies  # noqa: E402

SITE_COUNT = 20_000
LINK_COUNT = 200_000
FAULT_DURATION_S = 3.0


@contextlib.contextmanager
def run_cluster(node_count: int) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory) / "cluster", node_count)
        cluster.start()
        try:
            yield cluster
        finally:
            cluster.stop()


class OpenLoopLoad:
    """Submits items on a fixed schedule. A latency runs until the result has been read."""

    def __init__(self, submit_item: Callable[[int], spantree.PendingResult[Any]], rate: int):
        self.pending: collections.deque[spantree.PendingResult[Any]] = collections.deque()
        self.latencies_s: list[float] = []
        self._submit_item = submit_item
        self._rate = rate

    def submit_due_items(self, elapsed_s: float) -> None:
        first_index = len(self.latencies_s) + len(self.pending)
        end_index = min(int(elapsed_s * self._rate), first_index + 1000)
        self.pending.extend(map(self._submit_item, range(first_index, end_index)))

    def collect_results(self, elapsed_s: float) -> None:
        while self.pending and self.pending[0].done():
            self.pending.popleft().result()
            self.latencies_s.append(elapsed_s - len(self.latencies_s) / self._rate)


def measure_rates(client: spantree.Client, arguments: argparse.Namespace) -> None:
    def submit_update(index: int) -> spantree.PendingResult[Any]:
        cost = random.getrandbits(20) / 100
        return writer.submit_update(spantree.Reprice(index % LINK_COUNT, cost))

    def submit_query(index: int) -> spantree.PendingResult[Any]:
        if index % 20 < 2:
            return reader.submit_query(spantree.TotalQuery())
        if index % 2:
            return reader.submit_query(spantree.InTreeQuery(index % LINK_COUNT))
        return reader.submit_query(spantree.PathMaxQuery(index % SITE_COUNT, index % 9973))

    first_version = client.put_links(
        (index, *random.sample(range(SITE_COUNT), 2), random.getrandbits(20) / 100)
        for index in range(LINK_COUNT)
    ).version
    writer, reader = client.create_batch_writer(), client.create_batch_reader()
    loads = {
        "updates": OpenLoopLoad(submit_update, arguments.update_rate),
        "queries": OpenLoopLoad(submit_query, arguments.query_rate),
    }
    start_time, start_cpu_s, elapsed_s = time.monotonic(), time.process_time(), 0.0
    while elapsed_s < arguments.duration or any(load.pending for load in loads.values()):
        time.sleep(0.001)
        for load in loads.values():
            load.collect_results(elapsed_s := time.monotonic() - start_time)
            if elapsed_s < arguments.duration:
                load.submit_due_items(elapsed_s)
    core_count = (time.process_time() - start_cpu_s) / elapsed_s
    if client.get_total().version != first_version + len(loads["updates"].latencies_s):
        raise SystemExit("error: the cluster's version differs from the number of updates")
    for name, load in loads.items():
        if latencies_ms := sorted(1e3 * latency_s for latency_s in load.latencies_s):
            count = len(latencies_ms)
            print(
                f"{count / elapsed_s:.0f} {name}/s; latency p50 {latencies_ms[count // 2]:.0f}, "
                f"p99 {latencies_ms[count * 99 // 100]:.0f}, max {latencies_ms[-1]:.0f} ms"
            )
    print(f"the client used {core_count:.2f} cores")


def record_versions(call: Callable[[], Any], end_time: float) -> list[tuple[float, int]]:
    history = []
    while time.monotonic() < end_time:
        version = call().version
        history.append((time.monotonic(), version))
        time.sleep(0.002)
    return history


def get_max_stall_ms(history: list[tuple[float, int]]) -> int:
    """Returns the longest time in which no call returned a new version."""
    times = sorted({version: end_time for end_time, version in reversed(history)}.values())
    return round(1e3 * max(end - start for start, end in zip(times, [*times[1:], history[-1][0]])))


def measure_stalls(cluster: Cluster, fault: str, node_id: int) -> None:
    """Each client is configured with only the node that fails."""
    with ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
        if fault == "partition":
            is_connected = stack.enter_context(route_peers_through_proxies(cluster, node_id))
        endpoint = cluster.endpoints[node_id]
        writer = stack.enter_context(spantree.Client(endpoint))
        calls: dict[str, Callable[[], Any]] = {
            "writes": lambda: writer.apply_updates([spantree.Delete(1)]),
            "reads": spantree.Client(endpoint).get_total,
            "floor reads": spantree.Client(endpoint, linearizable=False).get_total,
        }
        end_time = time.monotonic() + 1 + FAULT_DURATION_S
        histories = [executor.submit(record_versions, call, end_time) for call in calls.values()]
        time.sleep(1)
        role = "leader" if writer.get_status()["leader"] == node_id else "other"
        if fault == "kill":
            cluster.kill_node(node_id)
        elif fault == "pause":
            stack.enter_context(cluster.pause_node(node_id))
        else:
            is_connected.clear()
        stalls_ms = [get_max_stall_ms(history.result()) for history in histories]
        print(f"{fault} of node {node_id} ({role}), stall in ms:", dict(zip(calls, stalls_ms)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["rates", "kill", "pause", "partition"])
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--update-rate", type=int, default=50_000)
    parser.add_argument("--query-rate", type=int, default=20_000)
    parser.add_argument("--duration", type=float, default=10, help="of `rates`, in seconds")
    arguments = parser.parse_args()
    if arguments.measurement == "rates":
        with run_cluster(arguments.nodes) as cluster, spantree.Client(cluster.endpoints) as client:
            measure_rates(client, arguments)
    else:
        for node_id in range(arguments.nodes):
            with run_cluster(arguments.nodes) as cluster:
                measure_stalls(cluster, arguments.measurement, node_id)
    print(f"load average {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores")


if __name__ == "__main__":
    main()

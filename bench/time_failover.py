"""Times the write stall when one or two nodes of a local cluster fail under large writes.

Two connections send reprices back to back to a node that does not fail. Each row has the longest
time without an acknowledgement, before and after the failure.
"""

import argparse
import itertools
import os
import random
import signal
import struct
import tempfile
import threading
import time
from collections.abc import Sequence
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from api_client import ApiClient, open_connection
from cluster_processes import Cluster, wait_until

SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "term": signal.SIGTERM}
SIGNALS["restart"] = signal.SIGKILL  # The first node starts again at once, with an empty directory.
WRITER_COUNT = 2
PHASE_DURATION_S = 1.5
# The keys of the costs from 1 to below 10 (docs/formats.md).
COST_KEYS = range(1 + 20 * 9 * 10**16, 1 + 21 * 9 * 10**16)


def send_updates(endpoint: str, body: bytes) -> bool:
    with closing(open_connection(endpoint)) as connection:
        headers = {"Content-Type": "application/vnd.spantree.updates"}
        connection.request("POST", "/v1/updates", body, headers)
        return connection.getresponse().status == 200


def import_graph(endpoint: str, site_count: int, link_count: int) -> None:
    for first_id in range(0, link_count, 100_000):
        body = b"".join(
            struct.pack(
                "<BQqQQ", 0, link_id, random.choice(COST_KEYS), *random.sample(range(site_count), 2)
            )
            for link_id in range(first_id, min(first_id + 100_000, link_count))
        )
        wait_until(lambda: send_updates(endpoint, body), "the links are stored")


def create_bodies(options: argparse.Namespace) -> list[bytes]:
    """All reprice the same links, so that every write changes their costs."""
    link_ids = random.sample(range(int(options.links / options.hit_share)), options.updates)
    return [
        b"".join(struct.pack("<BQq", 2, link_id, random.choice(COST_KEYS)) for link_id in link_ids)
        for _ in range(5)
    ]


def measure_stalls(
    cluster: Cluster, bodies: list[bytes], node_ids: Sequence[int], fault: str
) -> tuple[float, float]:
    """Returns the longest intervals that end before and after the signals, in seconds."""
    endpoint = cluster.endpoints[random.choice(list(set(range(cluster.node_count)) - {*node_ids}))]
    next_bodies = itertools.cycle(bodies)
    times: list[float] = []
    is_finished = threading.Event()

    def run_writer() -> None:
        while not is_finished.is_set():
            if send_updates(endpoint, next(next_bodies)):
                times.append(time.monotonic())
            else:
                time.sleep(0.02)

    with ExitStack() as stack:
        for _ in range(WRITER_COUNT):
            writer = threading.Thread(target=run_writer)
            writer.start()
            stack.callback(writer.join)
        stack.callback(is_finished.set)
        wait_until(lambda: len(times) > WRITER_COUNT, "writes are acknowledged")
        time.sleep(PHASE_DURATION_S * random.uniform(0.7, 1))
        failure_time = time.monotonic()
        for node_id in node_ids:
            if fault == "restart" and node_id == node_ids[0]:
                cluster.kill_node(node_id)
                cluster.empty_data_directory(node_id)
                cluster.restart_node(node_id)
            else:
                os.kill(cluster.nodes[node_id]["pid"], SIGNALS[fault])
            time.sleep(random.choice([0, random.uniform(0, 0.3)]))
        end_time = time.monotonic() + PHASE_DURATION_S
        wait_until(lambda: times[-WRITER_COUNT - 1] > end_time, "the writes continue")
    intervals = [(end - start, end > failure_time) for start, end in itertools.pairwise(times)]
    before_s, after_s = (
        max((duration_s for duration_s, is_after in intervals if is_after == phase), default=0.0)
        for phase in (False, True)
    )
    return before_s, after_s


def time_failures(cluster: Cluster, options: argparse.Namespace) -> None:
    client = ApiClient(cluster.endpoints)
    import_graph(cluster.endpoints[0], options.sites, options.links)
    bodies = create_bodies(options)
    node_sets = [
        random.sample(node_ids, count)
        for count in range(1, 3 if cluster.node_count >= 5 else 2)
        for node_ids in itertools.combinations(range(cluster.node_count), count)
    ]
    max_stall_s = 0.0
    for fault in options.faults:
        for node_ids in random.sample(node_sets, min(options.trials, len(node_sets))):
            client.wait_until_healthy()
            status = client.fetch_json("/v1/status")
            jobs = [job for job in ("leader", "coordinator") if status[job] in node_ids]
            before_s, after_s = measure_stalls(cluster, bodies, node_ids, fault)
            max_stall_s = max(max_stall_s, after_s)
            label = " ".join([fault, str(list(node_ids)), *jobs])
            print(f"{label:<36}{1e3 * before_s:>8.0f} ms{1e3 * after_s:>8.0f} ms", flush=True)
            for node_id in node_ids[1:] if fault == "restart" else node_ids:
                if fault == "pause":
                    os.kill(cluster.nodes[node_id]["pid"], signal.SIGCONT)
                else:
                    with suppress(ProcessLookupError):  # The supervisor has reaped it.
                        cluster.stop_node(node_id, signal.SIGKILL)
                    cluster.restart_node(node_id)
    print(f"{'longest stall':<47}{1e3 * max_stall_s:>8.0f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to the nodes.")
    parser.add_argument("--nodes", type=int, default=5, help="from 5 on, pairs fail too")
    parser.add_argument("--sites", type=int, default=25_000)
    parser.add_argument("--links", type=int, default=100_000)
    parser.add_argument("--updates", type=int, default=100_000, help="per write")
    parser.add_argument("--hit-share", type=float, default=0.2, help="of updates whose link exists")
    parser.add_argument("--faults", nargs="+", choices=SIGNALS, default=list(SIGNALS))
    parser.add_argument("--trials", type=int, default=15, help="sets of nodes per fault")
    options, node_flags = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory) / "cluster", options.nodes, node_flags)
        cluster.start()
        try:
            time_failures(cluster, options)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()

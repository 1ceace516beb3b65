"""Times the writes during a rolling upgrade of a local cluster under the load of `spantree bench`.

One client per node writes without a pause. Each row has the longest write, with its retries, of
the clients of all other nodes during one step.
"""

import argparse
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from api_client import ApiClient
from cluster_processes import BINARY, NEXT_RELEASE_BINARY, Cluster, run_command, wait_until

STEP_PAUSE_S = 1.0


class Writer(threading.Thread):
    def __init__(self, endpoint: str) -> None:
        super().__init__(daemon=True)
        self._client = ApiClient([endpoint])
        self.max_duration_s = 0.0

    def run(self) -> None:
        while True:
            start_time = time.monotonic()
            self._client.write_updates([{"op": "delete", "link_id": str(2**62)}])
            self.max_duration_s = max(self.max_duration_s, time.monotonic() - start_time)
            time.sleep(0.005)


def time_step(label: str, writers: list[Writer], step: Callable[[], object]) -> float:
    for writer in writers:
        writer.max_duration_s = 0.0
    step()
    time.sleep(STEP_PAUSE_S)
    duration_s = max(writer.max_duration_s for writer in writers)
    print(f"{label:<36}{1e3 * duration_s:>8.0f} ms", flush=True)
    return duration_s


def upgrade_node(cluster: Cluster, node_id: int, options: argparse.Namespace) -> None:
    cluster.stop_node(node_id, signal.SIGKILL if options.kill else signal.SIGTERM)
    time.sleep(options.downtime)
    cluster.restart_with_binary(node_id, NEXT_RELEASE_BINARY)
    ApiClient([cluster.endpoints[node_id]]).fetch_json("/healthz")


def time_upgrade(cluster: Cluster, options: argparse.Namespace) -> None:
    writers = [Writer(endpoint) for endpoint in cluster.endpoints]
    for writer in writers:
        writer.start()
    time_step("no change", writers, partial(time.sleep, STEP_PAUSE_S))
    durations_s = []
    for node_id in range(cluster.node_count):
        status = ApiClient(cluster.endpoints).fetch_json("/v1/status")
        jobs = [job for job in ("leader", "coordinator") if status[job] == node_id]
        label = ", ".join([f"node {node_id}", *jobs])
        step = partial(upgrade_node, cluster, node_id, options)
        durations_s.append(time_step(label, writers[:node_id] + writers[node_id + 1 :], step))
    finalize = partial(cluster.run_json_command, "cluster", "finalize-upgrade")
    durations_s.append(time_step("finalization", writers, finalize))
    print(f"{'longest write':<36}{1e3 * max(durations_s):>8.0f} ms")


@contextmanager
def run_load(cluster: Cluster, arguments: list[str]) -> Iterator[None]:
    client = ApiClient(cluster.endpoints)
    client.wait_until_healthy()
    version = client.fetch_json("/v1/status")["version"]
    command = [str(BINARY), "bench", *arguments, "--duration", str(30 * cluster.node_count)]
    with subprocess.Popen([*command, "--endpoints", ",".join(cluster.endpoints)]) as load:
        try:
            wait_until(
                lambda: client.fetch_json("/v1/status")["version"] > version, "the load runs"
            )
            yield
            if load.poll() is not None:
                raise SystemExit("the load has ended before the upgrade")
        finally:
            load.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--sites", type=int, default=100_000)
    parser.add_argument("--workload", default="tree-hits")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--kill", action="store_true", help="SIGKILL instead of SIGTERM")
    parser.add_argument("--downtime", type=float, default=1.0, help="Seconds until each restart")
    options = parser.parse_args()
    selection = [options.workload, "--sites", str(options.sites), "--seed", str(options.seed)]
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory) / "cluster", options.nodes)
        cluster.start()
        try:
            run_command("generate", *selection, "--output-dir", directory).check_returncode()
            cluster.run_json_command("import", Path(directory) / "graph.csv")
            with run_load(cluster, [*selection, "-o", f"{directory}/run"]):
                time_upgrade(cluster, options)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()

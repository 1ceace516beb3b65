"""Compares a cluster that has grown under load with one that was founded at its final size.

Each node is a process on cores of its own, and the clients use the remaining cores. After the
import, each cluster serves three runs of `tree-hits`: the planner's load while the nodes join, that
load again once they have settled, and a backlog. A row appears only if `verify` passes.
"""

import argparse
import contextlib
import json
import os
import random
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any, Iterator, Sequence

INITIAL_NODE_COUNT = 3
JOIN_DELAY_S = 5  # Until the load has started.
OFFERED_UPDATES_PER_S = 3_000_000  # More than a cluster can serve.
BACKLOG_OPTIONS = (
    f"--update-rate {OFFERED_UPDATES_PER_S} --writers 3 --query-rate 1000"
    " --attempt-timeout-ms 5000 --timeout 600"
).split()
COLUMNS = (
    "cluster,slots,growth s,stall ms,max lag ms,then p50 ms,p99.9 ms,shard cores,updates/s"
).split(",")


class Cluster:
    def __init__(self, options: argparse.Namespace, directory: Path, cores: list[int]) -> None:
        self.options = options
        self.directory = directory
        self.cores = cores
        self.processes: list[subprocess.Popen[bytes]] = []

    def add_nodes(self, node_count: int, flags: Sequence[str]) -> None:
        """Starts nodes until there are `node_count`."""
        base_port, core_count = self.options.base_port, self.options.cores_per_node
        peer_port = base_port + self.options.nodes
        seeds = ",".join(f"127.0.0.1:{peer_port + index}" for index in range(INITIAL_NODE_COUNT))
        for index in range(len(self.processes), node_count):
            cores = self.cores[index * core_count :][:core_count]
            command = ["taskset", "-c", ",".join(map(str, cores)), self.options.binary, "node"]
            command += ["--data-dir", str(self.directory / str(index)), "--seeds", seeds]
            command += ["--http-port", str(base_port + index)]
            command += ["--peer-port", str(peer_port + index)]
            command += ["--expect-nodes", str(node_count), *flags]
            with (self.directory / f"{index}.log").open("w") as log_file:
                self.processes.append(subprocess.Popen(command, stderr=log_file))

    def wait_until_settled(self) -> int:
        """Returns the slot count."""
        arguments = ("--wait", "--expect-nodes", len(self.processes), "--timeout", 600, "--json")
        nodes = json.loads(self.run_command("nodes", "list", *arguments))["nodes"]
        return sum(node["primary_slots"] for node in nodes)

    def make_command(self, *arguments: object) -> list[str]:
        ports = range(self.options.base_port, self.options.base_port + len(self.processes))
        endpoints = ",".join(f"127.0.0.1:{port}" for port in ports)
        return [self.options.binary, *map(str, arguments), "--endpoints", endpoints]

    def run_command(self, *arguments: object) -> str:
        result = subprocess.run(self.make_command(*arguments), capture_output=True, text=True)
        if result.returncode != 0:
            raise SystemExit(f"error: {result.args} failed: {result.stderr[-1000:]}")
        return result.stdout


@contextlib.contextmanager
def create_cluster(options: argparse.Namespace, cores: list[int]) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="spantree-") as directory:
        cluster = Cluster(options, Path(directory), cores)
        try:
            yield cluster
        finally:
            for process in cluster.processes:
                process.kill()
                process.wait()


def measure_cluster(
    cluster: Cluster, is_grown: bool, graph_path: Path, workload: list[str], flags: list[str]
) -> list[Any]:
    """Returns the values of COLUMNS."""
    options = cluster.options
    cluster.add_nodes(INITIAL_NODE_COUNT if is_grown else options.nodes, flags)
    cluster.run_command("cluster", "init")
    cluster.wait_until_settled()
    cluster.run_command("import", graph_path)
    cluster.run_command("total", "--timeout", 600)
    time.sleep(2)  # The slots reload after a bulk run, which the status shows within 2 s.
    cluster.wait_until_settled()

    directories = [cluster.directory / name for name in ("growth", "settled", "backlog")]
    commands = [("bench", *workload, "--output-dir", directory) for directory in directories]
    command = cluster.make_command(*commands[0], "--duration", options.growth_duration)
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as load:
        time.sleep(JOIN_DELAY_S)
        start_time = time.monotonic()
        cluster.add_nodes(options.nodes, flags)
        cluster.wait_until_settled()
        growth_s = time.monotonic() - start_time
    if load.returncode != 0 or JOIN_DELAY_S + growth_s > options.growth_duration:
        raise SystemExit(f"error: the load failed, or ended before the growth of {growth_s:.0f} s")
    cluster.run_command(*commands[1], "--duration", options.duration)
    backlog_s = options.updates / OFFERED_UPDATES_PER_S
    cluster.run_command(*commands[2], "--duration", backlog_s, *BACKLOG_OPTIONS)
    cluster.run_command("verify", graph_path, "--run", *directories)

    growth, settled, backlog = (json.loads((d / "summary.json").read_text()) for d in directories)
    shard_time_us = settled["services"]["roles"]["shard"]["process_cpu_microseconds_total"]["sum"]
    return [
        "grown" if is_grown else "founded",
        cluster.wait_until_settled(),
        round(growth_s),
        round(growth["longest_write_stall_ms"]),
        round(growth["lag_ms"]["max"]),
        round(settled["lag_ms"]["p50"]),
        round(settled["lag_ms"]["p99.9"]),
        round(shard_time_us / 1e6 / settled["services_duration_s"], 1),
        # The divisor is an upper bound of the time at which the last update became visible.
        round(backlog["scheduled_updates"] / (backlog_s + backlog["lag_ms"]["max"] / 1e3)),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to the nodes.")
    default_binary = Path(__file__).parents[1] / "build/release/bin/spantree"
    parser.add_argument("--binary", default=str(default_binary))
    parser.add_argument("--clusters", nargs="+", choices=("grown", "founded"))
    parser.add_argument("--nodes", type=int, default=12, help="after the growth from three")
    parser.add_argument("--cores-per-node", type=int, default=2)
    parser.add_argument("--sites", type=int, default=3_000_000)
    parser.add_argument("--seed", type=int, default=random.getrandbits(32))
    parser.add_argument("--growth-duration", type=float, default=75, help="of the first run")
    parser.add_argument("--duration", type=float, default=15, help="of the second run")
    parser.add_argument("--updates", type=int, default=5_000_000, help="in the backlog")
    parser.add_argument("--base-port", type=int, default=17400)
    options, node_flags = parser.parse_known_args()
    cores = sorted(os.sched_getaffinity(0))
    node_core_count = options.nodes * options.cores_per_node
    if node_core_count >= len(cores):
        parser.error(f"--nodes times --cores-per-node leaves none of {len(cores)} cores to clients")

    with tempfile.TemporaryDirectory(prefix="spantree-") as directory:
        workload = ["tree-hits", "--sites", str(options.sites), "--seed", str(options.seed)]
        os.environ["SPANTREE_CACHE_DIR"] = directory
        command = [options.binary, "generate", *workload, "--output-dir", directory]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        os.sched_setaffinity(0, cores[node_core_count:])
        print(*(f"{name:>12}" for name in COLUMNS), flush=True)
        for name in options.clusters or 3 * ["grown", "founded"]:
            with create_cluster(options, cores) as cluster:
                graph_path = Path(directory, "graph.csv")
                row = measure_cluster(cluster, name == "grown", graph_path, workload, node_flags)
            print(*(f"{value:>12}" for value in row), flush=True)


if __name__ == "__main__":
    main()

"""Measures the lag of a local cluster while one node at a time runs at a fraction of its speed.

The node is stopped and continued in a duty cycle. Each row is one `spantree bench` run, which
starts after a warm-up under the same slowdown. All runs are verified together at the end.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

ROLES = ["none", "shard", "leader", "cell", "coordinator"]


def run_command(*arguments: object) -> str:
    return subprocess.check_output([str(argument) for argument in arguments], text=True)


@contextmanager
def slow_down_process(pid: int | None, period_s: float, speed: float) -> Iterator[None]:
    is_finished = threading.Event()

    def run_duty_cycle(pid: int) -> None:
        while not is_finished.is_set():
            os.kill(pid, signal.SIGSTOP)
            time.sleep(period_s * (1 - speed))
            os.kill(pid, signal.SIGCONT)
            time.sleep(period_s * speed)

    threads = [] if pid is None else [threading.Thread(target=run_duty_cycle, args=(pid,))]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        is_finished.set()
        for thread in threads:
            thread.join()


def choose_node(role: str, nodes: list[Any], status: Any) -> int | None:
    if role in ("leader", "coordinator"):
        return int(status[role])
    required_role = {"shard": "shard", "cell": "forest"}.get(role)
    other_nodes = [
        node for node in nodes if node["id"] not in (status["leader"], status["coordinator"])
    ]
    return next((node["id"] for node in other_nodes if required_role in node["roles"]), None)


def time_roles(directory: Path, options: argparse.Namespace, bench_arguments: list[str]) -> None:
    binary = options.binary
    graph = directory / "graph.csv"
    workload = [options.workload, "--sites", options.sites, "--seed", options.seed]
    run_command(binary, "generate", *workload, "--output-dir", directory)
    run_command(binary, "import", graph)
    run_command(binary, "total", "--timeout", 600)
    time.sleep(2)  # The status shows the reload of the slots only then.
    while not json.loads(run_command(binary, "status", "--json"))["healthy"]:
        time.sleep(0.2)
    nodes = json.loads((directory / "cluster/cluster.json").read_text())["nodes"]
    run_directories: list[Path] = []

    def run_load(duration_s: float) -> Any:
        run_directories.append(directory / f"run{len(run_directories)}")
        arguments = ["--duration", duration_s, "--output-dir", run_directories[-1], "--json"]
        arguments += ["--cache-dir", directory, *bench_arguments]
        return json.loads(run_command(binary, "bench", *workload, *arguments))

    for role in options.slow_roles:
        node = choose_node(role, nodes, json.loads(run_command(binary, "status", "--json")))
        pid = next((each["pid"] for each in nodes if each["id"] == node), None)
        with slow_down_process(pid, options.period_ms / 1e3, options.speed):
            run_load(options.warm_up)
            lag = run_load(options.duration)["lag_ms"]
        print(f"slow node: {role:<12} lag in ms: {json.dumps(lag)}", flush=True)
    print(run_command(binary, "verify", graph, "--run", *run_directories), end="")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to the bench.")
    parser.add_argument("workload")
    parser.add_argument(
        "--binary", default=Path(__file__).parents[1] / "build/release/bin/spantree"
    )
    parser.add_argument("--sites", type=int, default=1_000_000)
    parser.add_argument("--seed", type=int, default=random.getrandbits(32))
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--slow-roles", nargs="+", choices=ROLES, default=ROLES)
    parser.add_argument("--speed", type=float, default=1 / 3, help="the running share of a period")
    parser.add_argument("--period-ms", type=float, default=15)
    parser.add_argument("--warm-up", type=float, default=14, help="seconds; covers a recovery")
    parser.add_argument("--duration", type=float, default=15, help="seconds")
    options, bench_arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory(prefix="spantree-slow-node.") as directory:
        command = [options.binary, "cluster", "up", "--data-dir", f"{directory}/cluster"]
        command += ["--nodes", str(options.nodes), "--base-port", "17400"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as cluster:
            try:
                assert cluster.stdout is not None
                ready_line = next(line for line in cluster.stdout if line.startswith("ready "))
                os.environ["SPANTREE_ENDPOINTS"] = ready_line.split()[1]
                time_roles(Path(directory), options, bench_arguments)
            finally:
                cluster.terminate()
                for log in Path(directory).glob("cluster/*.log"):
                    lines = log.read_text().splitlines(keepends=True)
                    print(*(line for line in lines if " slow" in line), sep="", end="")


if __name__ == "__main__":
    main()

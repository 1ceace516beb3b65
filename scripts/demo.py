#!/usr/bin/env python3
"""Runs a local cluster under live updates, kills and restarts a node, and verifies the answers."""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

BINARY = Path(__file__).resolve().parents[1] / "build/release/bin/spantree"
WORKLOAD = ("metro", "--sites", "20000")
UPDATES_PER_SECOND = 5000


def run_command(*arguments: str) -> str:
    result = subprocess.run([str(BINARY), *arguments], capture_output=True, text=True)
    if result.returncode != 0:
        sys.exit(f"spantree {arguments[0]} failed:\n{result.stdout}{result.stderr}")
    return result.stdout


def show_command(*arguments: str) -> None:
    print("\n$ spantree", *arguments)
    print(run_command(*arguments), end="")


def start_process(stack: ExitStack, command: list[str], **options: Any) -> "subprocess.Popen[str]":
    """The process is terminated when `stack` closes."""
    process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, **options)
    stack.enter_context(process)
    stack.callback(process.terminate)
    return process


def start_cluster(stack: ExitStack, base_port: int) -> Any:
    """Returns the nodes of cluster.json."""
    arguments = f"cluster up --data-dir cluster --nodes 3 --base-port {base_port}"
    print("$ spantree", arguments)
    supervisor = start_process(stack, [str(BINARY), *arguments.split()])
    ready_line = supervisor.stdout.readline() if supervisor.stdout else ""
    if not ready_line:
        sys.exit('The cluster did not start. For other ports: make demo DEMO_FLAGS="--base-port P"')
    print(ready_line, end="")
    os.environ["SPANTREE_ENDPOINTS"] = ready_line.split()[1]
    return json.loads(Path("cluster/cluster.json").read_text())["nodes"]


def show_queries() -> None:
    tree_links = [line.split(",") for line in run_command("export").splitlines()[1:]]
    print("\nIs this link in the cheapest network that connects all sites?", end="")
    show_command("in-tree", tree_links[0][0])
    print("\nWhich is the most expensive link on the path between these two sites?", end="")
    show_command("path-max", tree_links[0][1], tree_links[-1][1])


def show_totals(duration_s: int) -> None:
    for _ in range(duration_s):
        time.sleep(1)
        tree = json.loads(run_command("total", "--json"))
        print("after {version:>9,} updates: {link_count:,} links cost {total_cost}".format(**tree))


def find_leader(nodes: Any) -> Any:
    return nodes[json.loads(run_command("status", "--json"))["leader"]]


def run_load(stack: ExitStack, nodes: Any, duration_s: int) -> None:
    print(f"\nNow {UPDATES_PER_SECOND:,} links are added, deleted or repriced every second.")
    follower = nodes[find_leader(nodes)["id"] - 1]
    print(f"Watch it in the web console: {follower['http']}/")
    print(f"Try it in another terminal: curl {follower['http']}/v1/tree\n")
    command = [str(BINARY), "bench", *WORKLOAD, "--duration", str(duration_s), "--output-dir=run"]
    command += ["--update-rate", str(UPDATES_PER_SECOND), "--query-rate", "1000"]
    load = start_process(stack, command, stderr=subprocess.STDOUT)
    show_totals(duration_s // 3)

    leader = find_leader(nodes)
    print(f"\nKilling node {leader['id']}, the leader. The other two continue.")
    os.kill(leader["pid"], signal.SIGKILL)
    show_totals(duration_s // 3)

    print(f"\nRestarting node {leader['id']}. It catches up from the others.")
    start_process(stack, leader["command"], stderr=stack.enter_context(open(leader["log"], "a")))
    show_totals(duration_s // 3)
    report, _ = load.communicate()
    if load.returncode != 0:
        sys.exit(f"spantree bench failed:\n{report}")


def run_demo() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=8000)
    parser.add_argument("--duration", type=int, default=21, help="seconds of live updates")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as stack:
        os.chdir(stack.enter_context(tempfile.TemporaryDirectory(prefix="spantree-demo-")))
        nodes = start_cluster(stack, arguments.base_port)
        show_command("generate", *WORKLOAD)
        show_command("import", "graph.csv")
        show_queries()
        run_load(stack, nodes, arguments.duration)
        print("\nDo the answers given meanwhile match a recomputation by Kruskal?", end="")
        show_command("verify", "graph.csv", "--run", "run")
        print('\nFor more time in the web console: make demo DEMO_FLAGS="--duration 300"')


if __name__ == "__main__":
    try:
        run_demo()
    except KeyboardInterrupt:
        sys.exit(130)

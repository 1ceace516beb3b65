"""Runs one `spantree node` process per node."""

import json
import shutil
import subprocess
from pathlib import Path
from typing import Any, Sequence

from api_client import ApiClient
from cluster_processes import (
    BINARY,
    Cluster,
    find_free_ports,
    remove_resume_token,
    run_command,
    wait_until,
)

MAX_NODE_COUNT = 8


class Nodes:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.base_port = find_free_ports(2 * MAX_NODE_COUNT)
        self.binary = BINARY  # Of the nodes that start from now on.
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def get_address(self, index: int) -> str:
        return f"127.0.0.1:{self.base_port + MAX_NODE_COUNT + index}"

    def get_url(self, index: int) -> str:
        return f"http://127.0.0.1:{self.base_port + index}"

    def start_node(
        self, index: int, seeds: Sequence[int], *flags: str, seeds_text: str = ""
    ) -> None:
        seeds_text = seeds_text or ",".join(map(self.get_address, seeds))
        self._start_process(index, *flags, "--seeds", seeds_text)

    def _start_process(self, index: int, *flags: str) -> None:
        command = [str(self.binary), "node", "--data-dir", f"{self.directory}/{index}", *flags]
        command += ["--http-threads", "1", "--http-port", str(self.base_port + index)]
        command += ["--peer-port", str(self.base_port + MAX_NODE_COUNT + index)]
        with (self.directory / f"{index}.log").open("w") as log_file:
            self.processes[index] = subprocess.Popen(command, stderr=log_file)

    def join_cluster(self, cluster: Cluster, node_count: int, *flags: str) -> list[int]:
        """Adds `node_count` nodes. Returns the primary count of each shard node once settled."""
        seed = cluster.run_json_command("nodes", "list")["nodes"][0]["address"]
        command = cluster.nodes[0]["command"]
        if "--cluster-name" in command:
            flags += ("--cluster-name", command[command.index("--cluster-name") + 1])
        for index in range(node_count):
            self._start_process(index, "--seeds", seed, *flags)
        arguments = ("list", "--wait", "--expect-nodes", cluster.node_count + node_count)
        entries = cluster.run_json_command("nodes", *arguments)["nodes"]
        return [entry["primary_slots"] for entry in entries if "shard" in entry["roles"]]

    def kill_node(self, index: int) -> None:
        """Also removes the node's resume token, as a power loss does."""
        self.processes[index].kill()
        self.processes[index].wait()
        remove_resume_token(self.get_address(index))

    def erase_node(self, index: int) -> None:
        self.kill_node(index)
        shutil.rmtree(self.directory / str(index))

    def wait_for_log(self, index: int, text: str) -> None:
        path = self.directory / f"{index}.log"
        wait_until(lambda: text in path.read_text(), f"{path} contains {text}")

    def run_init(self, index: int, *flags: object) -> "subprocess.CompletedProcess[str]":
        return run_command("cluster", "init", "--endpoints", self.get_url(index), *flags)

    def found_cluster(self, index: int) -> None:
        result = self.run_init(index)
        assert result.returncode == 0, result.stderr

    def administer_nodes(self, index: int, *arguments: object) -> Any:
        ApiClient([self.get_url(index)]).fetch_json("/v1/tree")
        result = run_command("nodes", *arguments, "--json", "--endpoints", self.get_url(index))
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout)["nodes"]

    def read_total_cost(self, index: int) -> Any:
        return ApiClient([self.get_url(index)]).fetch_json("/v1/tree")["total_cost"]

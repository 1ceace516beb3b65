"""A local cluster whose node processes the checker owns.

`spantree cluster up` chooses the roles and writes cluster.json. The checker then stops it and runs
each node's `command` itself, with the fault shim loaded and with proxies as the peers' addresses.
"""

import json
import os
import random
import re
import select
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

from ..recording.connections import create_connection, get_authorization_headers
from ..recording.transport import NETWORK_ERRORS
from .shim import Shim, compile_shim
from .proxy import ProxyNetwork

STARTUP_TIMEOUT_S = 60.0
PORTS_PER_NODE = 4
PORTS_PER_BLOCK = 100
BULK_IDLE_TIMEOUT_S = 0.3


def wait_until(condition: Callable[[], object], timeout_s: float) -> bool:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


_port_reservations = ExitStack()


def find_base_port(node_count: int) -> int:
    """Returns the first of enough free ports, below the range of ephemeral ports.

    A stopped node binds no port. So that concurrent checkers get other ports, this process holds
    an abstract socket for each block of ports that it uses, until it exits.
    """
    while True:
        base_port = random.randrange(10000, 20000, PORTS_PER_BLOCK)
        ports = range(base_port, base_port + PORTS_PER_NODE * node_count)
        with suppress(OSError), ExitStack() as reservations:
            for port in ports[::PORTS_PER_BLOCK]:
                reservation = reservations.enter_context(socket.socket(socket.AF_UNIX))
                reservation.bind(f"\0spantree-checker-{port}")
            for port in ports:
                socket.create_server(("127.0.0.1", port)).close()
            _port_reservations.push(reservations.pop_all())
            return base_port


@dataclass
class Node:
    index: int
    node_id: int
    roles: list[str]
    endpoint: str
    data_directory: Path
    command: list[str]
    log_path: Path
    shim: Shim
    token_directory: Path
    process: subprocess.Popen[bytes] | None = None
    is_leaving: bool = False

    def has_left(self) -> bool:
        """Returns whether the process has exited because its removal was requested."""
        if not self.is_leaving or self.is_running():
            return False
        return b"has been removed from the cluster" in self.log_path.read_bytes()[-2000:]

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def set_seeds(self, nodes: list["Node"]) -> None:
        addresses = (node.command[node.command.index("--advertise") + 1] for node in nodes)
        self.command[self.command.index("--seeds") + 1] = ",".join(addresses)

    def start_process(self) -> None:
        with self.log_path.open("ab", buffering=0) as log:
            log.write(f"checker: starting the node at {time.time():.3f}\n".encode())
            environment = {**os.environ, **self.shim.environment}
            environment["RUNTIME_DIRECTORY"] = str(self.token_directory)
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log, env=environment)

    def send_signal(self, number: signal.Signals) -> None:
        if self.process is not None:
            self.process.send_signal(number)

    def pause_process(self) -> None:
        self.send_signal(signal.SIGSTOP)
        if self.process is not None and self.is_running():
            os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def kill_process(self) -> None:
        # SIGKILL alone could interrupt the shim in the middle of an undo record.
        self.pause_process()
        if self.process is not None:
            self.process.kill()
            self.process.wait()
            self.process = None

    def remove_resume_tokens(self) -> None:
        shutil.rmtree(self.token_directory, ignore_errors=True)

    def copy_data(self, destination: Path) -> None:
        self.pause_process()
        shutil.copytree(self.data_directory, destination)
        self.send_signal(signal.SIGCONT)

    def replace_data(self, source: Path | None) -> None:
        """Kills the node, and fills its directory from `source`. None leaves it empty."""
        self.kill_process()
        shutil.rmtree(self.data_directory)
        if source is None:
            self.data_directory.mkdir()
        else:
            shutil.copytree(source, self.data_directory)

    def fetch_resource(self, target: str, method: str = "GET") -> bytes | None:
        """Returns the body, or None unless the status is 200."""
        connection = create_connection(self.endpoint, timeout_s=1)
        try:
            connection.request(method, target, headers=get_authorization_headers())
            response = connection.getresponse()
            return response.read() if response.status == 200 else None
        except NETWORK_ERRORS:
            return None
        finally:
            connection.close()


class Cluster:
    def __init__(
        self,
        directory: Path,
        token_directory: Path,
        descriptions: list[dict[str, Any]],
        founder_count: int,
    ) -> None:
        self.directory = directory
        self.network = ProxyNetwork()
        shim_library = compile_shim(directory)
        commands = [description["command"] for description in descriptions]
        self.all_nodes = [
            Node(
                index=index,
                node_id=description["id"],
                roles=description["roles"],
                endpoint=description["http"],
                data_directory=Path(description["data_dir"]),
                command=self._route_through_proxies(index, commands),
                log_path=directory.parent / f"node-{index}.log",
                shim=Shim(directory / f"shim-{index}", shim_library),
                token_directory=token_directory / str(index),
            )
            for index, description in enumerate(descriptions)
        ]
        self.nodes = self.all_nodes[:founder_count]  # Those that have started and not left.
        self.spare_nodes = self.all_nodes[founder_count:]

    def start_spare_nodes(self) -> None:
        for node in self.spare_nodes:
            node.data_directory.mkdir()
            node.start_process()
            self.nodes.append(node)

    def drop_removed_nodes(self) -> None:
        self.nodes = [node for node in self.nodes if not node.has_left()]

    def fetch_json(self, target: str, method: str = "GET", nodes: Sequence[Node] = ()) -> Any:
        """Returns the first successful response of `nodes` (default: all), or an empty object."""
        for node in nodes or self.nodes:
            if body := node.fetch_resource(target, method):
                return json.loads(body)
        return {}

    def update_nodes(self, source_nodes: Sequence[Node] = ()) -> Any:
        """Takes the ids and roles from the node table, which it returns."""
        table = self.fetch_json("/v1/admin/nodes", nodes=source_nodes)
        for entry in table.get("nodes", []):
            node = next(each for each in self.all_nodes if each.endpoint == entry["http"])
            node.node_id, node.roles = entry["id"], entry["roles"]
        return table

    def is_settled(self, node_count: int) -> bool:
        self.drop_removed_nodes()
        table = self.update_nodes()
        return bool(table.get("settled")) and len(table["nodes"]) == len(self.nodes) == node_count

    def request_removal(self, nodes: list[Node]) -> bool:
        for node in nodes:
            node.is_leaving = True
        node_ids = ",".join(str(node.node_id) for node in nodes)
        return bool(self.fetch_json(f"/v1/admin/nodes/remove?nodes={node_ids}", "POST"))

    def list_serving_forests(self) -> list[Node]:
        services = self.fetch_json("/v1/status").get("services", [])
        states = {each["node"]: each["state"] for each in services if each["role"] == "forest"}
        return [
            node for node in self.nodes if states.get(node.node_id) in ("serving", "coordinator")
        ]

    def select_nodes(self, role: str) -> list[Node]:
        return [node for node in self.nodes if role in node.roles]

    def wait_until_ready(self, timeout_s: float) -> bool:
        def is_ready() -> bool:
            self.drop_removed_nodes()
            return all(node.fetch_resource("/healthz") is not None for node in self.nodes)

        return wait_until(is_ready, timeout_s)

    def find_node_by_status(self, field: str) -> Node | None:
        """Returns the node that `field` of /v1/status names: the leader or the coordinator."""
        node_id = self.fetch_json("/v1/status").get(field)
        return next((each for each in self.nodes if each.node_id == node_id), None)

    def count_bulk_runs(self) -> int:
        logs = "".join(node.log_path.read_text(errors="replace") for node in self.nodes)
        return len(set(re.findall(r"applied the bulk run of .*", logs)))

    def _route_through_proxies(self, source: int, commands: list[list[str]]) -> list[str]:
        flags = []
        for destination, command in enumerate(commands):
            address = command[command.index("--advertise") + 1]
            if destination != source:
                port = self.network.add_route(source, destination, int(address.split(":")[1]))
                flags += ["--connect-to", f"{address}=127.0.0.1:{port}"]
        return [*commands[source], *flags]


def describe_spare_node(founder: dict[str, Any], data_directory: Path, port: int) -> dict[str, Any]:
    """Returns an entry of cluster.json for a node like `founder` that has not joined."""
    values = {
        "--data-dir": str(data_directory),
        "--http-port": str(port),
        "--peer-port": str(port + 1),
        "--advertise": f"127.0.0.1:{port + 1}",
        "--role": "auto",
    }
    command = [values.get(flag, word) for flag, word in pairwise(["", *founder["command"]])]
    url = f"{founder['http'].rpartition(':')[0]}:{port}"
    return {"id": -1, "roles": [], "http": url, "data_dir": data_directory, "command": command}


def choose_flags(generator: random.Random, choices: dict[str, tuple[str, ...]]) -> list[str]:
    return [word for flag, values in choices.items() for word in (flag, generator.choice(values))]


def choose_tuning_flags(seed: int, explicit_flags: list[str]) -> list[str]:
    """Makes checkpoints, truncation and replica replacement happen within a short run."""
    generator = random.Random(seed)
    choices: dict[str, tuple[str, ...]] = {
        "--checkpoint-interval": ("1", "1", "5"),
        "--segment-size": ("64KiB", "256KiB"),
        "--replacement-timeout": ("2", "60"),
        "--history-size": ("256KiB", "96MiB"),
        "--search": ("auto", "levels", "flat"),
        "--http-threads": ("2",),
    }
    words = choose_flags(generator, choices)
    pairs = zip(words[::2], words[1::2])
    return [word for pair in pairs if pair[0] not in explicit_flags for word in pair]


def choose_bulk_flags(seed: int) -> list[str]:
    """Lets bulk runs follow each other within seconds, and gives small ones several batches."""
    choices: dict[str, tuple[str, ...]] = {
        "--bulk-quiet-time": ("0.1",),
        "--bulk-backoff": ("0.1",),
        "--bulk-idle-timeout": (str(BULK_IDLE_TIMEOUT_S),),
        "--min-bulk-batch-updates": ("1", "30", "2000000"),
    }
    return choose_flags(random.Random(f"{seed}/bulk"), choices)


@contextmanager
def make_token_directory() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="spantree-", dir="/dev/shm") as directory:
        yield Path(directory)


@contextmanager
def run_supervisor(command: list[str], directory: Path) -> Iterator[None]:
    """Runs the `cluster up` in `command`. The `with` block starts once it is ready."""
    with (
        (directory.parent / "cluster-up.log").open("w") as log,
        make_token_directory() as token_directory,
        subprocess.Popen(
            command,
            bufsize=0,
            stdout=subprocess.PIPE,
            stderr=log,
            env={**os.environ, "RUNTIME_DIRECTORY": str(token_directory)},
        ) as process,
    ):
        assert process.stdout is not None
        try:
            line = b""
            while not line.startswith(b"ready"):
                is_readable = select.select([process.stdout], [], [], STARTUP_TIMEOUT_S)[0]
                if not is_readable or not (line := process.stdout.readline()):
                    raise ChildProcessError(f"cluster up did not print `ready`; see {log.name}")
            yield
        finally:
            process.terminate()
            process.communicate()


@contextmanager
def run_cluster(
    binary: Path,
    directory: Path,
    node_count: int,
    spare_count: int,
    base_port: int | None,
    seed: int,
    flags: list[str],
) -> Iterator[Cluster]:
    """Creates a cluster in `directory`, and its logs beside `directory`."""
    command = [str(binary), "cluster", "up", "--data-dir", str(directory)]
    command += ["--nodes", str(node_count), *choose_tuning_flags(seed, flags), *flags]
    base_port = base_port or find_base_port(node_count + spare_count)
    command += ["--base-port", str(base_port)]
    print(*command, flush=True)
    with run_supervisor(command, directory):
        descriptions = json.loads((directory / "cluster.json").read_text())["nodes"]
    for index in range(node_count, node_count + spare_count):
        port = base_port + PORTS_PER_NODE * index
        descriptions.append(describe_spare_node(descriptions[0], directory / f"node-{index}", port))
    with make_token_directory() as token_directory:
        cluster = Cluster(directory, token_directory, descriptions, node_count)
        try:
            for node in cluster.nodes:
                node.start_process()
            if not cluster.wait_until_ready(STARTUP_TIMEOUT_S):
                raise ChildProcessError(f"the nodes did not restart within {STARTUP_TIMEOUT_S} s")
            yield cluster
        finally:
            for node in cluster.nodes:
                node.kill_process()

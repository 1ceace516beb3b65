"""Runs `spantree cluster up` and the other commands as real processes."""

import itertools
import json
import os
import random
import select
import shutil
import signal
import socket
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Callable, Iterator, Optional, Sequence

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("SPANTREE_BINARY", REPOSITORY / "build/release/bin/spantree"))
# It also supports the next protocol version (tests/next_release).
NEXT_RELEASE_BINARY = BINARY.with_name("spantree_next_release")
# Release 0.2.0, which `make build-previous-release` builds from the repository's history.
PREVIOUS_RELEASE_BINARY = Path(
    os.environ.get("SPANTREE_PREVIOUS_BINARY", REPOSITORY / "build/previous-release/spantree")
)
# Only a test that fails waits this long.
TIMEOUT_S = 120.0
# Above the ports of the history checker, and below those of outgoing connections.
TEST_PORTS = range(21_000, 32_768)


def wait_until(condition: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"timeout while waiting until {description}"
        time.sleep(0.02)


def is_port_free(port: int) -> bool:
    try:
        socket.create_server(("127.0.0.1", port)).close()
    except OSError:
        return False
    return True


def iterate_ports() -> Iterator[int]:
    """Cycles through this pytest-xdist worker's share of TEST_PORTS."""
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    port_count = len(TEST_PORTS) // int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
    min_port = TEST_PORTS[port_count * worker_index]
    first_index = random.SystemRandom().randrange(port_count)
    return (min_port + index % port_count for index in itertools.count(first_index))


_ports = iterate_ports()


def find_free_ports(port_count: int) -> int:
    """Returns the first of consecutive ports. They exclude those of the preceding calls, which
    their callers may not have bound yet."""
    while True:
        ports = list(itertools.islice(_ports, port_count))
        if ports[0] <= ports[-1] and all(map(is_port_free, ports)):
            return ports[0]


def run_command(*arguments: object, binary: Path = BINARY) -> "subprocess.CompletedProcess[str]":
    command = [str(argument) for argument in (binary, *arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)


def is_process_running(pid: int) -> bool:
    return Path(f"/proc/{pid}").exists()


def remove_resume_token(peer_address: str) -> None:
    directory = os.environ.get("RUNTIME_DIRECTORY", f"/dev/shm/spantree-{os.geteuid()}")
    for path in Path(directory).glob(f"resume-token-*-{peer_address}"):
        path.unlink()


def copy_as_disk_image(source: Path, destination: Path) -> Path:
    """Copies a data directory for restore_disk_image."""

    def copy_file(source_file: str, destination_file: str) -> None:
        # A hard link keeps the file's identity. These files never change in place.
        if Path(source_file).parent.name == "gateway" or source_file.endswith(".checkpoint"):
            os.link(source_file, destination_file)
        else:
            shutil.copy2(source_file, destination_file)

    shutil.copytree(source, destination, copy_function=copy_file, dirs_exist_ok=True)
    return destination


def restore_disk_image(image: Path, data_directory: Path) -> None:
    """The directories keep their inodes too, as with a block-level image."""
    for path in list(data_directory.rglob("*")):
        if not path.is_dir():
            path.unlink()
    copy_as_disk_image(image, data_directory)


class Cluster:
    def __init__(self, directory: Path, node_count: int, flags: Sequence[str] = ()) -> None:
        self.directory = directory
        self.node_count = node_count
        self.flags = flags
        self.base_port = find_free_ports(4 * node_count)
        self.nodes: list[dict[str, Any]] = []
        self.ready_line = ""
        self._supervisor: Optional[subprocess.Popen[str]] = None
        self._restarted_processes: dict[int, subprocess.Popen[bytes]] = {}

    @property
    def endpoints(self) -> list[str]:
        return [node["http"] for node in self.nodes]

    def start(self, binary: Path = BINARY) -> None:
        command = [str(binary), "cluster", "up", "--data-dir", str(self.directory)]
        command += ["--nodes", str(self.node_count), "--base-port", str(self.base_port)]
        self._supervisor = subprocess.Popen(
            [*command, *self.flags], stdout=subprocess.PIPE, text=True
        )
        output = self._supervisor.stdout
        assert output and select.select([output], [], [], TIMEOUT_S)[0], "no ready line"
        self.ready_line = output.readline()
        assert self.ready_line.startswith("ready")
        self.nodes = json.loads((self.directory / "cluster.json").read_text())["nodes"]

    def stop(self, signal_number: int = signal.SIGTERM) -> Optional[int]:
        """Stops all nodes and returns the exit status of `cluster up`, if that was running."""
        for node_id in list(self._restarted_processes):
            self.kill_node(node_id)
        supervisor, self._supervisor = self._supervisor, None
        if supervisor is None:
            return None
        supervisor.send_signal(signal_number)
        supervisor.communicate(timeout=TIMEOUT_S)
        return supervisor.returncode

    def signal_supervisor(self, signal_number: int) -> None:
        assert self._supervisor
        self._supervisor.send_signal(signal_number)

    def stop_node(self, node_id: int, signal_number: int = signal.SIGTERM) -> None:
        if process := self._restarted_processes.pop(node_id, None):
            process.send_signal(signal_number)
            process.wait()
        else:
            pid = self.nodes[node_id]["pid"]
            os.kill(pid, signal_number)
            wait_until(lambda: not is_process_running(pid), f"node {node_id} has ended")

    def kill_node(self, node_id: int) -> None:
        """Also removes the node's resume token, as a power loss does."""
        self.stop_node(node_id, signal.SIGKILL)
        command = self.nodes[node_id]["command"]
        remove_resume_token(command[command.index("--advertise") + 1])

    @contextmanager
    def pause_node(self, node_id: int) -> Iterator[None]:
        os.kill(self.nodes[node_id]["pid"], signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(self.nodes[node_id]["pid"], signal.SIGCONT)

    def restart_node(self, node_id: int, *flags: str) -> None:
        node = self.nodes[node_id]
        with open(node["log"], "ab") as log_file:
            process = subprocess.Popen([*node["command"], *flags], stderr=log_file)
        self._restarted_processes[node_id] = process
        node["pid"] = process.pid

    def restart_with_binary(self, node_id: int, binary: Path) -> None:
        self.nodes[node_id]["command"][0] = str(binary)
        self.restart_node(node_id)

    def empty_data_directory(self, node_id: int) -> None:
        shutil.rmtree(self.nodes[node_id]["data_dir"])
        os.mkdir(self.nodes[node_id]["data_dir"])

    def recover_nodes(self, node_ids: Sequence[int]) -> None:
        """Starts these stopped nodes as a new generation."""
        plan_path = self.directory / "recovery.plan"
        directories = [self.nodes[node_id]["data_dir"] for node_id in node_ids]
        for arguments in (["plan", "--output"], ["apply"]):
            result = run_command("recover", *arguments, plan_path, *directories)
            assert result.returncode == 0, result.stderr
        for node_id in node_ids:
            self.restart_node(node_id)

    def read_logs(self) -> str:
        return "".join(path.read_text() for path in sorted(self.directory.glob("node-*.log")))

    def run_client_command(self, *arguments: object) -> "subprocess.CompletedProcess[str]":
        return run_command(*arguments, "--endpoints", ",".join(self.endpoints))

    def run_json_command(self, *arguments: object) -> Any:
        result = self.run_client_command(*arguments, "--json")
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout)

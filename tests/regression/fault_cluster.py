"""Runs one process per node behind fault_proxy.py, and injects process, network and disk faults.

A cluster uses the ports base_port to base_port + 2 * max_node_count.
"""

import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cluster_processes import TIMEOUT_S, run_command
from fault_proxy import get_route_host

NOT_SENT = -1  # The connection failed before the request was sent.
NO_RESPONSE = 0  # The request may have reached the node.


def send_request(port, target, body=None, timeout_s=7.0, headers=None, method=None):
    """Returns (status, body). A body other than JSON is returned as {"version", "csv"}."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_s)
    try:
        try:
            connection.connect()
        except OSError as error:
            return NOT_SENT, repr(error)
        payload = body if body is None or isinstance(body, (str, bytes)) else json.dumps(body)
        method = method or ("GET" if body is None else "POST")
        connection.request(method, target, payload, {"Connection": "close", **(headers or {})})
        response = connection.getresponse()
        text = response.read().decode()
        if text.startswith("{"):
            return response.status, json.loads(text)
        version = int(response.headers.get("Spantree-Version", -1))
        return response.status, {"version": version, "csv": text}
    except (OSError, http.client.HTTPException) as error:
        return NO_RESPONSE, repr(error)
    finally:
        connection.close()


def poll_until(predicate, timeout_s):
    """Returns the first truthy result of `predicate`, or None after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(0.1)
    return None


def wait_for_result(predicate, description):
    """Returns the first truthy result of `predicate`. Only a failing test reaches the timeout."""
    result = poll_until(predicate, TIMEOUT_S)
    assert result, f"timeout while waiting until {description}"
    return result


def list_read_targets(path, min_version):
    """The local read is first, since a linearizable one would raise the node's version floor."""
    return [
        f"{path}?consistency={consistency}&min_version={min_version}"
        for consistency in ("local", "linearizable")
    ]


def make_put(link_id, site_a, site_b, cost):
    return {"op": "put", "link_id": link_id, "site_a": site_a, "site_b": site_b, "cost": str(cost)}


class FaultCluster:
    """Nodes are named by their index, which need not be their id."""

    def __init__(
        self,
        binary,
        base_port,
        directory,
        node_count,
        flags=(),
        max_node_count=None,
        uses_proxy=True,
    ):
        """Without `uses_proxy`, peers connect directly: faster, but without network faults."""
        self.binary = str(binary)
        self.base_port = base_port
        self.directory = Path(directory)
        self.directory.mkdir(parents=True, exist_ok=True)
        self.max_node_count = max_node_count or node_count
        self.members = set(range(node_count))
        self.seeds = list(range(min(3, node_count)))
        self.founding_flags = ["--expect-nodes", node_count, "--founding-delay", "0.2"]
        self.thread_flags = ["--cores", 1, "--http-threads", 1, "--compute-threads", 2]
        self.flags = list(flags)
        self.node_flags = {}
        self.environments = {}
        self.token_directory = tempfile.TemporaryDirectory(prefix="spantree-", dir="/dev/shm")
        self.command_prefixes = {}
        self.is_founded = False
        self.plan_path = self.directory / "recovery.plan"
        self.processes = {}
        self.paused_nodes = set()
        self.modes = {}
        self.proxy = None
        if uses_proxy:
            command = [sys.executable, Path(__file__).with_name("fault_proxy.py")]
            command += [str(base_port), str(self.max_node_count)]
            self.proxy = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
            )
            self.set_modes({})

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.kill_nodes(list(self.processes))
        self.token_directory.cleanup()
        if self.proxy:
            self.proxy.kill()
            self.proxy.communicate()

    def get_http_port(self, node):
        return self.base_port + 1 + node

    def get_peer_port(self, node):
        return self.base_port + 1 + self.max_node_count + node

    def get_address(self, node):
        return f"127.0.0.1:{self.get_peer_port(node)}"

    def get_endpoints(self, nodes=None):
        nodes = sorted(self.members) if nodes is None else nodes
        return ",".join(f"127.0.0.1:{self.get_http_port(node)}" for node in nodes)

    def get_data_directory(self, node):
        return self.directory / f"node-{node}"

    def get_runtime_directory(self, node):
        """It holds the node's resume token."""
        return f"{self.token_directory.name}/{node}"

    def read_log(self, node):
        return (self.directory / f"node-{node}.log").read_text(errors="replace")

    # Processes

    def start_nodes(self, nodes, extra_flags=()):
        for node in nodes:
            if node in self.processes:
                continue
            command = [*self.command_prefixes.get(node, ()), self.binary, "node"]
            command += ["--data-dir", self.get_data_directory(node)]
            command += ["--http-port", self.get_http_port(node)]
            command += ["--peer-port", self.get_peer_port(node)]
            command += ["--advertise", self.get_address(node)]
            command += ["--seeds", ",".join(map(self.get_address, self.seeds))]
            command += [*self.thread_flags, *self.founding_flags, *self.flags]
            command += [*self.node_flags.get(node, ()), *extra_flags]
            for peer in set(range(self.max_node_count)) - {node} if self.proxy else ():
                route = f"{get_route_host(node, peer)}:{self.base_port}"
                command += ["--connect-to", f"{self.get_address(peer)}={route}"]
            with open(self.directory / f"node-{node}.log", "a") as log_file:
                self.processes[node] = subprocess.Popen(
                    list(map(str, command)),
                    stdin=subprocess.DEVNULL,
                    stdout=log_file,
                    stderr=log_file,
                    env={
                        **os.environ,
                        "RUNTIME_DIRECTORY": self.get_runtime_directory(node),
                        **self.environments.get(node, {}),
                    },
                )

    def found_cluster(self, node):
        """Runs `cluster init`, unless it has run before."""
        if not self.is_founded:
            result = self.run_command("cluster", "init", nodes=[node])
            assert result.returncode == 0, result.stderr
        self.is_founded = True

    def start_and_wait(self, nodes):
        self.start_nodes(nodes)
        self.found_cluster(min(nodes))
        wait_for_result(lambda: self.are_nodes_ready(nodes), f"nodes {list(nodes)} are ready")

    def kill_processes(self, nodes, signal_number=signal.SIGKILL):
        """The machines keep running, and so keep the resume tokens."""
        processes = [self.processes.pop(node) for node in list(nodes) if node in self.processes]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.send_signal(signal.SIGCONT)
            process.wait()
        self.paused_nodes -= set(nodes)

    def kill_nodes(self, nodes, signal_number=signal.SIGKILL):
        """Also removes the resume tokens, as a reboot or a power loss does. Unsynced data stays."""
        nodes = list(nodes)
        self.kill_processes(nodes, signal_number)
        for node in nodes:
            shutil.rmtree(self.get_runtime_directory(node), ignore_errors=True)

    def pause_node(self, node):
        """Returns once all threads of the node have stopped."""
        if node in self.processes and self.processes[node].poll() is None:
            self.processes[node].send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, self.processes[node].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            self.paused_nodes.add(node)

    def resume_node(self, node):
        if node in self.processes:
            self.processes[node].send_signal(signal.SIGCONT)
        self.paused_nodes.discard(node)

    def list_exited_nodes(self):
        """Returns the exit status of each node that has ended by itself."""
        statuses = {node: process.poll() for node, process in self.processes.items()}
        return {node: status for node, status in statuses.items() if status is not None}

    # Network and disk faults

    def set_modes(self, modes):
        """Replaces all network faults; `modes` maps (source, destination) to a proxy mode."""
        self.modes = modes
        command = {
            "targets": {node: self.get_peer_port(node) for node in range(self.max_node_count)},
            "modes": {f"{pair[0]},{pair[1]}": mode for pair, mode in modes.items()},
        }
        print(json.dumps(command), file=self.proxy.stdin, flush=True)
        assert self.proxy.stdout.readline(), f"the proxy on port {self.base_port} has exited"

    def add_partition(self, sources, destinations, mode="drop", is_one_way=False):
        pairs = [(a, b) for a in sources for b in destinations if a != b]
        pairs += [] if is_one_way else [(b, a) for a, b in pairs]
        self.set_modes({**self.modes, **dict.fromkeys(pairs, mode)})

    def copy_disk(self, node, name, copy_directory=shutil.copytree):
        """Returns a crash-consistent copy of the data directory, taken while the node is paused."""
        was_paused = node in self.paused_nodes
        self.pause_node(node)
        try:
            return copy_directory(self.get_data_directory(node), self.directory / name)
        finally:
            if not was_paused:
                self.resume_node(node)

    def replace_disk(self, node, source_directory=None, copy_directory=shutil.copytree):
        """Kills the node, then empties its data directory or restores `source_directory`."""
        self.kill_nodes([node])
        shutil.rmtree(self.get_data_directory(node), ignore_errors=True)
        if source_directory:
            copy_directory(source_directory, self.get_data_directory(node))

    def set_library_faults(self, node, **variables):
        """Selects faults of fault_library.c for the later starts of `node`."""
        self.environments[node] = {
            "LD_PRELOAD": str(build_fault_library(self.directory)),
            "DATA_DIRECTORY": str(self.get_data_directory(node)),
            **{name: str(value) for name, value in variables.items()},
        }

    # Offline recovery

    def plan_recovery(self, survivors, *flags):
        """Kills `survivors`, and replaces the file `plan_path`."""
        self.kill_nodes(survivors)
        self.plan_path.unlink(missing_ok=True)
        directories = map(self.get_data_directory, survivors)
        return run_command("recover", "plan", *directories, "--output", self.plan_path, *flags)

    def apply_plan(self, node):
        return run_command("recover", "apply", self.plan_path, self.get_data_directory(node))

    def recover_nodes(self, survivors, *flags, waits=True):
        """Restarts `survivors` as a new generation. Returns the report of `recover plan`."""
        plan = self.plan_recovery(survivors, *flags)
        for result in (plan, *map(self.apply_plan, survivors)):
            assert result.returncode == 0, result.stderr
        (self.start_and_wait if waits else self.start_nodes)(survivors)
        return plan.stdout

    def recover_beside_nodes(self, survivors, running_nodes):
        """The proxy cuts off only peers, so a pause hides `running_nodes` from the command."""
        for node in running_nodes:
            self.pause_node(node)
        report = self.recover_nodes(survivors)
        for node in running_nodes:
            self.resume_node(node)
        return report

    def rejoin_node(self, node):
        """The remedy for a node that has missed a recovery."""
        self.replace_disk(node)
        self.start_and_wait([node])

    def wait_for_recovery_refusal(self, node):
        """`node` has missed a recovery, and its generation has no leader."""

        def is_refused():
            status, body = self.send_request(node, "/v1/tree")
            assert status != 200, f"node {node} answers a linearizable read: {body}"
            return "has been recovered as generation" in str(body)

        wait_for_result(is_refused, f"node {node} reports the recovery")

    def wait_for_generation_contact(self, nodes):
        wait_for_result(
            lambda: any("this node is of generation" in self.read_log(node) for node in nodes),
            f"one of the nodes {nodes} has heard of another generation",
        )

    def assert_former_generation_refuses_writes(self, node):
        """The generation of `node` has a leader, and has met its successor."""
        wait_for_result(
            lambda: "refuses writes" in str(self.fetch_json(node, "/v1/status")["problems"]),
            f"node {node} reports the recovery",
        )

        def is_refused():
            status, body = self.send_updates(node, make_put(99, 99, 100, 1))
            assert status != 200
            return status == 503 and "this generation refuses writes" in str(body)

        wait_for_result(is_refused, f"node {node} names the recovery")

    # Single attempts

    def send_request(self, node, target, body=None, timeout_s=7.0, **options):
        return send_request(self.get_http_port(node), target, body, timeout_s, **options)

    def send_updates(self, node, *updates):
        return self.send_request(node, "/v1/updates", {"updates": updates})

    def make_command(self, *arguments, nodes=None):
        return [self.binary, *map(str, arguments), "--endpoints", self.get_endpoints(nodes)]

    def run_command(self, *arguments, nodes=None, timeout_s=TIMEOUT_S, **options):
        command = self.make_command(*arguments, nodes=nodes)
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout_s, **options)

    def list_nodes(self):
        """Returns the admin node table keyed by node index, or None if no node answers."""
        for node in sorted(set(self.processes) - self.paused_nodes):
            status, body = self.send_request(node, "/v1/admin/nodes", timeout_s=2)
            if status == 200:
                indices = {self.get_address(index): index for index in range(self.max_node_count)}
                return {
                    indices[entry["address"]]: {**entry, "settled": body["settled"]}
                    for entry in body["nodes"]
                }
        return None

    def get_log_members(self):
        return {node for node, entry in (self.list_nodes() or {}).items() if entry["log_member"]}

    def are_nodes_ready(self, nodes):
        return all(self.send_request(node, "/healthz", timeout_s=2)[0] == 200 for node in nodes)

    # Requests that are repeated until they succeed

    def fetch_json(self, node, target="/v1/tree", body=None):
        def try_request():
            status, reply = self.send_request(node, target, body)
            return status == 200 and [reply]

        return wait_for_result(try_request, f"node {node} answers {target}")[0]

    def put_link(self, node, link_id, cost=1):
        """Puts a link from site `link_id` to `link_id` + 1. A repetition takes another version."""
        update = make_put(link_id, link_id, link_id + 1, cost)
        return self.fetch_json(node, "/v1/updates", {"updates": [update]})["version"]

    def put_link_at_all_nodes(self, link_id):
        """Returns once the log of every member has the link. The log must not be truncated."""
        version = self.put_link(min(self.processes), link_id)
        # A member appends entries in order, and a session id occurs in no earlier one.
        session = int(self.fetch_json(min(self.processes), "/v1/sessions", {})["session"])
        for node in wait_for_result(self.get_log_members, "a node lists the members"):
            directory = self.get_data_directory(node)
            wait_for_result(
                lambda: any(
                    session.to_bytes(8, "little") in path.read_bytes()
                    for path in directory.glob("log/segment-*")
                ),
                f"node {node} has stored link {link_id}",
            )
        return version

    def list_link_ids(self, node, link_ids):
        """Returns those of `link_ids` that a linearizable read finds."""
        return [each for each in link_ids if self.fetch_json(node, f"/v1/links/{each}")["link"]]

    def find_leader(self, node):
        """Returns the index of the log leader that `node` reports."""
        leader_id = self.fetch_json(node, "/v1/status")["leader"]
        table = wait_for_result(self.list_nodes, "a node lists the nodes")
        return next(index for index, entry in table.items() if entry["id"] == leader_id)

    def wait_until_settled(self, nodes=None):
        """Returns the node table once it lists exactly `nodes`, and no replica or member moves."""
        nodes = self.members if nodes is None else set(nodes)

        def get_settled_table():
            table = self.list_nodes() or {}
            return set(table) == nodes and table[min(nodes)]["settled"] and table

        return wait_for_result(get_settled_table, f"nodes {sorted(nodes)} are settled")


def build_fault_library(output_directory):
    path = Path(output_directory) / "fault_library.so"
    if not path.exists():
        source = Path(__file__).with_name("fault_library.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-o", path, source, "-ldl"], check=True)
    return path

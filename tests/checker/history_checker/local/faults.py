"""The seeded fault schedule. At most one node lacks its data at any time."""

import random
import shutil
import signal
import time
from collections.abc import Callable, Iterable
from itertools import product

from ..checks.availability import FRESHNESS_LIMIT_S, REFUSAL_LIMIT_S
from ..checks.during_faults import NO_EPOCH_FAULT, NO_MAJORITY_FAULT
from ..checks.periods import DEFAULT_SETTLE_S, MAX_RECOVERY_S
from ..history import FOREST_EVENT, Fault
from .cluster import Cluster, Node

HEALTHY_PERIOD_S = DEFAULT_SETTLE_S + FRESHNESS_LIMIT_S + 2
LEADER_ONLY_KINDS = ("partition_slow_clock", "old_disk_election")


class FaultInjector:
    """Each `_inject_*` method applies a fault and waits. `_repair_cluster` ends every fault."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.faults: list[Fault] = []
        self.events: list[Fault] = []
        self.unexpected_exits: list[str] = []
        self._pending_kinds: list[str] = []
        self._cluster = cluster
        self._generator = random.Random(seed)

    def record_event(self, kind: str, nodes: list[Node], start: float) -> None:
        target = " ".join(str(node.index) for node in nodes)
        self.events.append(Fault(start, time.time(), kind, target))

    def wait_before_faults(self) -> None:
        time.sleep(HEALTHY_PERIOD_S - DEFAULT_SETTLE_S)

    def inject_faults(self, kinds: list[str], duration_s: float) -> None:
        """Injects `kinds` in shuffled rounds, with a healthy period after every third fault."""
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            self._pending_kinds = self._pending_kinds or self._generator.sample(kinds, len(kinds))
            if not self._run_fault(self._pending_kinds.pop()):
                break  # The final healthy period makes the checks report it.
            time.sleep(HEALTHY_PERIOD_S if len(self.faults) % 3 == 0 else 0.5)

    def wait_after_faults(self) -> None:
        time.sleep(HEALTHY_PERIOD_S)
        self._record_unexpected_exits()

    def _run_fault(self, kind: str) -> bool:
        """Returns whether the cluster has recovered."""
        self._record_unexpected_exits()
        self._cluster.update_nodes()
        forest_nodes = self._cluster.list_serving_forests()
        field = self._generator.choice(("leader", "leader", "coordinator", None))
        if kind in LEADER_ONLY_KINDS:
            field = "leader"
        random_node = self._generator.choice(self._cluster.nodes)
        node = (self._cluster.find_node_by_status(field) if field else None) or random_node
        start = time.time()
        INJECTIONS[kind](self, node)
        target = "all" if kind.endswith("_all") else f"{node.index} {field or 'random'}"
        self.faults.append(Fault(start, time.time(), kind, target))
        print(f"{start:.3f} {kind} {target}", flush=True)
        self._repair_cluster()
        is_ready = self._cluster.wait_until_ready(MAX_RECOVERY_S)
        remaining_nodes = [
            each for each in self._cluster.list_serving_forests() if each in forest_nodes
        ]
        self.record_event(FOREST_EVENT, remaining_nodes, start)
        return is_ready

    def _record_unexpected_exits(self) -> None:
        self._cluster.drop_removed_nodes()
        for node in self._cluster.nodes:
            if node.process is not None and not node.is_running() and not node.has_left():
                self.record_exit(node)

    def record_exit(self, node: Node) -> None:
        assert node.process is not None
        self.unexpected_exits.append(f"exit status {node.process.returncode}; see {node.log_path}")
        node.process = None

    def _repair_cluster(self) -> None:
        self._record_unexpected_exits()
        self._cluster.network.set_blocked_pairs([])
        for node in self._cluster.nodes:
            node.shim.stop_fault("slow_sync")
            if node.is_running():
                node.send_signal(signal.SIGCONT)
            else:
                node.start_process()

    def _wait_during_fault(self) -> None:
        time.sleep(self._generator.uniform(1.0, 3.0))

    def isolate_nodes(self, nodes: Iterable[Node], one_way: bool = False) -> None:
        inside = {node.index for node in nodes}
        outside = set(range(len(self._cluster.all_nodes))) - inside
        directions = [product(inside, outside), product(outside, inside)]
        if one_way:
            directions = [self._generator.choice(directions)]
        self._cluster.network.set_blocked_pairs(pair for pairs in directions for pair in pairs)

    def _cut_power(self, nodes: list[Node]) -> None:
        # Slow syncs make it likely that some writes are unsynced at the instant of the loss.
        for node in nodes:
            node.shim.start_fault("slow_sync")
        time.sleep(0.5)
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
        for node in nodes:
            node.kill_process()
            node.remove_resume_tokens()
            node.shim.drop_unsynced_writes(self._generator)

    def _copy_data(self, node: Node) -> None:
        node.copy_data(self._cluster.directory / "old-data")

    def _replace_data(self, node: Node) -> None:
        """Kills `node`, and gives it the last copy of its data, or no data if there is no copy."""
        node.kill_process()
        if self._generator.random() < 0.5:  # Otherwise the token reveals the rollback.
            node.remove_resume_tokens()
        old_data = self._cluster.directory / "old-data"
        if old_data.exists():
            node.replace_data(old_data)
            shutil.rmtree(old_data)
        elif not node.is_leaving:  # Once removed, it would join as a new node.
            node.replace_data(None)

    def _inject_kill(self, node: Node) -> None:
        node.kill_process()
        self._wait_during_fault()

    def _inject_kill_all(self, _: Node) -> None:
        for node in self._cluster.nodes:
            node.kill_process()

    def _inject_kill_pair(self, node: Node) -> None:
        """Kills a second node during the failover that the first one causes."""
        node.kill_process()
        time.sleep(self._generator.uniform(0, 0.5))
        self._generator.choice(
            [each for each in self._cluster.nodes if each is not node]
        ).kill_process()
        self._wait_during_fault()

    def _inject_kill_in_recovery(self, node: Node) -> None:
        for _ in range(4):
            node.kill_process()
            node.shim.drop_unsynced_writes(self._generator)
            node.start_process()
            time.sleep(self._generator.uniform(0, 0.4))

    def _inject_clock_skew(self, node: Node) -> None:
        for name in self._generator.sample(("clock_ahead", "clock_behind"), 2):
            node.shim.start_fault(name)
            time.sleep(1)
            node.shim.stop_fault(name)

    def _inject_bit_flip(self, node: Node) -> None:
        node.kill_process()
        self._flip_bit(node)

    def _inject_bit_flip_running(self, node: Node) -> None:
        """The scrub or a reader may find the bit. Otherwise the restart does."""
        node.pause_process()
        self._flip_bit(node)
        node.send_signal(signal.SIGCONT)
        time.sleep(self._generator.uniform(2.0, 7.0))
        self._record_unexpected_exits()
        node.kill_process()

    def _flip_bit(self, node: Node) -> None:
        # The top level holds the lock and the identity, without which a node must not start.
        paths = [path for path in node.data_directory.glob("*/**/*") if path.is_file()]
        if paths := sorted(path for path in paths if path.stat().st_size > 0):
            path = self._generator.choice(paths)
            content = bytearray(path.read_bytes())
            offset = self._generator.randrange(len(content))
            content[offset] ^= 1 << self._generator.randrange(8)
            path.write_bytes(content)
            print(f"flipped a bit at offset {offset} of {len(content)} in {path}")

    def _inject_pause(self, node: Node) -> None:
        node.pause_process()
        self._wait_during_fault()

    def _inject_pause_long(self, node: Node) -> None:
        node.pause_process()
        time.sleep(self._generator.uniform(4.0, 10.0))

    def _inject_pause_forests(self, _: Node) -> None:
        for node in self._cluster.select_nodes("forest"):
            node.pause_process()
        time.sleep(3)

    def _inject_partition(self, node: Node) -> None:
        self.isolate_nodes([node])
        self._wait_during_fault()

    def _inject_partition_one_way(self, node: Node) -> None:
        self.isolate_nodes([node], one_way=True)
        self._wait_during_fault()

    def _inject_partition_slow_clock(self, node: Node) -> None:
        """An isolated leader whose timeouts do not expire keeps leading beside its successor."""
        # A forest replica on its side lets it answer reads, which it must not do.
        forest_nodes = [
            each for each in self._cluster.select_nodes("forest") if "log" not in each.roles
        ]
        node.shim.start_fault("slow_clock")
        self.isolate_nodes([node, *forest_nodes[:1]])
        time.sleep(3)
        node.shim.stop_fault("slow_clock")

    def _inject_partition_half(self, node: Node) -> None:
        others = [other for other in self._cluster.nodes if other is not node]
        self.isolate_nodes([node, *self._generator.sample(others, max(0, len(others) // 2 - 1))])
        self._wait_during_fault()

    def _inject_partition_partial(self, node: Node) -> None:
        """Separates `node` from some of the others, in one direction or both."""
        others = [other.index for other in self._cluster.nodes if other is not node]
        peers = self._generator.sample(others, self._generator.randint(1, max(1, len(others) - 1)))
        directions = [product([node.index], peers), product(peers, [node.index])]
        directions = self._generator.sample(directions, self._generator.randint(1, 2))
        self._cluster.network.set_blocked_pairs(pair for pairs in directions for pair in pairs)
        time.sleep(3)

    def _block_random_pairs(self) -> None:
        probability = self._generator.choice((0.1, 0.3, 0.6))
        indexes = range(len(self._cluster.all_nodes))
        self._cluster.network.set_blocked_pairs(
            pair for pair in product(indexes, indexes) if self._generator.random() < probability
        )
        time.sleep(self._generator.uniform(0.1, 1.0))

    def _inject_partition_flapping(self, _: Node) -> None:
        for _step in range(6):
            self._block_random_pairs()

    def _inject_kill_in_partition(self, node: Node) -> None:
        """Pauses one node and cuts the power of `node`, while either may be a relay."""
        self._block_random_pairs()
        self._generator.choice(self._cluster.nodes).pause_process()
        self._cut_power([node])
        self._block_random_pairs()
        node.start_process()
        self._wait_during_fault()

    def _inject_partition_all(self, _: Node) -> None:
        indexes = range(len(self._cluster.all_nodes))
        self._cluster.network.set_blocked_pairs(product(indexes, indexes))
        time.sleep(REFUSAL_LIMIT_S + 1)

    def _inject_power_loss(self, node: Node) -> None:
        self._cut_power([node])

    def _inject_power_loss_all(self, _: Node) -> None:
        self._cut_power(self._cluster.nodes)

    def _inject_empty_disk(self, node: Node) -> None:
        self._replace_data(node)

    def _inject_old_disk(self, node: Node) -> None:
        self._copy_data(node)
        self._wait_during_fault()
        self._replace_data(node)

    def _inject_old_disk_election(self, leader: Node) -> None:
        """Commits on a bare majority, rolls one of them back, and joins it to the minority."""
        followers = [node for node in self._cluster.select_nodes("log") if node is not leader]
        node, *minority = self._generator.sample(followers, len(followers) // 2 + 1)
        if self._generator.random() < 0.7:
            self._copy_data(node)
        self.isolate_nodes(minority)
        self._wait_during_fault()
        self._replace_data(node)
        log_nodes = self._cluster.select_nodes("log")
        self.isolate_nodes(each for each in log_nodes if each not in (node, *minority))
        node.start_process()
        time.sleep(4)

    def _inject_slow_disk(self, node: Node) -> None:
        node.shim.start_fault("slow_sync")
        self._wait_during_fault()

    def _fail_disk(self, node: Node, name: str) -> None:
        """The node may exit. An operator restarts it once the disk works again."""
        node.shim.start_fault(name)
        self._wait_during_fault()
        node.kill_process()
        node.shim.drop_unsynced_writes(self._generator)
        node.shim.stop_fault(name)

    def _inject_full_disk(self, node: Node) -> None:
        self._fail_disk(node, "full")

    def _inject_failed_sync(self, node: Node) -> None:
        self._fail_disk(node, "failed_sync")


INJECTIONS: dict[str, Callable[[FaultInjector, Node], None]] = {
    name.removeprefix("_inject_"): method
    for name, method in vars(FaultInjector).items()
    if name.startswith("_inject_")
}
assert NO_MAJORITY_FAULT in INJECTIONS and NO_EPOCH_FAULT in INJECTIONS
# The first needs separate forest nodes, and the others would take too much of a short run.
OPTIONAL_KINDS = (
    NO_EPOCH_FAULT,
    "pause_long",
    "partition_partial",
    "partition_flapping",
    "kill_in_partition",
    "bit_flip_running",
)
DEFAULT_KINDS = [kind for kind in INJECTIONS if kind not in OPTIONAL_KINDS]

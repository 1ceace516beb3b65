"""A seeded schedule that changes the log's members while outdated disks return.

Each round copies all data directories, changes the members, restarts the members of an earlier
list from outdated directories, and then starts all nodes.
"""

import random
import time
from collections import Counter
from collections.abc import Callable, Iterable
from typing import Any

from ..checks.during_faults import LOST_LOG_FAULT
from ..checks.periods import MAX_RECOVERY_S
from ..checks.report import Report
from ..history import JOIN_EVENT, ROLLBACK_EVENT, Fault
from .cluster import Cluster, Node, wait_until
from .disks import (
    DiskFault,
    FaultModel,
    Snapshot,
    find_slot_replicas,
    take_snapshot,
    truncate_log_file,
)
from .faults import HEALTHY_PERIOD_S, FaultInjector

MEMBER_CHANGE_FAULT = "member_change"
REMOVED_EXIT_STATUS = 3
MIN_NODE_COUNT = 3
MIN_NODE_COUNT_FOR_FIVE_MEMBERS = 7
# Exceeds the 1.5 s before a recovery election plus the time to acknowledge a write.
OUTDATED_PERIOD_S = 5.0
SLOT_MOVE_TIMEOUT_S = 5.0
MEMBER_LIST_CHANGES = "changes of the log's member list"
RECOVERY_ELECTIONS = "recovery elections after all members were killed"
OLD_DISKS = f"{DiskFault.OLD.value} disks"


class ProgressTimeout(Exception):
    pass


class MemberChangeSchedule:
    def __init__(self, cluster: Cluster, injector: FaultInjector, seed: int) -> None:
        self._cluster = cluster
        self._injector = injector
        self._generator = random.Random(f"{seed}/members")
        self._snapshots: list[Snapshot] = []
        self._entries: dict[int, Any] = {}  # The last node table, by node index.
        self._log_members: set[int] = set()
        self._removed_ids: set[int] = set()
        self._observation_counts: Counter[str] = Counter()
        self._timeout: ProgressTimeout | None = None
        # The state of the current round:
        self._stored_ids: dict[int, int] = {}  # The node id in each nonempty data directory.
        self._offline_nodes: list[Node] = []  # Killed or partitioned by the member change.
        self._drained_nodes: list[Node] = []
        self._is_worst_case = False  # No returning disk shows that the members have changed.
        self._is_change_incomplete = False
        self._needs_recovery_election = False

    def run_rounds(self, duration_s: float) -> None:
        deadline = time.monotonic() + duration_s
        try:
            self._wait_until_settled()
            while time.monotonic() < deadline:
                self._run_round()
                time.sleep(HEALTHY_PERIOD_S if len(self._snapshots) % 3 == 0 else 0)
        except ProgressTimeout as timeout:
            self._timeout = timeout

    def report_results(self, report: Report) -> None:
        report.expect("member_changes_complete", self._timeout is None, str(self._timeout))
        report.note_counts.update(self._observation_counts)
        required_names = [RECOVERY_ELECTIONS, OLD_DISKS]
        if self._cluster.spare_nodes or len(self._cluster.nodes) > MIN_NODE_COUNT:
            required_names.append(MEMBER_LIST_CHANGES)
        for name in required_names:
            if not self._observation_counts[name]:
                report.inconclusive_reasons.append(f"the run had no {name}")

    def _run_round(self) -> None:
        start = time.time()
        term = self._fetch_term()
        self._offline_nodes, self._drained_nodes = [], []
        self._is_change_incomplete = self._needs_recovery_election = False
        self._is_worst_case = not self._snapshots or self._generator.random() < 0.25
        try:
            directory = self._cluster.directory / f"snapshot-{len(self._snapshots)}"
            self._snapshots.append(take_snapshot(directory, self._cluster.nodes, self._log_members))
            self._snapshots[-1].min_log_member_count = self._count_required_members()
            self._stored_ids = dict(self._snapshots[-1].node_ids)
            self._print_step(f"{directory.name} with log members", self._list_members())
            self._change_members()
            if self._can_lose_log() and self._generator.random() < 0.25:
                self._lose_log()
            else:
                self._return_outdated_disks()
            self._repair_cluster()
        finally:
            self._injector.faults.append(Fault(start, time.time(), MEMBER_CHANGE_FAULT, "all"))
        if self._needs_recovery_election and self._fetch_term() > term:
            self._observation_counts[RECOVERY_ELECTIONS] += 1

    def _print_step(self, description: str, nodes: Iterable[Node]) -> None:
        print(f"{time.time():.3f} {description}", *(node.index for node in nodes), flush=True)

    def _wait_for_progress(self, condition: Callable[[], object], description: str) -> None:
        if not wait_until(condition, MAX_RECOVERY_S):
            raise ProgressTimeout(f"expected {description} within {MAX_RECOVERY_S} s")

    def _shuffle_nodes(self, indexes: Iterable[int]) -> list[Node]:
        nodes = [self._cluster.all_nodes[index] for index in sorted(indexes)]
        return self._generator.sample(nodes, len(nodes))

    def _list_members(self) -> list[Node]:
        return [node for node in self._cluster.nodes if node.index in self._log_members]

    def _count_required_members(self) -> int:
        """Further members neither need a replacement nor raise the number of lost disks."""
        is_large = len(self._entries) >= MIN_NODE_COUNT_FOR_FIVE_MEMBERS
        return min(len(self._log_members), 5 if is_large else MIN_NODE_COUNT)

    def _list_online_nodes(self) -> list[Node]:
        return [node for node in self._cluster.nodes if node not in self._offline_nodes]

    def _fetch_json(self, target: str, method: str = "GET") -> Any:
        body: dict[str, Any] = {}

        def fetch_body() -> object:
            body.update(self._cluster.fetch_json(target, method, self._list_online_nodes()))
            return body

        self._wait_for_progress(fetch_body, f"status 200 for {method} {target}")
        return body

    def _fetch_term(self) -> int:
        services = self._fetch_json("/v1/status")["services"]
        return max(int(service["metrics"].get("term", 0)) for service in services)

    def _update_table(self) -> bool:
        """Reads the node table, and returns whether it is settled."""
        table = self._cluster.update_nodes(self._list_online_nodes())
        if not table:
            return False
        indexes = {node.endpoint: node.index for node in self._cluster.all_nodes}
        self._entries = {indexes[entry["http"]]: entry for entry in table["nodes"]}
        members = {index for index, entry in self._entries.items() if entry["log_member"]}
        if self._log_members and members != self._log_members:
            self._observation_counts[MEMBER_LIST_CHANGES] += 1
        self._log_members = members
        return bool(table["settled"])

    def _wait_for_writes(self) -> None:
        version = self._fetch_json("/v1/tree")["version"]
        self._wait_for_progress(
            lambda: self._fetch_json("/v1/tree")["version"] > version, f"a version above {version}"
        )

    def _wait_for_change(self, is_complete: Callable[[], bool], may_interrupt: bool) -> None:
        if may_interrupt and not self._is_worst_case and self._generator.random() < 0.3:
            members = self._log_members
            self._wait_for_table(lambda: self._log_members != members or is_complete())
            time.sleep(self._generator.uniform(0, 1.5))
            self._is_change_incomplete = True
            self._print_step("interrupting the change of log members", self._list_members())
        else:
            self._wait_for_table(is_complete)
            self._wait_for_writes()

    def _wait_for_table(self, condition: Callable[[], bool]) -> None:
        def check_table() -> bool:
            self._update_table()
            return condition()

        self._wait_for_progress(check_table, "the member change in the node table")

    def _change_members(self) -> None:
        if len(self._cluster.nodes) < len(self._cluster.all_nodes):
            self._add_nodes()
        elif len(self._cluster.nodes) <= MIN_NODE_COUNT:
            self._wait_for_writes()
        elif self._is_worst_case:
            self._replace_members()
        else:
            changes = (self._replace_members, self._drain_members, self._remove_member)
            self._generator.choice(changes)()

    def _add_nodes(self) -> None:
        self._print_step("adding nodes", self._cluster.spare_nodes)
        self._injector.record_event(JOIN_EVENT, self._cluster.spare_nodes, time.time())
        self._cluster.start_spare_nodes()
        self._wait_until_settled()

    def _replace_members(self) -> None:
        """Kills or partitions members one at a time, until --replacement-timeout replaces each."""
        node_count = len(self._cluster.nodes)
        # A member change needs a majority of all nodes.
        max_count = min((node_count - 1) // 2, node_count - self._count_required_members())
        count = max_count if self._is_worst_case else self._generator.randint(1, max_count)
        nodes = self._shuffle_nodes(self._log_members)[:count]
        for node in nodes:
            if {node.index} in find_slot_replicas(self._list_online_nodes()):
                break
            self._offline_nodes.append(node)
            if self._generator.random() < 0.5:
                self._print_step("killing member", [node])
                node.kill_process()
            else:
                self._print_step("partitioning member", [node])
                self._injector.isolate_nodes(self._offline_nodes)
            self._wait_for_change(lambda: node.index not in self._log_members, node is nodes[-1])
        if self._is_worst_case:
            # Slots in transit limit the disk faults. Without spare shard nodes they never move.
            wait_until(self._are_slots_online, SLOT_MOVE_TIMEOUT_S)

    def _are_slots_online(self) -> bool:
        self._update_table()
        return not any(self._entries[node.index]["slots"] for node in self._offline_nodes)

    def _send_leave_request(self, action: str, nodes: list[Node]) -> None:
        self._print_step(f"nodes {action}", nodes)
        if len(self._cluster.nodes) - len(nodes) < MIN_NODE_COUNT_FOR_FIVE_MEMBERS:
            for snapshot in self._snapshots:
                snapshot.min_log_member_count = min(snapshot.min_log_member_count, MIN_NODE_COUNT)
        node_ids = ",".join(str(node.node_id) for node in nodes)
        self._fetch_json(f"/v1/admin/nodes/{action}?nodes={node_ids}", "POST")

    def _drain_members(self) -> None:
        count = self._generator.randint(1, len(self._cluster.nodes) - MIN_NODE_COUNT)
        nodes = self._drained_nodes = self._shuffle_nodes(self._log_members)[:count]
        self._send_leave_request("drain", nodes)
        self._wait_for_change(
            lambda: all(self._entries[node.index]["state"] == "drained" for node in nodes), True
        )

    def _remove_member(self) -> None:
        node = self._shuffle_nodes(self._log_members)[0]
        self._offline_nodes.append(node)
        self._removed_ids.add(node.node_id)
        # It returns as a new node, whose --seeds must name a member other than itself.
        node.set_seeds(self._list_online_nodes()[:MIN_NODE_COUNT])
        if self._generator.random() < 0.5:
            self._print_step("killing member", [node])
            node.kill_process()
        self._send_leave_request("remove", [node])
        self._wait_for_change(lambda: node.index not in self._entries, False)

    def _kill_nodes(self, nodes: list[Node]) -> None:
        self._record_exits()
        self._print_step("killing nodes", nodes)
        for node in nodes:
            node.pause_process()
        for node in nodes:
            node.kill_process()
        if self._observation_counts[RECOVERY_ELECTIONS] and self._generator.random() < 0.5:
            return  # Only the processes have ended, so the members can resume.
        for node in nodes:
            node.remove_resume_tokens()
        self._needs_recovery_election |= all(node in nodes for node in self._list_members())

    def _start_nodes(self, nodes: Iterable[Node]) -> None:
        for node in self._shuffle_nodes(node.index for node in nodes if node.process is None):
            self._print_step("starting node", [node])
            node.start_process()
            time.sleep(self._generator.choice((0, 0, 0, 0.3, 2)))

    def _choose_snapshot(self) -> Snapshot:
        return (
            self._snapshots[-1] if self._is_worst_case else self._generator.choice(self._snapshots)
        )

    def _apply_disk_fault(self, node: Node, fault: DiskFault, snapshot: Snapshot) -> None:
        if fault is DiskFault.OLD:
            node.replace_data(snapshot.get_copy(node))
            self._stored_ids[node.index] = snapshot.node_ids[node.index]
            self._injector.record_event(ROLLBACK_EVENT, [node], snapshot.end_time)
        elif fault is DiskFault.EMPTY:
            node.replace_data(None)
            self._stored_ids.pop(node.index, None)
        elif not truncate_log_file(node, self._generator):
            return
        self._print_step(f"{fault.value} disk on node", [node])
        self._observation_counts[f"{fault.value} disks"] += 1

    def _create_fault_model(self, snapshot: Snapshot) -> FaultModel:
        shard_nodes = {index for index, entry in self._entries.items() if entry["slots"]}
        removed_count = len(self._cluster.nodes) - len(self._entries)
        model = FaultModel(
            self._log_members,
            (self._count_required_members() - 1) // 2,
            max(1, (snapshot.min_log_member_count - 1) // 2) - removed_count,
            shard_nodes,
            find_slot_replicas(self._list_online_nodes()),
        )
        # The table shows neither whether a change has ended nor its future members.
        if self._is_change_incomplete or snapshot.min_log_member_count <= MIN_NODE_COUNT:
            model.max_lost_log_disk_count = 1
        if self._is_change_incomplete:
            model.log_members = set(self._entries)
        return model

    def _list_preferred_faults(self, node: Node) -> list[DiskFault]:
        if self._is_worst_case:
            return [] if node in self._offline_nodes[:1] else [DiskFault.OLD, DiskFault.EMPTY]
        return self._generator.sample(list(DiskFault), self._generator.choice((0, 2, 2, 2)))

    def _choose_disk_faults(self, nodes: list[Node], snapshot: Snapshot) -> dict[int, DiskFault]:
        model = self._create_fault_model(snapshot)
        faults: dict[int, DiskFault] = {}
        # Online nodes come first: their disks hold the evidence against the former member list.
        for node in sorted(nodes, key=lambda node: node in self._offline_nodes):
            is_removed = node.index not in self._entries
            model.max_old_disk_count += is_removed  # Its directory has already been counted.
            for fault in self._list_preferred_faults(node):
                is_possible = fault is not DiskFault.OLD or node.index in snapshot.node_ids
                if is_possible and model.permits_faults({**faults, node.index: fault}):
                    faults[node.index] = fault
                    break
        return faults

    def _return_outdated_disks(self) -> None:
        """Restarts the members of an earlier list before the other nodes, or partitioned."""
        snapshot = self._choose_snapshot()
        nodes = self._shuffle_nodes(snapshot.log_members)
        other_nodes = self._shuffle_nodes(
            set(range(len(self._cluster.nodes))) - snapshot.log_members
        )
        nodes += other_nodes[: 0 if self._is_worst_case else self._generator.randint(0, 2)]
        mode = self._generator.choice(("kill_all", "kill_all", "partition", "connected"))
        if not self._observation_counts[RECOVERY_ELECTIONS]:
            mode = "kill_all"
        faults = self._choose_disk_faults(nodes, snapshot)
        # All nodes of a former map can fork undetectably unless they hear a current node.
        if set(snapshot.node_ids) <= set(faults):
            mode, nodes = "connected", [node for node in nodes if node.index in faults]
        self._print_step(f"mode {mode}, {snapshot.directory.name}, returning nodes", nodes)
        # A partitioned former member may keep running, with what it has heard before the change.
        killed_nodes = [
            node
            for node in (self._cluster.nodes if mode == "kill_all" else nodes)
            if node.index in faults
            or node not in self._offline_nodes
            or self._generator.random() < 0.3
        ]
        self._kill_nodes(killed_nodes)
        if self._generator.random() < 0.5:
            intact_nodes = [node for node in killed_nodes if node.index not in faults]
            self._print_step("dropping the unsynced writes of nodes", intact_nodes)
            for node in intact_nodes:
                node.shim.drop_unsynced_writes(self._generator)
        for index, fault in faults.items():
            self._apply_disk_fault(self._cluster.all_nodes[index], fault, snapshot)
        self._injector.isolate_nodes(nodes if mode == "partition" else [])
        self._start_nodes(nodes)
        time.sleep(OUTDATED_PERIOD_S)

    def _list_witnesses(self) -> list[Node]:
        return [node for node in self._list_online_nodes() if node.index not in self._log_members]

    def _can_lose_log(self) -> bool:
        has_witness = bool(self._list_witnesses())
        return has_witness and not self._is_worst_case and not self._is_change_incomplete

    def _lose_log(self) -> None:
        """Exceeds the fault model: only one running node, without the log, keeps its directory.

        The log must refuse to restart. Afterwards all nodes get their current directories back.
        """
        snapshot = self._choose_snapshot()
        witness = self._generator.choice(self._list_witnesses())
        nodes = [node for node in self._cluster.nodes if node is not witness]
        self._print_step(f"{LOST_LOG_FAULT}, {snapshot.directory.name}, witness", [witness])
        self._kill_nodes(nodes)
        self._injector.isolate_nodes([])
        start = time.time()
        directory = self._cluster.directory / f"current-{len(self._snapshots)}"
        current = take_snapshot(directory, nodes, self._log_members)
        stored_ids = dict(self._stored_ids)
        for node in nodes:
            is_old = node.index in snapshot.node_ids and self._generator.random() < 0.85
            self._apply_disk_fault(node, DiskFault.OLD if is_old else DiskFault.EMPTY, snapshot)
        self._start_nodes(nodes)
        time.sleep(OUTDATED_PERIOD_S)
        self._kill_nodes(nodes)
        self._injector.faults.append(Fault(start, time.time(), LOST_LOG_FAULT, "all"))
        for node in nodes:
            node.replace_data(current.get_copy(node))
        self._stored_ids = stored_ids

    def _record_exits(self) -> None:
        """Empties the directories of the nodes that have exited because their ids are removed."""
        for node in self._cluster.nodes:
            if node.process is None or node.is_running():
                continue
            is_removed = self._stored_ids.get(node.index) in self._removed_ids
            if is_removed and node.process.returncode == REMOVED_EXIT_STATUS:
                self._print_step("emptying removed node", [node])
                node.replace_data(None)
                del self._stored_ids[node.index]
            else:
                self._injector.record_exit(node)

    def _wait_until_settled(self) -> None:
        def is_settled() -> bool:
            self._record_exits()
            self._start_nodes(self._cluster.nodes)
            return (
                self._update_table()
                and len(self._entries) == len(self._cluster.nodes)
                and all(node.fetch_resource("/healthz") for node in self._cluster.nodes)
            )

        self._wait_for_progress(is_settled, "a settled table and status 200 from each /healthz")
        self._wait_for_writes()

    def _repair_cluster(self) -> None:
        self._offline_nodes = []
        self._injector.isolate_nodes([])
        self._wait_until_settled()
        if self._drained_nodes:
            self._print_step("nodes set-role auto", self._drained_nodes)
            node_ids = ",".join(str(node.node_id) for node in self._drained_nodes)
            self._fetch_json(f"/v1/admin/nodes/set-role?role=auto&nodes={node_ids}", "POST")
            self._wait_until_settled()

"""Copies of data directories, and the disk faults that docs/guarantees.md permits together."""

import random
import time
from dataclasses import dataclass
from enum import Enum
from pathlib import Path

from .cluster import Node

MAX_LOST_SHARD_DISK_COUNT = 2


class DiskFault(Enum):
    OLD = "old"
    EMPTY = "empty"
    TRUNCATED = "truncated"


@dataclass
class Snapshot:
    """Copies of the data directories of all nodes. Its collections hold node indexes."""

    directory: Path
    end_time: float
    node_ids: dict[int, int]
    log_members: set[int]
    min_log_member_count: int  # Over all member lists since end_time.

    def get_copy(self, node: Node) -> Path:
        return self.directory / str(node.index)


def take_snapshot(directory: Path, nodes: list[Node], log_members: set[int]) -> Snapshot:
    node_ids = {node.index: node.node_id for node in nodes}
    snapshot = Snapshot(directory, 0, node_ids, log_members, len(log_members))
    for node in nodes:
        node.copy_data(snapshot.get_copy(node))
    snapshot.end_time = time.time()
    return snapshot


def truncate_log_file(node: Node, generator: random.Random) -> bool:
    """Returns False if `node` has no log segment."""
    segments = sorted(node.data_directory.glob("log/segment-*"))
    if not segments:
        return False
    any_file = generator.choice(sorted(node.data_directory.glob("log/*")))
    path = generator.choice((segments[-1], any_file))
    content = path.read_bytes().rstrip(b"\0")
    size = generator.randrange(len(content) or 1)
    path.write_bytes(content[:size])
    print(f"truncated {path} from {len(content)} to {size} bytes")
    return True


@dataclass
class FaultModel:
    """The limits on simultaneous disk faults. Its sets hold node indexes."""

    log_members: set[int]
    max_lost_log_disk_count: int
    max_old_disk_count: int
    shard_nodes: set[int]
    slot_replicas: list[set[int]]  # Per slot, the nodes with a current checkpoint.

    def permits_faults(self, faults: dict[int, DiskFault]) -> bool:
        lost_nodes = set(faults)
        return (
            len(lost_nodes & self.log_members) <= self.max_lost_log_disk_count
            and list(faults.values()).count(DiskFault.OLD) <= self.max_old_disk_count
            and len(lost_nodes & self.shard_nodes) <= MAX_LOST_SHARD_DISK_COUNT
            and all(replicas - lost_nodes for replicas in self.slot_replicas)
        )


def find_slot_replicas(nodes: list[Node]) -> list[set[int]]:
    replicas: dict[str, set[int]] = {}
    for node in nodes:
        for path in node.data_directory.glob("shard/slot-*.checkpoint"):
            replicas.setdefault(path.name, set()).add(node.index)
    return list(replicas.values())

# Source offsets

**Problem.** A tester's (a model's) bridge from PostgreSQL kept its position outside the cluster. Its replay after a crash brought a deleted link back.
Sessions do not help: they expire, and a new process does not know their sequences.

**Design.** A source is a job with a name. Jobs already had the hard parts: one session at a time, a takeover that ends the previous session in the
same entry, and an order of sessions that keeps a delayed start from taking a job back. A source adds an offset in the
[write's entry](bug-names-stored-without-updates.md), and is exempt from eviction. The options below were compared by reasoning, not built or timed.

| Question | Chosen | Rejected |
|---|---|---|
| Identity | The name | Its 64-bit hash as the job's key: a collision would give one feed the offset of another, and a list could show no names. |
| Fencing | The end of the previous session | A generation number on each write: a second check for what sessions already refuse. |
| An offset without updates | A write with a sequence and no version | A catalog request: it could overtake pipelined writes, and then skip them after a crash. |
| A transaction beyond one request | Requests without an offset, which are counted | An offset on every request: a feed has no position inside a record. |
| A full table | Refuse the new source | Eviction with a Bloom filter, as for jobs: it detects the loss, but the position is gone. |
| Deletion | With a new session, which ends | By name alone: a delayed retry would delete the source that replaced it. |
| Size of an offset | 1,024 bytes | More: each retained entry keeps its offset in memory. A feed with many partitions uses one source for each. |

**Backups.** A backup's version is that of a read of the tree, and writers continue. The current offsets are then too new, and a restored feed would skip records;
offsets from before the read are too old, and it would repeat them.

| Option | Result |
|---|---|
| Read the sources first, and take their version | The manifest needs the tree's totals at exactly that version, which need not end an epoch. |
| Send offsets with the log's update records | Openings, deletions and offsets without updates have no version, so no reader gets them. |
| Keep each source's history until truncation | More replicated state, for a rare read. |
| The leader replays its retained entries on its snapshot, on another thread | Chosen. It costs as much as one compaction, and only if the cluster has sources. |

The sources travel in the restore's first command, so no writer can open one and find it empty after the last update.

**Tests.** `SourceTest`, `ClientTest.SourceWriter*` and `tests/integration/test_source_offsets.py`.

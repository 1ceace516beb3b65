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

**Faults that an independent tester (a model) found.**

| Fault | Fix | Rejected |
|---|---|---|
| With 375,000 retained entries, a backup failed with "reading the sources for another backup", and the leader's peak memory grew by 100 MB. The retries of its own query collided with its replay. | The query has an id, by which a retry joins its replay or gets the result. The replay copies 32,768 entries at a time. With 434,000 entries, a backup then took 0.7 s and 5 MB. | A result per version: later offsets can have the same version. |
| In 548 of 1,403 trials, a linearizable read lacked the updates of an offset that had just been read. They were committed, but had no epoch yet. | Returning an offset raises the version that linearizable reads wait for. | Withholding the offset until the epoch: no source could be read while the forest is down. |
| In fault records, 9 reads lacked the updates of a returned offset whose write had ended a bulk run. That version is not raised until the run's epoch. | Sources are refused with `429` from the end of a run until its epoch commits. | Raising the version: one listing of the sources would block all linearizable reads for the whole rebuild. |
| The `backup` command of 5f70cec succeeded without the offsets. | The nodes refuse it if a source exists. | |
| The memory limit of a log that cannot be truncated counted no offsets. | It counts all write effects. | |

**Memory.** Between two checkpoints, only the request rate limited the memory of the retained entries. Eight writers that stored only offsets of 1,024 bytes,
6,700 per second in all, took a node with `--memory-limit 256MiB` to 372 MiB in 40 s. The controller now requests checkpoints when the entries take 1/32 of
the smallest member's limit, and refuses writes from 1/8 on. In one run of 40 s each, on a loaded machine, the node peaked at 48 MiB for 534,000 offsets,
none refused, and without the change at 283 MiB for 199,000. Releasing superseded offsets from memory was rejected: a backup and a compaction would have to
read them from the disk, and the 140 bytes of each entry would still have no bound.

**Tests.** `SourceTest`, `SourceFaultTest`, `ClientTest.SourceWriter*`, `tests/regression/test_log_memory.py` and `tests/integration/test_source_offsets.py`.

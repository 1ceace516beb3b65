# Checking histories across member changes

Release 0.1.0 could elect a second log, yet passed the history checker. Its `old_disk` fault rolls one disk back by at most
3 s, and no fault restarts former members before the current ones. `local --member-changes` does.

## Schedules tried, against 0.1.0

| Schedule | Runs that found a second history |
|---|---|
| Every choice random, 5 nodes | 1 of 4, and that run violated `lost_log_refuses`, beyond the fault model |
| The same, growing from 1 node to 3 | 1 of 1 |
| A worst-case first round: the first replaced member is intact, the others are old or empty | 2 of 4 |
| The same, after waiting for the slots to leave the replaced nodes | 3 of 3, on the two seeds that had missed it |

The fault needs about seven random choices to agree, an estimated 1% of the rounds. And while slots move, the fault model
permits too few lost disks.

## Results after the fix

45 runs of 90 to 150 s on four commits, with 3 to 9 nodes: 344 rounds, 253 recovery elections, and 370 old, 245 empty and 93
truncated disks. 29 rounds were `lost_log`. No run within the fault model lost a write or gave a wrong answer. Three runs failed:

| Failure | Cause |
|---|---|
| Slots were unavailable for good | The checker's file pattern matched no checkpoint, so it rolled back both replicas of slots that had only two. |
| A removed and emptied node never joined | It was its own only seed, and said so. The checker now gives a removed node running members as seeds. |
| `quick_refusal`: a tolerance read was refused after 6.9 s | The service: while all nodes restarted, one call waited 5.5 s. |

## What only manual scenarios found

The schedule replaces whole directories of one cluster and one release. Mixing them found more:

- Checkpoints of 0.1.0 were no evidence, so a log that was rolled back before the upgrade reused versions.
- SIGTERM did not store the witness, so a rollback of `log/` alone lost the last writes.
- A fork's `gateway/` on one node superseded the running majority.
- Another cluster's `gateway/` made a node rename its intact log.
- A forced recovery on a partitioned former member replaces the running log once the partition heals.

[one-history](one-history.md) has the fixes of the first four. The last is documented.

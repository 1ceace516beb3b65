# The log was truncated behind two copies of a slot

| | |
|---|---|
| Found by | The docs admitted it, and a model reproduced it. |
| Symptom | One of three shard nodes was down beyond the replacement timeout. The other two lost their disks, and the slots were gone, although the first node returned intact and the log had had no fault. |
| Cause | Without another shard node, the planner dropped the failed replica, and the log was truncated beyond its checkpoint. |
| Fix | A forest node substitutes if no shard node can, as shard nodes already do for the forest. If none has the memory, the failed replica stays assigned, and a full log refuses writes. |
| Test | `ThirdCopyTest`, `test_replacement_limits.py`, `test_retained_log.py` |
| Cost | A forest node searches slots during the outage, or the log grows until its disk or 1/32 of a member's memory is used. Writes then get `disk_full` until the node returns, a node is added or a substitute has the memory; reads continue. An import then gets at most one bulk run. Not measured. |

## Two copies or no writes

Without a third disk for the slot, a full log can be truncated or can refuse writes. The first fix truncated it, and dropped the
replica well before the log was full. It thus kept the promise of service and broke that of the data, for writes that had been
acknowledged under the promise of three copies. Its test for "ample room" also misfired: on a slow sync, and by reading on 128 MiB that await slow followers.

Refusing needs no such test, loses nothing, and ends by itself with any of the three remedies. The log already behaved so with two failed
replicas. `spantree plan` reserves a fourth slot on each shard node, so a cluster of that size with four shard nodes has a substitute.

A checkpoint-only copy on a node without free memory would keep both promises in more cases. It was not built: it is a second kind of replica,
with its own claims, downloads and stored format, on nodes whose disks are not sized for it.

## Where the replica is still dropped

If the two other replicas are on at least half of the log's voters, losing both disks exceeds the log's fault model, so a third copy of
the slot would extend no guarantee. That keeps clusters of three or four nodes with automatic roles writable with one node down. `healthy` is false meanwhile.
A slot of a cluster with one or two shard nodes has that many replicas, and gets a substitute in the same way. The forest may drop to
one replica, since it can be recomputed from the slots.

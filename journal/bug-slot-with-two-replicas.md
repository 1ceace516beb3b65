# The log was truncated behind two copies of a slot

| | |
|---|---|
| Found by | The docs admitted it, and a model reproduced it. |
| Symptom | One of three shard nodes was down beyond the replacement timeout. The other two lost their disks, and the slots were gone, although the first node returned intact and the log had had no fault. |
| Cause | Without another shard node, the planner dropped the failed replica, and the log was truncated beyond its checkpoint. |
| Fix | A forest node substitutes if no shard node can, as shard nodes already do for the forest. If none has the memory, the failed replica stays assigned while the log's disk has ample room. |
| Test | `ThirdCopyTest` |
| Cost | A forest node searches slots during the outage, or the log grows, by at most an eighth of its free disk and 1/32 of a member's memory. An import then gets at most one bulk run. Not measured. |

## Options that were not built

| Option | Why not |
|---|---|
| Never drop the replica | One dead node would end in `disk_full` for all writes, which the fault model excludes. `plan` gives the log 3 GiB. |
| A checkpoint-only copy on a log node | A second kind of replica, with its own claims, downloads and stored format, on nodes whose disks are not sized for it. |

## What remains

A slot still drops to two copies in two cases. If only two nodes run, no third disk exists, and losing both destroys the log
anyway. If no shard or forest node has the memory and the log has no room on disk or in memory, the alternatives are two copies or no writes.
`healthy` is false in both. A slot of a cluster with one or two shard nodes has that many replicas, and gets a substitute in the
same way. The forest may drop to one replica, since it can be recomputed from the slots.

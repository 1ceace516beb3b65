# A full cluster refused puts after 40% of its links were deleted (open)

**Found by** an independent tester (a model), in a trial of the memory limits.

**How it shows.** A bulk run fills three nodes of 256 MiB that have all roles. They take 70 s of reprices in overload with large reads, and one node is paused meanwhile.
After 40% of the links are deleted, the idle cluster still answers 10,000 puts with `memory_full` for the 30 s that were observed. That happened in 4 of 4 runs,
and also with 43b8da6b, before the replicas began to wait for their compaction. The cause is unknown, and no test shows it yet.

**The trial.** For 20 minutes, full clusters of 0e004493 took overload, the largest requests and reads, pauses, slow disks, a slot split and a restart of all nodes.
A watchdog compared each node's peak with its limit; it was no control group.

| Limit | Peak | Answers checked, all exact | Nodes killed |
|---|---|---|---|
| 256 MiB | 252 MiB | 242 | 0 |
| 2,048 MiB | 1,967 MiB | 81 | 0 |

It had one seed, and did not show this bug, probably because the split and the restart free the memory. It required a refill to only 70% of the first graph, since
ordinary puts reach 76% of a bulk run's links even on new nodes. A workload with more readers [exceeds 256 MiB](bug-reads-exceed-memory-of-full-node.md).
The rule for large reads that was reverted afterwards was still in this build. Runs of 3 minutes without it peaked at 245 and 2,006 MiB.

**Leads.** Full shard nodes of 256 MiB split their three slots at 14 nodes, but not at 11. Idle forest nodes of that size sometimes refused a snapshot or a batch that they had accepted at first.

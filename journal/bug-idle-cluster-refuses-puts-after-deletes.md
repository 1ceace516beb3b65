# A full cluster refused puts after 40% of its links were deleted (open)

**Found by** an independent tester (a model), in a trial of the memory limits.

**How it shows.** A bulk run fills three nodes of 256 MiB that have all roles. They take 70 s of reprices in overload with large reads, and one node is paused meanwhile.
After 40% of the links are deleted, the idle cluster still answers 10,000 puts with `memory_full` for the 30 s that were observed. That happened in 4 of 4 runs,
and also with 43b8da6b, before the replicas began to wait for their compaction.

**Causes**, from a heap profile of such a node. It was resident with 136 MiB instead of the 86 after the bulk run, and reserved 118 MiB more.

| Cause | MiB | State |
|---|---|---|
| A slot's arrays fall below 2 MiB, so they come from malloc. They then count as resident memory and again in the reserve. | About 25 | Open |
| The log's caches and the buffers of peer connections are empty during a bulk run, and nothing reserves them. | About 25 | Open |
| The epoch history counts the size of each encoded write, which had the capacity for puts: 33 bytes for a delete of 9. | 12 | Fixed; `EncodingOfDeletesHasLittleSpareCapacity` |

**What failed.** e57101b0 counted the small arrays once, and shrank the buffers of a nearly full node. The cluster then took puts up to 639,000 links instead of 443,000.
But a bulk run stored 1,024,000 links instead of 768,000, and a node reached 257 MiB in the overload. The double count had been the margin for the caches, so it was reverted.
A fix has to reserve the unused part of each cache as well.

**Test.** `test_full_cluster_accepts_puts_after_deletes` is an expected failure.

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

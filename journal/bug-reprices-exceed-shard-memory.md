# Reprices took a full shard node beyond its memory limit

**Found by** an independent tester of the memory limits (a model). A `--role shard` node of 600 MiB was filled by a bulk run until it refused
puts, and reached 660 MiB under 2 million random reprices. Nodes of 400 and 768 MiB exceeded their limits too.

**Cause.** [The fix for forest nodes](bug-reprices-exceed-memory.md) left out shard nodes. One without a forest replica reserved nothing for
an epoch, and only the forest nodes' memory limited the size of an epoch.

**Fix.** Such a node reserves a quarter of its limit, at most 128 MiB, and an epoch takes one update per 4,000 bytes of the smallest node with a
slot. A node with a forest replica keeps only the forest's reserve. A shard node that becomes a forest substitute needs only the difference.

Peak MiB in the tester's case, with the replay after a restart, one run each unless a range is given:

| Reserve, MiB | Node bytes per update of an epoch | Limit 400 | Limit 600 |
|---|---|---|---|
| None (before, five runs) | No limit | 496 to 530 | 650 to 690 |
| None | 4,000 | 429 | 606 |
| 96 | No limit | 361 | 613 |
| 64 | 4,000 | 389 | 609 |
| 64 | 8,000 | 358 | 550 |
| 96 | 4,000 | 362 | 559 |
| 128 (100 at the limit 400) | 4,000 | 348 | 509 to 530 (two runs) |

Neither part sufficed alone. Equal runs differ by 40 MiB, which is all the margin that 96 MiB left. 8,000 bytes would also shrink the epochs of
shard nodes of 4 GiB. With the chosen values, nodes of 200, 300, 768 and 1,024 MiB peaked at 181, 252, 670 and 916 MiB.

**Test.** `test_reprices_on_a_full_shard_node_stay_within_its_memory_limit`: 584 to 641 MiB of 512 in 4 runs before, 421 to 437 in 20 runs
after, on overloaded cores. `ShardReservesForAnEpochOnlyWithoutAForestReplica` checks that a node with both roles reserves nothing more.

**Cost.** Such a node holds about 1 million fewer links: 4.1M instead of 5.2M at 600 MiB. Under 3 GiB it can shrink the epochs of an overload. The
reprices took 10 to 11 s at 600 MiB, and 11 to 13 s before, on a loaded machine.

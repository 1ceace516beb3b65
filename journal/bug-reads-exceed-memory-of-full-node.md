# Reads beside an overload took a nearly full node beyond its memory

**Found by** an independent tester of the memory limits (a model), and by a developer (a model) for exports of the tree. With slow exports under an overload of reprices,
full nodes of 2,048 MiB reached 2,363, and a forest node of 2,560 MiB that was not full reached 2,797. With large what-ifs and queries, nodes of 256 MiB reached 289.

**Causes.**

1. An export retains the arrays of its version. It ended once the node was full, but retained arrays count toward the reserve for the next rebuild.
   So the node became full only during that rebuild. Retained layers were not looked at, and released slots were freed behind the queries' backlog.
2. A read may overdraw by 64 MiB, whatever the limit. On a small node that borrows the reserves, which an overload needs.

**Fix.** The query service sums the replaced arrays that tree exports and slot snapshots retain, and ends those that do not fit into the free memory and half of the margin.

| Case, one run each on an overloaded machine | Limit in MiB | Before | After |
|---|---|---|---|
| Stalled tree exports | 2,560 | 2,797 | 2,374 |
| Slow exports and large reads, with a pause | 2,048 | 2,363 | 1,863 |

**What failed.** Counting only replaced bases gave 2,762: four exports of the current base each retained their own layers.

For the second cause, 0e004493 refused large overdrafts while a replica's `PeakExcess` was high. That gave 259 MiB instead of 285 to 289, which is still above the limit. It was reverted,
because a forest's excess is the projected peak of its *next* rebuild. That can stay high on an idle node, so a full node of 400 MiB with a path answered a small read with 429,
and `test_full_node_answers_a_connecting_subtree_by_the_size_of_its_result` failed. The table's runs had that rule.

**Still open.** A read that was granted between two rebuilds can last into the next one. Refusing every overdraft beyond the margin would refuse reads that an idle small node answers today.

**Cost.** Under heavy updates, a slow export from a nearly full node ends earlier.

**Tests.** Two tests named `ExportOf...EndsIfTheNextRebuildWouldNotFit`.
`test_large_reads_during_an_overload_stay_within_a_small_limit` is an expected failure. With a paused node and an export it peaked at 252 to 265 MiB in four runs.

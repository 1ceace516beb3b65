# A pause, an overload or a slow checkpoint took a full node beyond its memory

**Found by** an independent tester of the limits (a model). A node of 1,536 MiB that was paused for 20 s reached 2,132 MiB in its catch-up. A forest node of 2,048 MiB
whose disk wrote 10 MB/s reached 2,132 too. A full node of 200 MiB had long exceeded its limit by a few MiB, for an [unknown reason](memory-account.md).

## Causes

A build that records the call stack of each live allocation at the peak of the resident memory showed them. It wraps the three allocation functions at link time.

| Cause | Measured |
|---|---|
| Only a replay after a start waited for an overdue rebuild. Otherwise the layers grew without a bound, and a merge holds them three times. | About 750 MiB of layers for 2.8M sites |
| A checkpoint retains the nodes of its base. The compactor watched only the directories, which the checkpoint does not retain. | Three copies of the nodes, 470 MiB each |
| Each slot took its snapshot before it queued for the disk, so all of them retained replaced links. | A shard node of 256 MiB reached 302 |
| A slot applied updates however far its compaction was behind. | About 4M dead links beside 8M live ones |
| Three caches had fixed sizes: the log's entries by slot, the epochs of the last second, and the splices for loading slots. | Up to 32, 32 and 64 MiB, also on a node of 200 MiB |
| Each array of at least 1 MiB was rounded up to whole huge pages. | Dozens of arrays |
| A loading forest reserved nothing, nor did a loading slot while none served. | After a restart of all nodes |

The tester's guess that concurrent reloads of slots add to the peak was not confirmed: they did not appear in it.

## Fix

A replica computes by how much its arrays exceed their reserve (`PeakExcess`). The replicas of a node share its free memory below the threshold for that.
Without free memory, a delta waits for the overdue rebuild, a rebuild for the checkpoint of an older base, and a slot for its compaction.
A node with free memory behaves as before. The slots of a node take their snapshots in turn. The three caches follow the memory limit,
arrays are not rounded while memory is short, and a loading replica reserves the size of its checkpoint.

| Considered | Result |
|---|---|
| Always wait for an overdue rebuild | Not built. Each large epoch of a small graph would wait, also on a large node. |
| Abandon the checkpoint, as the tester suggested | Not built. Under sustained load no checkpoint would complete until the log has filled its disk. |
| Reserve a third copy of the nodes | Not built. A forest node would hold a fifth less. |
| Each replica compares its own excess with the free memory | Three slots each took all of it: 1,020 of 1,024 MiB. |

## Still open: long paths

A path of 11M sites still took a full node of 2,048 MiB to 2,171 to 2,201 in a catch-up. Its path index has about 32 bytes per site instead of 12, so two bases and the index
fill the reserve without any layer. If the layers would exceed even the margin above the threshold, a delta therefore starts the rebuild early and waits for it.
That gave 2,107, and 1,758 instead of 1,950 on the node that was not paused, in one run. Waiting without the early start gave 2,198.
With `SPANTREE_LARGE_TESTS=1`, `test_forest_node_with_a_path_catches_up_within_its_limit` still reached 2,258. Such trees need a larger reserve, but a bulk run is admitted before its shape is known.

## Cost

A full node takes fewer updates per second in an overload, and stalls while a slow checkpoint ends. Full forest nodes of 256 MiB applied 290,000 reprices/s
instead of 520,000, and 79,000 instead of 440,000 with a disk of 1 MB/s. These are single runs on an overloaded machine, and the faster ones exceeded the limit.

## Tests

`CompactionBacklogTest` and `ForestBudgetTest` check the waits. In `test_forest_node_catches_up_within_its_limit`, a node of 288 MiB reached 396 before and 190 after.

## The lag with enough memory

`bench/run.sh tree-hits --sites 5000000 --duration 20` ran alternately on an idle machine, before and after all the fixes for memory and failovers. Every run was verified.

| | 43b8da6b | af933db1 |
|---|---|---|
| Lag p50, ms | 20.4; 19.7; 18.7 | 18.4; 18.7; 17.2 |
| Lag p99.9, ms | 94; 107; 118 | **375**; 144; 93 |
| CPU seconds, with the import and the verification | 836; 740; 726 | 713; 734; 747 |

The run with 375 was not traced, and its host withheld little. So 43b8da6b alternated with later commits 14 more times, on two other machines.
Both runs of a pair had one seed, and every run was verified.

| | 43b8da6b | 0e907bf4 (20 s), 7a3f24a0 (10 s) |
|---|---|---|
| Runs of 20 s: lag p50, ms | 14.8; 16.1; 14.4; 15.2; 15.6; 16.8 | 15.2; 16.4; 15.1; 14.8; 16.3; 15.3 |
| Lag p99.9, ms | 58; 38; 36; 36; 37; 38 | 37; 107; 38; 38; 61; 36 |
| Runs of 10 s: lag p99.9, ms | 27; 64; 52; 81; 59; 36; 30; 51 | 34; 40; 78; 54; 55; 41; 71; 60 |
| CPU seconds that the host withheld in those | 0; 21; 3; 177; 171; 51; 6; 23 | 2; 6; 257; 174; 174; 38; 111; 83 |

**They show no regression.** The medians of the p99.9 are 37.5 against 38 ms, and 51 against 54. The 375 did not recur, and stays unexplained.
In the runs with 107 and 61, the load generator itself was late by 54 and 42 ms. The runs of 10 s also sampled the blocked threads.
Their slowest epochs coincided with time that the host withheld, or with [the growth of a descriptor table](bug-descriptor-table-growth.md), in both commits.

# A search that does not read every link

## Problem

Under tree hits at 40M sites, every epoch scanned and relabelled all 400M links. On 12 nodes the search and the shards' merge
took 62 of an epoch's 90 ms. The position index ([shard-search](shard-search.md)) lost to the scan at a few thousand cuts.

## The prototype

A separate program modelled labels in a past tour, and Borůvka rounds on an index of the lightest links that leave each range.
Single runs at 40M sites and 1,000 cuts per epoch, in CPU ms per node and epoch over whole rebuild cycles:

| Graph, slots | Scan | Index, with three replicas' maintenance | Slowest slot: p50, p99 |
|---|---|---|---|
| metro, 51 | 42 | 5.3 | 3, 8 |
| metro, 17 | 128 | 8.9 | 7, 15 |
| metro, 8 | 273 | 14.7 | 12, 28 |
| metro, 3 | 774 | 31.1 | 24, 56 |
| random, 51 | 43 | 5.1 | 2, 16 |
| random, 8 | 335 | 20.2 | 7, 174 |

At 2M or 10M sites its gain was 32 on hubs, 16 with 8 distinct costs, 29 with only raises, and 9 to 14 with price regions.
Its worst mapping cost 5.5 scans.

| Attempt | Result |
|---|---|
| Keeping link tokens in splices | A gain of 2.8 instead of 22 |
| No block matrix | 6.9 instead of 20 on shuffled price regions |
| No key prefix | A p99 of 12.7 ms instead of 3.7 on a random graph |
| A global hot set of several forests | Rejected by reasoning: cold links still need this index |
| Links partitioned by site | Rejected by a count: worse on geometric graphs, and 2 to 3 times the memory |

## Method

`shard_benchmark --workload tree-hits --slots 8 --traced-slots 1 --trace-file` replays one store. Times are thread CPU ms per
epoch, of **single runs** on a shared machine. *Small* is 5M sites, 6.3M links in the store, 213 cuts per epoch and 1,500 or 2,500 epochs.
*Full* is 40M sites, 50M links in the store, 1,000 cuts and 3,600 epochs. Each run has only one to three relabellings, and ends within a cycle.
To fit in memory, the other slots of *full* held their tree links and 15% of the rest, so replacements are more distant than in the
whole graph. "Examined" counts index entries and scanned links, in percent of the store's links.

## The first version

| Store | Search: mean, p99, maximum | Examined: mean, p99, maximum | Apply | Jobs |
|---|---|---|---|---|
| Small metro, position index | 2.5, 5.5, 9.0 | 1.7, 4.1, 6.8 | 0.25 | 1.2 |
| Small metro, range index | 1.3, 2.6, 5.2 | 0.39, 1.3, 2.4 | 0.20 | 1.0 |
| Small random, position index | 2.1, 14, 27 | 1.6, 11, 12 | 0.24 | 1.0 |
| Small random, range index | 1.2, 6.3, 8.9 | 0.58, 7.0, 7.2 | 0.17 | 1.0 |
| Full metro | 11.7, 27, 39 | 0.96, 4.4, 9.8 | 0.76 | 4.6 |
| Full random | 11.9, 63, 119 | 0.63, 6.9, 7.1 | 0.65 | 5.9 |
| Full metro, wall time on 8 threads | 10.5, 25, 44 | | 0.62 | 0.8 |
| Full random, wall time on 8 threads | 7.7, 46, 100 | | 0.57 | 1.2 |

The small rows precede the removal of intervals, below. The eager scan of the small stores took 43 (metro) and 40 (random), at a load above 100.
That of a full store was measured only in the prototype.

Large epochs on the small metro store, as search + apply + jobs: with 40,000 updates, where both versions scan, 97, 92 and 90 before and
92, 87 and 88 after, in alternating runs. With 5,000 updates, 14 + 1.6 + 14 after, at an epoch period of 100 ms. At a period of 10 ms, where the
jobs fall behind, the sum was 49 to 50 against 59 to 62 before, and one epoch's apply took 250 ms.

### Each technique by itself

Mean and p99 of the search on the small stores, with one technique removed from the first version, whose nodes had no records:

| Removed | metro | random | regions-64 |
|---|---|---|---|
| Nothing | 1.3, 2.9 | 1.2, 6.1 | 2.2, 5.4 |
| Omitting link tokens from splices | 2.9, 10 | 1.2, 5.8 | not run |
| Mapping from the smaller side | 6.2, 13 | 5.1, 12 | 3.6, 7.1 |
| The block matrix | 2.2, 12 | 1.0, 5.6 | 9.6, 68 |
| Smallest groups first | 1.6, 3.7 | 1.1, 6.1 | 2.7, 6.7 |
| The key prefix | 1.3, 2.9 | 1.2, 12 (maximum 30 instead of 9) | 2.1, 5.0 |

On full metro that version took 22 ms with a p99 of 90, far above the prototype. Counters put the time in the partly covered blocks of large groups.

| Added | Effect on full metro |
|---|---|
| Records in each node, and lists of 4, 16, 64 lightest links instead of 8, 128, 512 | Examined 4.7% -> 3.0%, p99 90 -> 66, the same mean; the second run's jobs had less time. 2 bytes less per link. |
| Removing intervals without entries (first 1,500 epochs) | Mean 13.7 -> 11.1, p99 37 -> 27. Replaced by the next row. |
| Removing intervals without a crossing link, before the fourth round | Mean 13.7 -> 9.2, p99 37 -> 19. Small regions-64: 2.4 -> 2.5. |

The likely cause: a slot has an eighth of the links, so a small fragment's only link there is often a long one. It joins a distant group and
leaves a hole in the surrounding one, whose links across the hole force descents.

### Departures from the prototype

- **The tiers stayed.** Each large tier has its own index, instead of a scanned buffer, which could reach an eighth of the store.
- **Relabelling at one pending piece per 8 links, not per 2.** That is the mapping's only work limit. Abandoning a mapping cannot help, since
  the scan would then have to compose the same splices. One per 16 left the search at 11.1 ms and raised the jobs to 6.8.
- **No sealed tiers.** With that limit, sealing at one piece per 32 links made the search 2 to 10% slower and saved no clear job time.
  Merging at equal sizes instead of 3 to 1 made it 8 to 14% slower.
- **A hedged standby keeps its index.** The first rule indexed only replicas that searched in most epochs. But hedges are common
  ([hedged-searches](hedged-searches.md)), and one without an index blocks the thread of the node's primary slot. With a search in every 20th
  epoch, each took 28 ms without the index and 1.4 with it, and the jobs rose from 0.44 to 0.87 ms per epoch.
- **A rebuild indexes its result in the same job,** so no epoch scans in between. A second job merges the tiers that arrive meanwhile; its gain was not measured.

## The tail of the search

These runs use new *full* traces (1,000 cuts per epoch, 3,000 epochs, 10% of the other slots' links). The machine's load was 30 to 130, so wall times meant
nothing. A temporary patch therefore ran the tasks of each parallel loop in turn, and charged their greedy schedule on 8 threads plus 30 µs. That
**model** ignores memory bandwidth, and assumes a perfect speedup for scans. Each row adds to the previous one. Times are ms: mean, p99, maximum.

| Modelled on 8 threads | metro | random |
|---|---|---|
| The first version, with the base in three parts (below) | not run | 12.2, 110, 314 |
| The parts share one list of intervals; it is updated and tested in parallel; a large group has several tasks, with prefetching | 11.9, 27, 32 | 5.6, 17, 27 |
| The mapping is divided by pieces, not by steps; finer tasks; key prefixes by a sample; no removal tests beyond 16 intervals per fragment | 8.5, 16, 22 | 5.0, 13, 17 |
| 1,024 blocks instead of 512, and 24 mixed parts per task instead of 64 | 8.6, 15, 17 | not run |
| 2,048 blocks (**rejected**: reading the rows took 10 ms) | 13.1, 25, 29 | not run |
| 1,024 blocks, whose rows list only the joined blocks, in rank order | 6.9, 11, 13 | not run |

| CPU time on one thread | metro | random |
|---|---|---|
| Search, first version | 14.8, 35, 49 | 13.6, 70, 124 |
| Search, now | 12.0, 28, 36 | 10.3, 45, 67 |
| Mean of the jobs, first version and now | 5.1, 3.5 | 7.3, 9.3 |

- The guess was that a random graph's slow epochs scan the key prefix. They were those *without* one: a fragment of half the tour had 230,000 intervals
  before the prefix was due. Testing them for removal took more time than searching them.
- Metro never scanned a prefix, but building them took 7% of all CPU time. A prefix is now built if a sample of the splice predicts one step per 512 links for fragments of a
  quarter of the tour. That spares metro, and makes random's jobs slower, since it builds more of them.

## Memory

An indexed store has 66 bytes per link, and up to 6 more for pending splices and 3 for dead links. A rebuild that indexes its result held all 66 twice.

| Option | Result |
|---|---|
| Index after the rebuild, as with the position index | Rejected: the primary would scan for seconds, every few minutes |
| Keep the old index for the new links, through a map of ranks | Not built. By calculation it saves 7 bytes per link replica, and every reader of a link needs the map. |
| **A base of three key ranges, rebuilt in turn** | Chosen. Allocated peak of three small stores under `tree-raises`: 102 -> 91 bytes per link. The search took 7.5 and 7.6 ms. |
| No index in the third replica | Not built. It would save about 8, but a hedge asks both standbys, and one without an index delays its node's primary. |

The parts cost searches little, because a group with a link in a light part skips the heavier ones. They did triple the removal tests until they shared them, and
they added about 3% to a large epoch in id lookups, which now stop at the first tier that has the id.

The first attempt divided a loaded slot just before indexing it. The checkpoint of an import still held the undivided links, so shard nodes peaked at 106 bytes per
link replica. Dividing directly after the sort gave 96 to 99, against 84 to 88 with the position index (2M sites, three shard nodes with 32 threads). About 13 of each are
outside the stores, mostly fixed memory. So **the index costs about 12 bytes per link replica**, and admission reserves 74 per link plus 54 per link of the largest slot.

## Jobs that fall behind

Three small stores, with 250 cuts per epoch and jobs on half a core. Maxima in ms:

| | Epochs of 10 ms: apply | Epochs of 2 ms: apply, search |
|---|---|---|
| First version: 12 tiers are merged at once, and the foreground relabels at one piece per 4 links | 65 | 253, 65 |
| Only the lightest pair of 16 tiers is merged | 5 | 285, 66 |
| The foreground waits until one piece per 3 links, and the job omits its indexes from one per 4 | 5 | 8, 9 |

The foreground's relabelling also discarded the running job, so scans followed. In the last row the jobs also had less work, so that run shows the higher limit and
cheaper jobs, and only a unit test shows the omitted indexes. A job that never runs still costs one stall of about five scans.

## Bad prices, and large epochs

On stores of 5M links with 250 cuts, the slowest search took 24 ms on regions-2, 9 on regions-64, 7 on ties and 2 on hubs. With 3,000 updates per epoch on regions-2, 4% of the
searches exceeded their budget. The slowest took 85 ms, and the median `flat` epoch 57.

With 40,000 updates per epoch, both versions scan. In three side-by-side runs, before the shorter id lookups, the search took 75, 79 and 79 ms against 70, 76 and 75, and a
standby's jobs 27 against 22 to 24.

## A cluster on one machine

`bench/run.sh tree-raises --sites 2000000 --roles log+forest:3,shard:3 --nodes 6` ran for 50 s at 25,000 updates/s, alternately. Other work kept the load of the 32 cores
at 108 to 137, so this is a test of starvation, not of speed.

| | Position index | Range index |
|---|---|---|
| Median lag, ms | 248, 224, 184 | 123, 159, 138 |
| p99.9 lag, ms | 684, 504, 494 | 561, **856**, **786** |
| Shard CPU, µs per update | 25, 29, 34 | 30, 25, 25 |

At a load of about 50 and 20,000 updates/s, two runs had a median of 8 ms, a p99.9 of 75 and 182, and 37 µs per update, in 185 epochs per second.

In each starved run, the lag was 100 to 200 ms at first, jumped to its maximum, and then stayed near 400. The likely cause is that a stall makes a few epochs large, which
drops the index, and that the scans then keep the epochs above the limit for returning to it. Twice the limits on several threads, as on one, gave 20, 19 and 17 µs per update,
but a p99.9 of 1,090, 508 and 1,589 at loads of 148, 165 and 208. That decided nothing, so the limits stayed.

## What is left

- **Each replica composes its own splices.** That is about 3 ms per replica and epoch, of 25 for a full node, and up to 10 bytes per link during a rebuild. Sharing them
  needs merge decisions that depend on neither a store's links nor its jobs' timing.
- **A standby that was never hedged takes over with scans,** until its job has built the index. That takes 4 s of CPU time at 50M links.
- **No price pattern was built to defeat the mapping,** which only the limit on pending pieces bounds.
- **The limits between lazy and eager relabelling** date from a serial index search, and need runs on a quiet machine.
- No whole cluster has run at 40M sites, or on a quiet machine.

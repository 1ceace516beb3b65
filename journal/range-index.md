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

## Results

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

## Each technique by itself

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

## Departures from the prototype

- **The tiers stayed.** Each large tier has its own index, instead of a scanned buffer, which could reach an eighth of the store.
- **Relabelling at one pending piece per 8 links, not per 2.** That is the mapping's only work limit. Abandoning a mapping cannot help, since
  the scan would then have to compose the same splices. One per 16 left the search at 11.1 ms and raised the jobs to 6.8.
- **No sealed tiers.** With that limit, sealing at one piece per 32 links made the search 2 to 10% slower and saved no clear job time.
  Merging at equal sizes instead of 3 to 1 made it 8 to 14% slower.
- **A hedged standby keeps its index.** The first rule indexed only replicas that searched in most epochs. But hedges are common
  ([hedged-searches](hedged-searches.md)), and one without an index blocks the thread of the node's primary slot. With a search in every 20th
  epoch, each took 28 ms without the index and 1.4 with it, and the jobs rose from 0.44 to 0.87 ms per epoch.
- **A rebuild indexes its result in the same job,** so no epoch scans in between. A second job merges the tiers that arrive meanwhile; its gain was not measured.

## What is left

- **Memory.** An indexed store has 70 to 77 allocated bytes per link, and 104 while its relabelling job holds both copies. By calculation, three indexed
  stores peak at 86 per link replica during a relabelling, and at 95 to 100 during a rebuild. Resident memory was not measured.
- **Threads gain little** at 1,000 cuts: most loops are below their grain sizes, which were not tuned, and a large group is one task.
- **Each replica composes its own splices.** Sharing them within a node needs merge decisions that depend on neither a store's links nor its jobs' timing.
- **No price pattern was built to defeat the mapping.** Without the matrix, the slowest abandoned search of regions-64 took 83 ms. An entry then counted 1 ns, and now counts 2.
- If hedges asked only the second replica at first, the third would need no index.

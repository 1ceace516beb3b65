# Holes, hedges and expensive regions

## Problem

At 40M sites on 12 nodes, `tree-raises` had a p99.9 lag of 193 ms. Its slowest epochs were runs of three to five with searches of 40 to 60 ms, and single
waits of 60 to 110 ms ([scale-runs](scale-runs.md)). At 5M sites `price-regions` was the worst workload, with 190 ms ([search-tail](search-tail.md)).

## Method

`shard_benchmark` replayed one store, and checked every certificate. A temporary patch logged the phases of each search, and in clusters each epoch's critical path
and each long handler or job.

| Trace | Sites | Links in the store | Updates per epoch | Epochs |
|---|---|---|---|---|
| *metro*: `tree-raises` | 40M | 51M | 1,400 | 4,000 |
| *regions*: `price-regions` | 5M | 17M | 750 | 2,000 |
| *large regions* | 40M | 50M | 2,000 | 500 |
| *random*: `tree-hits` | 10M | 25M | 1,400 | 2,000 |

Times are CPU ms per search on one thread: mean, p99. They are **single runs** on a 32-core machine at a load of 50 to 170, where one binary varied by 15%.
So the two figures of a comparison come from processes that ran side by side, or from variants that took turns in one process. Different rows are not comparable.

## What the traces showed

- **On metro, the slow searches were descents.** With 7M pending pieces a search took up to 38 ms, against 3 ms after a relabelling. A few large groups with some hundred
  intervals took 10 µs per interval. A short interval of another group divides a long one, and each light link between the two parts forces a descent.
- **On regions, a few fragments have 100,000 intervals.** Each cost 40 ns to map, and 85 ns in each of two parts of the base. The key prefix cost 6 to 12 ms
  and united nothing, and building it was the largest item of the profile.
- **A hedge delayed the next epoch.** A secondary searched on the thread of its node's primary. In clusters that wait reached 36 ms, and was the largest stage of 8 of
  the 14 slowest epochs of a `price-regions` run. The delayed slot is then hedged in turn.
- **A standby without an index is worse.** It scans 51M links when it is hedged, and then indexes them on all cores. That would explain both symptoms of the
  12 nodes, but it is **an inference from the code**: no trace of that cluster has shown it.

## Changes

| Change | Trace | Before | After |
|---|---|---|---|
| One range spans a group's holes, which are searched from their own side. This replaces the removal of intervals without crossing links. | metro | 11.9, 28 | 8.4, 18 |
| | random | 5.4, 11 | 5.2, 13 |
| That, and no prefix after four scans that did not halve the intervals | regions | 14.3, 56 | 10.6, 45 |
| The time that searches lose counts fourfold toward a relabelling. Jobs: 2.4 to 2.9 ms per epoch. | metro | 8.4, 18 | 7.2, 15 |
| The same. Jobs: 3.1 to 5.2. | regions | 10.6, 45 | 10.6, 43 |
| One pass over a range's buckets, and its links are tested in batches | large regions | 83, 275 | 55, about 200 |
| | metro | 7.7, 17 | 7.3, 16 |
| The index's lists are filled without a branch per entry; ms per relabelling | regions | 569 | 405 |
| | metro | 2,349 | 1,946 |

With neither holes nor removals, metro took 15.9 and 49. Six rules for the size of a hole were all within 4%. The examined entries fell from 1.9M to 0.73M.

The benchmark gives a job half a core, so on regions the jobs run without a pause and an earlier start gains nothing. In a node, the lost time now also raises the job's
threads. A weight of 16 gave 6.1 and 13 on metro, but jobs of 4.7 ms, which would cost more CPU time than it saves.

Two changes affect only clusters:

- **Every replica keeps its index.** That deletes the standby state. It costs each standby about 1.3 s of CPU time per 6M pieces, and no peak memory beyond what admission
  reserves. Only a replica that searches in most epochs builds key prefixes. The gain of this change alone was not measured.
- **A secondary searches a fork of its store on another thread.** Its poll names the attempt, so that the cell does not ask again. A store that relabels by scans
  still searches in place. A fork copies one bit per link.

## Local clusters

`bench/run.sh WORKLOAD --sites 5000000` on three nodes, all verified. The data directories were on tmpfs, since other work saturated the disk, so **`fsync` cost nothing**.
The machine's load was 100 to 185, and the nodes had a raised priority. Lags are p50, p99 and p99.9.

| Two alternating rounds of 15 s | Before all changes | After |
|---|---|---|
| `price-regions` | 111, 240, 268; 212, 594, 668 | 32, 144, 177; 38, 131, 176 |
| Cores of its busiest node | 3.4; 3.8 | 2.7; 3.1 |
| `tree-raises` | 18, 61, 76; 18, 43, 51 | 14, 41, 56; 15, 47, 77 |
| Cores of its busiest node | 2.1; 2.3 | **2.5; 2.4** |

So `tree-raises` has a lower median at this size, no clear change in its tail, and **more CPU time**. The likely causes are the standbys' indexes, the earlier relabellings and the
more frequent epochs; they were not separated.

The new program also has that period's changes to the forest. In two single `price-regions` runs of 20 s at a load of 108, the forked search alone lowered the mean wait for a busy shard from
1.6 to 0.5 ms per epoch, and the lags from 20, 56, 90 to 18, 59, 78. That wait was then the largest stage of 1 of the 14 slowest epochs. **The target of 50 ms is not met.**


## Rejected by reasoning

| Idea | Objection |
|---|---|
| Keep the lightest eight links of each group for later rounds | The trace showed that most intervals are searched in only one round |
| A prefix that starts at the lightest crossing key, or one per region | It needs a proof that no lighter link crosses, and so a lower bound per position in recent coordinates. It must also hold the region's tree links: 6M of 51M, about 25 ms per scan. |
| Omit tree links from the index | They never cross, and they are the lightest links of every list, so this may gain most. But a slot does not know them: its load and every epoch would have to name them. |

## What is left

- **`price-regions` at 40M sites** has not run in a cluster. Its search takes 23 ms of CPU time if the jobs get 2.5 cores, and 55 ms if they get half a core. Eight threads made it about
  three times faster.
- **The metro search is nearly serial:** 6.1 ms on eight threads, with 8.4 ms of CPU time for the search and the apply.
- **Large epochs are hardly hedged.** A traced run on 12 nodes had hosts that withheld 2.5 of 8 cores, and epochs of 9,000 updates. It had 2 hedges in its last 90 s, while one node's
  search often took three times as long as the others'. Since a hedge is now cheap, its delay in large epochs could be shorter.
- In that run the merges of splices took about a quarter of a core per shard node. Each replica still composes its own.
- In local clusters on a shared disk, the slowest epochs waited 30 to 200 ms for the log's `fsync`.
- The full scan and the merge among slots are unchanged.

# The forest's share of the lag, and its restart

## Problem

On 12 nodes at 40M sites, single cuts, plans and applies took 34, 33 and 109 ms at the planner's load. Page faults and TLB shootdowns were a tenth of a forest
node's CPU time. On three local nodes at 5M sites, the lag peaked every 3 s: the period of the base's rebuild. A restarted replica served after 21 to 28 s.

## Method

`stall_benchmark` now has cuts: half of its updates delete a tree link, and half put a light one. Its tree is deeper than `metro`'s, so planning takes three times as long.
Unless a row says otherwise, the figures are for 40M sites on 8 cores of an idle 32-core virtual machine, in three alternating runs. Up to four benchmarks ran at once on
different cores; the old code ran beside only one. An *epoch* is cuts, path index, classification, plan and apply in sequence, although a node builds the index during the search.

## Small epochs are better on one thread

| Updates per epoch, threads | Mean epoch, ms | p99 | Maximum | Of the mean, the index | CPU seconds in 35 s |
|---|---|---|---|---|---|
| 1,500, 8, before all changes | 12.2, 12.1, 11.4 | 42, 40, 41 | 61, 51, 52 | 3.2 | 39, 37, 35 |
| 1,500, 8 | 10.8, 10.4, 10.0 | 36, 29, 32 | 59, 54, 45 | 2.8 | 36, 34, 33 |
| 1,500, 4 | 11.1, 10.8, 10.2 | 32, 34, 33 | 58, 47, 44 | 3.0 | 38, 33, 31 |
| 1,500, 2 | 11.6, 11.1, 10.9 | 30, 30, 32 | 52, 44, 47 | 3.4 | 33, 28, 27 |
| 1,500, 1 | 11.7, 10.9, 10.7 | 22, 21, 20 | 39, 27, 24 | 4.3 | 28, 22, 22 |
| 5,000, 8 | 19.8, 21.0, 22.7 | 69, 90, 61 | 108, 108, 114 | 5.8 | |
| 5,000, 1 | 34.5, 34.4, 37.8 | 56, 53, 69 | 64, 55, 88 | 12.2 | |

A second thread already has the whole tail, on idle cores. Epochs without pauses between them, whose threads never sleep, had a p99 of 17 to 21 ms on 8 threads. So the
tail comes from waking threads. In a slow stage the calling thread had used 1 to 3 ms of CPU time, had taken no page fault, and had waited for the rest.
A stage of fewer than 4,096 updates now stays on its thread (`StageThreadLimit`), and so does a merge or an index of fewer than 98,000 entries.
[forest-serial-steps.md](forest-serial-steps.md) later replaced that rule.

Wrong guess: that page faults or the release of an old base caused the slow stages. Installing a result takes 0.1 ms at most.

With that rule and 8 threads, on a shared machine with a load average of 35; one run each:

| Sites, updates per epoch, updates/s | Mean epoch, ms | p99 | Maximum | The index: mean, maximum | Peak bytes per site |
|---|---|---|---|---|---|
| 40M, 1,500, 50,000 | 11.8 | 22 | 36 | 5.2, 27 | 117 |
| 115M, 4,500, 138,000 of an offered 150,000 | 26.9 | 56 | 107 | 8.2, 73 | 122 |

The index has the largest remaining peaks, and path queries wait for it.

## Other changes

| Change | Evidence | Own gain |
|---|---|---|
| A freed range of huge pages is reused in place. Each array took an `mmap`, three `munmap` calls and an `mremap` per page. | The profile of the 12 nodes | Not measured alone. Installing a base: 0.34 to 0.06 ms at 5M sites. |
| A sparse step function has a third bitmap level. Each filled 16 bytes per 4,096 tour positions, about ten times per epoch. | `IndexSteps` had 7% of the calling thread's samples | Not measured alone. With the previous row, apply fell from 2.6-2.8 to 2.1-2.3 ms. |
| A rebuild gets threads for the entries that arrive during it, not for those at its start | At 5M sites and 32 cores it started on up to 8 threads, on all three nodes at once, and epochs beside it took 21 to 38 ms instead of 9 | Not measured alone |

## Restart

A replica loads its checkpoint and replays up to 240 s of deltas. Loading 40M sites from memory now takes 1.5 to 1.7 s, since the blocks are decoded and the fresh pages are
touched on all threads. [chunked-forest.md](chunked-forest.md) has 3.7 to 5.0 s for one thread.

The replay built a path index for each epoch, which nobody could read. `Forest::ApplyDeltas` merges a batch like a binary counter, and indexes only its end.
About 1,150 deltas of 1,500 updates took 5.1, 5.8 and 5.5 s one by one, and 3.0, 3.1 and 3.6 s in batches of 64.

- The first version merged while the lower layer was at most three times the upper one. It gained only 16% on one thread: composing splices costs more than the index.
- Batches of 2 MB let a node with a limit of 60 MiB peak at 90, because its memory is checked between batches. The old batches of 512 KB had done so in one of
  three runs. A batch now has one byte per 16 sites, and at least 96 KB.

## Overload

Epochs of 200,000 updates: 728,000, 816,000 and 848,000 updates/s before, and 728,000, 760,000 and 712,000 after, with 141 bytes per site instead of 177 to 189.
Rebuilds start earlier, path queries cross the absorbed layers, and a leaf of the index costs one more cache line, so classification rose from 28-32 to 33-36 ms and
planning from 79-96 to 95-102. Memory comes before the rate.

An update costs 8 µs of CPU time, so 8 cores cannot exceed 1,000,000/s. The profile is flat: no function has more than 5%, and the rebuilds have about a quarter.

| Attempt | Result |
|---|---|
| Finding the roots of the cycle rule's union-find in batches | Its serial CPU time fell from 6.7 to 4.2 ms per 100,000 updates. But planning took 40 and 37 ms instead of 33, with the list of pairs that this needs. |
| `prefetchw` for the roots that a bulk run's merge unites | 3.2 and 3.7 s against 3.5 and 3.3 |

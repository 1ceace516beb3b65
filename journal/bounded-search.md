# Bounding every search

## Problem

With many central cuts, a slot of 44M links spent 60 ms in its index on about one core, gave up, and then scanned for 17 ms on seven. It did so in every epoch.
A p99.9 lag of 100 ms leaves 15 to 20 ms for the worst search on 8 cores.

## Method

`shard_benchmark` replayed one store on 8 threads, and checked every certificate against the recording. A temporary patch timed the phases.

| Trace | Links | Cuts per epoch | Epochs |
|---|---|---|---|
| *central*: `central-cuts` | 45M | 1,750 | 1,500 |
| *regions*: `price-regions` | 44M | 2,200 | 400 |
| *drain*: `tree-hits` | 45M | 269,000 | 24 |
| *towns*: `trunk-cuts` on `towns` | 4.4M | 940 | 700 |

The 32-core machine was shared, at a load of 25 to 90. Woken threads then often queued on one core, so the patch could pin them. **Figures are single runs**, in ms per search,
and different rows are not comparable. Those marked † ran side by side with pinned threads; two such runs of one binary differed by 2%.

## Changes

| Change | Trace | Wall before | Wall after |
|---|---|---|---|
| The index search recruits threads once its cost so far predicts enough work, instead of by the number of ranges | Writes that cut 250 rerouted trunks, one node on 4 threads, three rounds | 37, 27, 35 | 27, 22, 25 |
| It starts on all threads if the number of items alone predicts that | central, pinned | 11.8 | 8.8 |
| A scan filters the labels (a forced scan, with the mapping) † | regions | 42.4 | 17.5 |
| The filter, the lower budget, the backoff, and eight times smaller tasks in the mapping, together | towns | 10.5 | 5.9 |
| A search whose intervals alone would exceed the budget scans at once † | regions | 15.5, p99 41 | 14.6, p99 31 |
| Large scans share the decided groups among their threads † | drain | 92 | 83 |
| Their links within one fragment skip the lookup of its group † | drain | 109 | 86 |
| The pool spins by the measured wake-up latency, with emulated wake-ups of 0.3 ms † | central | 14.6 | 10.8 |
| The same with this machine's wake-ups of 40 µs † | central | 8.9 | 8.8 |

**The probe was a wrong guess.** The first version always ran one task alone to learn the cost of an item. The estimates were 2.5 times too low and the first items are often cheap,
so the calling thread did 2.7 times each other thread's share. It remains only for loops that look small.

**The filter.** A scan mapped both positions of each link to their fragments, at 4 to 7 ns per link, although nearly all links stay within a group. A table of 512 KB now names the group of each cell
of positions, and only links between two groups or in a divided cell are mapped: 4 to 6% at full size. The thread that selects links rebuilds the table when the mapping has cost enough.
At first a scan began without a table, which left the first million links unfiltered.

| A loop over 46M random labels on 8 threads, ms | Table of 32 KB | 512 KB | 4 MB |
|---|---|---|---|
| Only reading them | 4 to 7 | 4 | 4 |
| Scalar, with prefetching | 7.4 | 12.5 | 30 |
| SSE2, without prefetching | 9.1 | 13.8 | 40 |
| SSE2, with prefetching (kept) | 5.6 | 10.7 | 20 |
| AVX2 gathers | 4.6 | 8.3 | 19 |

Gathers would need a second code path, and microcode updates have made them slow on several processors. The whole scan of regions takes 14 ms, against 4 for reading the labels.

**The budget** is half the CPU time of a filtered scan, since the index search gains about half as much from 8 threads. Mapping no longer counts, because both methods need it.
After an abandoned search, the next 1, 3, 7 and at most 15 get a third. That still unites the small fragments, and finds those that no link leaves; the scan no longer runs to its end for their sake.
A budget from the previous scan's length was rejected by reasoning: a short scan would starve the next search's small fragments, and so lengthen the next scan.

**The pool.** On the cluster's virtual machines, waking 7 threads blocked the caller for 0.1 to 0.4 ms, and the last one started after 0.4 to 2 ms. A thread spun for 0.1 ms, and not at all
after any preemption, even by a message's handler. It now spins for four times the mean latency, at most 2 ms, yields to any other thread of its core, and stops only after losing 0.5 ms to one.
Where wake-ups are slow, the caller wakes two threads and those wake the rest. A preloaded library emulated such a host; **this change alone was not measured on a real one.**

## Result

The start against 49a699bc, which also has the [new index](index-targets.md). Three rounds side by side, without pinning, at a load of 60 to 85:

| Trace | Wall before | Wall after | CPU before | CPU after |
|---|---|---|---|---|
| central | 19.3, 16.4, 20.8 | 12.1, 9.0, 13.2 | 40, 40, 41 | 38, 39, 35 |
| drain | 159, 187, 180 | 113, 126, 166 | 1,003, 975, 898 | 717, 787, 747 |
| `trunk-cuts`, towns of 1,000 sites, 2M links | 5.6, 6.2, 6.1 | 2.0, 2.0, 2.5 | 12, 15, 12 | 9, 10, 7 |
| `tree-raises`, 2M links, 2,000 updates | 4.4, 4.1, 4.4 | 3.5, 3.4, **4.9** | 6.6, 6.7, 6.1 | **17, 18, 12** |
| regions, one round | 28.4 | 25.5 | 47 | **72** |

The policy minimizes wall time. A small slot with many cuts now scans on all cores where it used the index on one or two, which more than doubles its CPU time.

## Three nodes on one idle machine

Release 0.2.0 (cf42f540) and bc9659c7 alternated on an idle 32-core AMD EPYC virtual machine, with a random seed per run. The commands were
`bench/run.sh tree-hits --sites 5000000 --duration 15` and `bench/run.sh metro --sites 1000000 --duration 10`. These are all runs, and each was verified.
Lags and latencies are in ms. The commits differ in much more than the search.

| Figure | `tree-hits`, 0.2.0 | `tree-hits`, bc9659c7 | `metro`, 0.2.0 | `metro`, bc9659c7 |
|---|---|---|---|---|
| Import, s | 15.9, 15.1, 14.7 | 14.3, 14.7, 14.5 | 3.2, 3.2, 3.5 | 3.5, 3.4, 3.6 |
| Lag p50 | 16.9, 17.2, 17.2 | 16.1, 15.7, 16.4 | 7.6, 7.9, 7.8 | 8.0, 8.5, 8.0 |
| Lag p99 | 41, 41, 46 | 37, 30, 30 | 12.6, 12.0, 12.2 | 12.1, 12.9, 11.9 |
| Lag p99.9 | 54, 52, 96 | 70, 37, 37 | 32, 15, 25 | 19, 16, 17 |
| Maximum lag | 60, 56, 111 | 76, 43, 43 | 41, 17, 31 | 24, 19, 21 |
| Local query p50 | 0.38, 0.39, 0.38 | 0.40, 0.40, 0.41 | 0.36, 0.36, 0.36 | 0.38, 0.39, 0.38 |
| Local query p99 | 4.0, 3.6, 3.5 | 2.7, 2.8, 2.8 | 1.2, 1.1, 1.2 | 1.3, 1.3, 1.2 |
| Local query p99.9 | 42, 7.7, 6.5 | 5.2, 5.6, 5.3 | 4.1, 3.1, 3.4 | 4.1, 4.2, 2.6 |
| Slowest local query | 76, 50, 47 | 12, 36, 48 | 36, 6.6, 37 | 30, 62, 5.7 |
| Mean % of a core per node | 238, 240, 234 | **483, 482, 493** | 122, 129, 128 | **152, 158, 158** |
| Highest peak of a node, MiB | 4,890, 5,104, 4,914 | 5,231, 5,384, 5,358 | 1,180, 1,192, 1,185 | 1,253, 1,256, 1,207 |

With `tree-hits`, the median lag fell by 6% and the p99 by a quarter, for twice the CPU time and 9% more memory. The ranges of the p99.9 overlap.
`metro` gained nothing, and uses a quarter more CPU time. The added CPU time was not profiled.

`price-regions` was not measured on this machine. The budget, the backoff and the parallel mapping (3d3b9556) alternated with their parent commit, in replays of 2M sites on 8 threads.
The mean search took 3.5, 4.6 and 3.7 ms before and 2.4, 2.4 and 2.4 after on `trunk-cuts` with `towns`, which now mostly scans. On `central-cuts` it took 2.2, 2.4 and 2.0, and then 2.1, 2.0 and 2.0.

## What failed

- **Subcells** (ef0fd01d): a cell names its main group and has a bit for each 32nd of it. On regions it halved the mapped links, but the loop took 2.5 ns per link instead of 1.85.
  On drain, without relabelling in the scan, it mapped 13M of 45M links and took 746 ms of CPU time against about 900, and the jobs then had to relabel. It may pay where a cache miss costs more.
- **A filter of 8 MB** for a million intervals: 113 ms against 90 †.
- **Fewer rounds** on central: size limits from 8,192 by 16, and from 65,536 by 32, took 9.6 and 10.1 ms against 8.8.
- **Omitting the ranges that a heavier tier cannot improve** before its set-up: 11.0 against 10.9 †.
- **Counting the pieces that the mapping reads** as lost time, to relabel sooner: 8.8 against 8.0 †, with 7% fewer intervals and 37% more time in jobs.
- **A fixed spin of 1 ms** that ignores preemption: 15.8 against 11.8 † on the loaded machine.

Not built: skipping the links that are lighter than the lightest cut link. It needs the old keys on the wire, and with a thousand cuts one of them is nearly always light.

## What is left

- **The worst case is about 30 to 40 ms,** an abandoned search with the full budget and then a scan. The index's estimates are still about 1.5 times too low.
- **The index search gains only 2.5 to 3 times from 8 threads.** Of 8.8 ms on central, its loops take 3.8, the mapping 2.1, and the serial set-up of 22 searches of a tier about 2.
- **A loop waits for a task whose virtual CPU the host has withheld.** The index's tasks are idempotent, so another thread could repeat one, but the late thread would have to keep the round's data alive.
- **A large scan is bound by the cache misses of its table** of 21 MB, which the filter cannot save while the scan translates every label.

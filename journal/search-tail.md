# The slowest epochs at the planner's load

## Problem

With the [range index](range-index.md), three local nodes at 5M sites had a median lag of 15 ms, but a p99.9 of 63 to 138 on `tree-hits` and 242 to 283 on `tree-raises`.
At 40M sites on 12 nodes (02b1a6a), `tree-raises` had a median of 189 and a p99.9 of 897, no better than the scan.

A temporary patch logged each epoch's critical path. It also logged the wall time, CPU time, page faults and preemptions of each search, job and large allocation.

## Causes

| Seen in the trace | Cause | Change |
|---|---|---|
| For a second, searches took 30 to 63 ms with 12 to 19 ms of CPU time and up to 83 preemptions | All replicas reach the relabelling limit together, and each job took all cores. A nice value of 5 does not keep it from preempting a task that the search waits for. | A job starts on one thread. Its share of the threads is the square of the backlog that has arrived since, where 1 is the interval between two jobs. |
| An `advance` of 31 ms beside a `malloc_trim` of 55 ms; further trims of 25 to 50 ms every few seconds | Each new peak of the large arrays trimmed every arena, under its lock | Trim only if malloc's resident free memory exceeds a 32nd of the arrays, and check that after a slot's load |
| On 12 nodes, `shard_merge` took 10 to 200 ms from 3,000 cuts on | Three slots waited for their slowest, which a hedge cannot shorten, to save their cell under 1 ms. The slow ones had lost their cores to the host. | Merge only for a saving of 100,000 links. That number is calculated, not tuned: 15 ms at 150 ns per link. |
| Peaks every 3 s: epochs of 21 to 38 ms instead of 9, slower in all stages | They coincide with the forest's base rebuild. **The guess of a slot's job was wrong.** | None in the slots |

**Scans that sustain themselves.** A store became eager after a few large splices, and lazy again only below half that size. A stall causes large splices at any load, and
on a slow host the scans then keep them large. This was derived from the code and from the starved runs of [range-index](range-index.md); the traces above did not reach that state.
A splice's size depends on the previous epoch's duration, but the pieces per second depend only on the load. So eagerness now also needs a leaky bucket of pieces to be full.
Counting only the pieces of consecutive large epochs needs no clock, but would never leave the state once it is in it.

`SCHED_IDLE` for the jobs' threads was rejected by reasoning: under overload, a starved thread would hold a task of the job, and an unprivileged thread cannot leave that policy.

## A cluster on one machine

`bench/run.sh WORKLOAD --sites 5000000` on an idle 32-core AMD EPYC virtual machine, with the changes above and before those below. **Single runs** of 15 to 30 s, all verified.

| Workload | Variant | Lag: p50, p99.9, maximum | Search on the critical path, ms | Cores per node |
|---|---|---|---|---|
| `tree-raises` | | 21, 73, 83 | 3.9 | 3.2 |
| | The second replica searches only when hedged | 19, 67, 77 | 4.1 | 2.8 |
| | Also, searches on one thread | 18, 60, 72 | 3.5 | 2.6 |
| `tree-hits` | | 19, 58, 68 | 2.8 | 3.2 |
| `tree-raises`, `random` | | 21, 52, 63 | 3.7 | 3.9 |
| `price-regions` | | **91, 190**, 198 | 30 | 5.9 |

So a search of 400 cuts gains nothing from 32 threads. Neither variant was adopted as it is: a search with bad prices needs the threads, and the second replica's
search shortens hedges on separate machines. Instead, tasks became two to five times larger, and small foreground merges stay on one thread.

## Cache misses of the search

On a store of 51M links with 800 cuts, a search visited 35,000 lists at 100 ns each, and read 11,700 of 80,000 zones of the pending pieces. Half of both profiles was on
the first load of a list or zone. The descent is now breadth-first over 256 runs of nodes with prefetching, adjacent buckets are filtered in one pass of
vectors, and the mapping lists the zones that it must read before it reads them.

CPU ms on one thread, in every eighth epoch of a replay. Old and new ran side by side once, on a loaded machine; the old code alone varied from 7.7 to 10.2 in the first row.

| Store | Mapping: old, new | Lists: old, new | Search: old, new |
|---|---|---|---|
| `metro`, 51M links, 800 cuts | 3.5, 2.1 | 4.6, 3.1 | 10.2, 6.8 |
| `random`, 44M links, 1,500 cuts | 4.2, 4.0 | 3.0, 2.1 | 10.5, 8.9 |
| `regions-2`, 17M links, 1,500 updates | 12.6, 13.1 | 25.8, 23.6 | 39.2, 37.5 |

The estimate had been a factor of two. The search now examines 1.4 to 1.9 times as many entries, since it reads small buckets whole.

## Result

`bench/run.sh tree-raises --sites 5000000 --duration 25`, three alternating rounds on a 32-core AMD EPYC virtual machine, all verified. The new commit also has that
period's changes to the forest and the epochs, so this is not the gain of the changes above alone. **The target of 50 ms is not met.**

| | 02b1a6a | f8edae5 |
|---|---|---|
| Lag p50 | 25; 21; 21 | 18; 22; 30 |
| Lag p99 | 182; 154; 179 | 36; 51; 102 |
| Lag p99.9 | 237; 191; 246 | 59; 96; 127 |
| Maximum lag | 245; 207; 259 | 75; 114; 140 |
| Cores per node | 3.8; 3.6; 3.6 | 2.6; 2.6; 2.6 |
| Seconds for which the virtual CPUs waited for the host | 32; 22; 4 | 8; 24; 94 |

## What is left

- **`price-regions` is the worst workload.** The key prefix holds the lightest sixteenth of the links, which cross no fragment there. It costs 6 ms, unites no large
  groups, and leaves 100,000 intervals. A prefix would have to start at the lightest key that crosses.
- **The search slows as the splices pile up,** from 2.7 to between 6 and 9 µs per cut on 12 nodes. The estimate of that loss, 160 ns per interval, is several times too low on `metro`,
  and about right on `regions-2`. A measured loss would relabel sooner where that pays.
- **A node that has taken over a slot searches its two slots in turn.** The critical path counts the first search as `advance` of the second.
- Each replica still composes its own splices, and the full scan is unchanged.

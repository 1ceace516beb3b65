# Forest stages on all cores

## Problem

On separate 8-core machines, release 0.1.0 took 73 + 188 + 222 ms to find the cuts of 145,000 tree hits at 40M
sites, plan the delta and apply it. The goal was 100 ms. **It has not been reached in a real run.**

All figures are from `forest_benchmark` on `tree-hits` traces, with compaction running concurrently on the same
cores. *Epoch* is the mean of cuts + plan + apply, in ms. The machine had 32 shared cores and a load average of 14
to 100. Versions alternated. Every run ended with Kruskal's tree and with the same site positions as the old code.

## Result

| Sites, updates per epoch, threads | Epoch, before | After | Deferred index | CPU seconds, before | After |
|---|---|---|---|---|---|
| 40M, 145,000, 8 | 684, 492, 419 | 490, 187, 169 | 133, 45, 41 | 46, 54, 54 | 54, 54, 63 |
| 5M, 2,500, 8 | 11.3, 8.3, 8.4 | 5.3, 5.3, 5.1 | 2.1, 1.8, 2.3 | 11.1, 13.6, 11.6 | 21.0, 19.7, 16.9 |
| 5M, 50,000, 1 | 162, 194, 171 | 124, 104, 111 | 40, 37, 41 | 10.4, 10.5, 11.5 | 10.5, 10.0, 10.6 |
| 5M, 2,500, 1 | 14.8, 9.1, 9.6 | 6.7, 6.7, 6.2 | 3.6, 3.7, 3.3 | 9.4, 7.7, 8.6 | 8.1, 8.3, 8.3 |

The load averages of the first row were about 77, 48 and 22. With one thread, compaction had a second core. The peak at
40M sites rose from 173-182 to 190-191 bytes per site; the highest of the final code at 5M was 220.

## Each change, on modelled cores

At a load average of 70, real runs of the steps below took 129 to 253 ms in no order. So `RunInParallel` was
temporarily replaced: it ran the tasks serially, and charged the CPU time of their greedy schedule on 8 cores, plus
10 µs. **This model ignores cache traffic between cores and wake-ups**, and real runs at a load average of 15 to 23
took 48 to 54 ms where it gives 29. At 40M sites it gives 92 and 108 ms. The table is for 5M sites and 50,000 updates.

| Change, cumulative | Epoch | Its own stage | CPU seconds |
|---|---|---|---|
| None | 112, 93, 75 | | 12.8, 12.0, 10.5 |
| Parallel radix sort | 72, 89, 69 | | 11.8, 13.3, 11.2 |
| List-ranked splice, parallel step functions | 57, 68, 62 | Apply 40-53 → 31-37 | 10.8, 11.9, 11.0 |
| Parallel tables and directories | 50, 62, 57 | Apply → 23-29 | 11.8, 12.9, 12.2 |
| Parallel cuts and plan | 39, 43, 39 | Cuts 7-8 → 3-4; plan 20-25 → 14-15 | 11.9, 11.7, 10.9 |
| Chunked codecs | 40, 43, 39 | Splice and fragments, both ways, 8.0-9.3 → 2.8-3.0 | 12.7, 13.2, 11.8 |
| Deferred merge and index | 29, 35, 27 | Apply 21-23 → 10-14 | 11.9, 12.9, 11.5 |
| Parallel index | 33, 32, 28 | Index 11-13 → 7-9 | 12.7, 12.6, 11.5 |

The delta's own share of the codecs' gain is within the noise; it has chunks because it shares the list codec.

## Scheduling, in real runs

| Change | Trace | Without | With |
|---|---|---|---|
| Spinning for 100 µs | 5M, 2,500 | 6.9, 6.1, 6.1; CPU 18, 16, 14 s | 5.3, 5.3, 5.1; CPU 21, 20, 17 s |
| | 5M, 50,000 | 50, 46, 52 | 54, 48, 49 |
| Compaction threads by backlog | 5M, 50,000 | 59, 48, 64; longest epoch 138, 178, 191 | 55, 38, 59; longest 132, 75, 130 |
| One futex call instead of a semaphore post per thread | 5M, 50,000 | 55, 38, 59 | 54, 48, 49 |

A trace of each loop showed the first woken thread preempting the caller before it had woken the others. The futex call
removes that case in no more code, but its gain is within the noise. An unprivileged thread cannot raise its
priority again, so the backlog raises a job's thread count instead. In one pair of `stall_benchmark` runs at 10M
sites, the longest epoch during a rebuild fell from 36 to 13 ms with all changes.

## Not kept

- **OpenMP** (libgomp, dynamic schedule, default wait policy): 161 ms and 56 CPU seconds, against 72 ms and 20, in one
  pair of runs at a load average of 30. Its barrier waits for every thread of the team, even one without a task.
  oneTBB was not tried.
- **Directory insertion by compare-and-swap**: 11-26 ns per id on one core, against 4-12 before. Finding the free slots in
  a separate loop did not help. Partitioning by region takes 5-15.
- **Prefetching in the cycle rule's union-find**: plan 14.2, 15.5, 15.2 → 14.1, 14.2 ms in the model.
- Longer spins, `SCHED_BATCH` and pinned threads: no gain that one run each under load could show.

## What remains

Planning is half of an epoch. Its serial union-find passes took about 24 ms at 40M sites in a profile under load, 14 of
them in the cycle rule. The Borůvka tree of a base rebuild is serial too.

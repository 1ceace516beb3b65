# The coordinator's stages in large epochs

## Problem

Without [overlapped epochs](overlapped-epochs.md), the coordinator's cut, merge, plan and apply take 385 of the 893 ms of an epoch that drains tree hits on the full graph.
A sustained 500,000 updates/s needs a drain of about 700,000.

## Method

`forest_benchmark --rate 600000 --threads 8` on 8 cores, with the first 36 epochs of a `tree-hits` trace of 40M sites and 400,000 updates per epoch. *Epoch* is the mean of
cuts, classification, plan and apply. The trace's final tree was the old code's and not Kruskal's, to save memory. Every build ended with the same tour hash.

The machine had a load average of 55 to 130. At a high priority, parallel loops still ran on only 3.5 of the 8 cores, because the scheduler finds no idle core for a thread that it wakes.
So each pool thread was pinned for these runs. The machine's speed also varied by 30% between runs, with unchanged code. The epoch's time divided by the run's CPU seconds varied far less.

A profile gave each sample the weight 1 / (threads running at that moment), which shows where the wall time goes. A quarter of it had one thread:

| Serial work | ms per epoch |
|---|---|
| The cycle rule's union-find, on about 1M edges | 30 |
| The cut rule's union-find | 4 |
| Zeroing and copying `std::vector`s | 5 to 8 |
| Pendant edges; attaching components | 3; 3 |
| Decoding the updates | 2 to 4 |

The parallel work is flat: no function has more than 5%. An update takes 3.3 µs of CPU time in the stages and the index, and 1.9 µs in rebuilds.

## Changes

Each row includes those above it.

| Change | Epoch, ms | Plan | Epoch per CPU second |
|---|---|---|---|
| None | 263, 275 | 127, 136 | 3.09, 3.40 |
| Link lists are decoded straight into uninitialized, recycled arrays | 226 | 107 | 3.18 |
| The cycle rule's union-find is on huge pages, unites by size and prefetches | 181, 229, 225 | 84, 102, 101 | 3.08, 3.19, 3.14 |
| A rebuild pauses during the stages, and gets its threads earlier | 197 (a prototype), 216 | 88, 96 | 2.92, 2.83 |

The second row's own gain is within the noise. The third cut that loop's samples from 0.97 to 0.55 s.

**The rebuild.** In overload one runs during 60% of the time, on up to all threads. Its lower priority does not protect a stage, since each of the stage's loops waits for a thread that has lost its core
for a time slice. A job now starts no task while a stage runs on several threads, and uses the time of the search instead. An overdue rebuild does not pause, so the layers stay bounded
when the searches are short. Small epochs are unaffected: their stages and the rebuild have one thread each.

| All changes, in three alternating pairs | Before | After |
|---|---|---|
| Epoch, ms | 225, 229, 245 | 187, 204, 222 |
| Longest epoch | 364, 461, 368 | 290, 356, 425 |
| Mean rebuild job | 1,394, 1,350, 1,411 | 1,043, 1,138, 1,228 |
| CPU seconds | 69, 68, 76 | 68, 70, 77 |
| Peak bytes per site | 145, 148, 143 | 141, 145, 145 |

That is 9 to 17% of the coordinator's stages, and so at most 7% of an epoch on separate machines.

On a dedicated forest node with 10M sites and epochs of 350,000, one pair of unverified drains showed no gain: 608,000/s against 698,000 before. The search, whose code was the same, was also
15% slower in the first run, so that pair says little. The updates are now also decoded in parallel, which the benchmark does not include and which was not timed alone.

## Memory

That node peaked at 260 to 271 bytes per site: about 150 in large arrays, and the rest in `malloc`'s arenas. The history and the backlog had 240 MB. Twenty pool threads' arenas had 25 MB each,
because whichever thread summarized a delta allocated its tree change. The calling thread now does. In one run each, the memory outside the large arrays ended at 1,003 MB before all changes,
at 882 MB with those above, and at 667 MB with this one. The last run was a sixth longer, and its peak was still 271. A checkpoint is the likely cause, but that was not traced.

A coordinator of 115M sites took 24,000 page faults a second with overlapped epochs. This node takes about 2,000 in a drain, and the benchmark under 300 once its heap has grown, before and after
the changes. So the cause of the 24,000 was not found.

The target of 128 is missed, and no small change reaches it. Calculated for 40M sites:

| Bytes per site | At the planner's load | In overload |
|---|---|---|
| The old base with its path index, and the new base | 106 | 106 |
| Layers | 13 | 20 to 26 |
| Their merged copy, or a large epoch's arrays | 10 | 15 to 25 |
| History, backlog and `malloc`'s free memory | 15 | 25 |
| The nodes that a checkpoint holds, if it outlasts a rebuild | | 34 |

## Not built

| Idea | Estimate |
|---|---|
| One parallel Borůvka round before the cycle rule's union-find | 12 ms of 890 |
| `SCHED_IDLE` for the rebuild's threads | On a saturated machine, a job would wait for a thread that has its task and no core |
| A replay without any path index, with synchronous rebuilds | 0.4 µs per update instead of the 0.8 measured at 10M sites. The log's 40 bytes per update then limit it on separate machines. |
| A forest checkpoint every 16M updates instead of 32M | Half the replay after an overload, for twice the checkpoint writes during one |
| Admitting a large writer only while less than one epoch waits | Steady updates beside `region-reprice` would still wait for two or three epochs of 0.6 s |

# Routing around a slow node

## Problem

On shared hosts a node loses 2 to 4 of its 8 cores for minutes. In a traced run of 0.2.0 on the full graph, one shard node lost 2.9 cores, searched in 107 ms where the
median took 46, and was the last in 77% of the epochs. Only 3% of the epochs hedged. Three special signals existed, and none applied:

- The lateness of timers moved a leader or coordinator only from 12.5 ms on.
- The apply time per tree change needed 200,000 changes, a threefold slowdown and two read replicas. Twelve nodes have no read replica.
- The hedge delay of large epochs started at its maximum, and changed only after a hedge.

## Design

Nodes report the recent time of steps that their peers perform with equal work, and the controller lists those far above the median in its replies
([architecture](../docs/architecture.md#slow-nodes)). That one list replaces the first two signals.

| Option | Verdict |
|---|---|
| A calibration loop, or the kernel's steal time | Not built. A fixed sort had [ranked a slow cell among the fastest](cell-choice.md). Steal time misses quotas and slower processors. |
| Exchanging jobs in the cluster map | Removed for slow nodes. A revision voids the checkpoint claims, so it needs a high threshold, and it cannot leave out one of three cells. |
| Hedging a slow node's slot from the start | Not built. Two nodes would search it, each after its own primary. |
| A substitute primary that searches a fork | Built first. A store that relabels by scans cannot be forked, so the two searches ran in turn: a p99 of 537 ms in the simulator, against 151 without a slow node. |
| **A substitute primary that searches both slots concurrently** | Chosen: 136 ms there. Above 32,768 cuts they still run in turn, for memory. |
| Dividing a scan between both other replicas | Not built. Replicas have different layouts, so the parts must be ranges of keys or hashes, and a scan reads every label either way. |

A slow node still applies every delta and searches its own slot, without being waited for, so its recovery shows. The list is empty until protocol 7 is active,
since a coordinator of 0.2.0 would not yield. [That has since been narrowed](bug-starved-node-keeps-jobs-until-finalization.md) to clusters with such a node.

## Results

**The simulator**, 12 nodes and 2.5 ms round trips, one node's computations three times as long. Each figure is one run of 4 s: p50 and p99 of the lag in ms, against 85 and 151
without a slow node. It charges two concurrent searches as one, so it assumes idle cores.

| Slow node | The first 4 s, with the detection | The next 4 s |
|---|---|---|
| Shard | 197, 606 | 85, 136 |
| Leader, which is also a shard node | 285, 625 | 84, 132 |
| Cell | 290, 580 | 84, 140 |
| Coordinator | 473, 1,120 | 87, 141 |

**Twelve processes** on an idle machine of 32 cores, with `bench/time_slow_node.py`: 1.5M sites, 50,000 tree hits/s, and one node stopped for 10 ms of every 15.
Commit e2746a25 alternated with a build of it that lists no slow node. Each figure is 6 s, after 5.5 s of warm-up, and all runs were verified.

| Slow node | p50, without | p50, with | p99.9, without | p99.9, with |
|---|---|---|---|---|
| None | 18, 16, 17 | 17, 15, 14 | 165, 170, 119 | 143, 144, 148 |
| Shard | 33, 20, 20 | 20, 17, 15 | 138, 182, 166 | 181, 148, 156 |
| Coordinator | 51, 44, 44 | 17, 15, **36** | 177, 142, 89 | 145, 141, 175 |
| Leader | 44, 42, 42 | 15, 15, 14 | 148, 59, 150 | 147, 128, 173 |

**The p99.9 shows nothing here.** Almost every run has a stall of about 140 ms, also without a slow node, whose cause was not traced. In the run with 36 ms the coordinator was not
listed: a delta takes 1.2 ms at this size, so its excess is near the margin of 1 ms. With three and six equal nodes of one core each, no node was listed in two runs of 17 s each.

**Hedges.** In the simulator, with random stragglers of 2 to 7 times and every attempt treated as large, a delay that starts short and shrinks by 2% in each epoch without a hedge
lowered the p99 from 233 to 200 ms, for 9% more searches by secondaries. Small attempts gained nothing beyond the noise. Not waiting in a cell for a hedged slot's primary
gained nothing either (233 to 228), and was dropped.

## Wrong guesses

- **A margin of 3 ms** missed a slow coordinator in one of three runs of 2M sites, and found it late in another.
- **A fixed recovery time of 10 s** let brief noise on a loaded test machine list six nodes of one cluster within 12 s. A node now stays listed for as long as it has been slow.
- **Moving the leader after 5 s on the list.** On the full graph a leader at 1.75 times the median moved, and the run's slowest epoch was at that moment. The slowdown now accumulates,
  and a successor stays for a minute, because the leader's own work can be what makes it slow. [commit-path](commit-path.md) has the leader's timers.
- **A factor of 1.5 for slots.** In bursts and drains of the full graph, with 7 of 12 nodes losing cores, a substitute searched two slots in turn and was often the last itself,
  by 150 to 550 ms. Slots now move only from twice the median. That change has not run on the full graph.

## What is left

- The detection takes 2 to 3 s, and took 6 s for a coordinator at the start of one run on the full graph. A slowdown that begins during a run of five minutes therefore still sets its p99.9.
- The substitute is any replica that is not slow, and may itself take up to twice the median. The list has no speeds by which to choose the fastest.
- Where one search uses all cores, a substitute turns a threefold search time into a twofold one, and no better.

## The thresholds

A node is slow once, for about a second, a delta has taken 1.5 times as long as on the median node or a slot twice as long, and 1 ms longer, or once its timers are four times as late and 10 ms later.
For the log leader the limits are lower: 1.5 times for a slot, and three times and 0.5 ms for its timers. A node recovers once it has had less than half of that excess for as long as it was slow, or for 10 s.

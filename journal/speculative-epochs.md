# The epoch protocol as a state machine, and epochs on uncommitted deltas

## Problem

On the full graph, an overload epoch of 1,130 ms spent 283 in apply and commit and 290 in transfers to and waits for the cells. At the planner's load,
apply and commit took 9.2 ms of 41. The forest thread computed every stage, and meanwhile neither wrote nor read its sockets. Four mechanisms chose the
coordinator, and the protocol could be tested only in the simulator.

## Options for the commit

| Option | Outcome |
|---|---|
| Cells find the cuts early, and shards wait for the commit | Rejected by calculation: it fixes the epoch's version 6 ms earlier and shortens the cycle by 2, so the lag grows |
| The log orders each epoch's version in advance, and the delta is final once planned | Rejected: a delta's bytes depend on a replica's compaction state, and read indexes would wait for a whole epoch |
| Only primaries follow an uncommitted delta | Rejected: it doubles the polls of small epochs |
| Shards search in the old tour, with translated fragments | Not tried: cells would classify each update twice |
| **All slot replicas follow it, and reload if it loses** (1e5f81f) | Built, measured and [left out](#why-speculation-was-left-out). Its code is in 2e6505c |

Three rules made a loss rare: a replica that has a delta serves no other attempt on its base and commits it if its coordinator does not;
a cell that has served two coordinators on one base waits for the commit; and a coordinator with shards waits until another cell has the delta.

Two hazards needed a fix, and `SlotsRecoverFromADeltaThatEveryForestReplicaHasLost` failed without either. A slot checkpoint ahead of the last
committed epoch blocks every later epoch after a restart. So do running slots whose delta no forest replica has any more.

Random faults discarded a delta in only 2 of 400 seeds, so `CompetingDeltasTest` forces that.

## Measurements

Three clusters of separate machines ran `tree-hits` on `metro`:

| Cluster | Nodes | Sites | Offered in overload |
|---|---|---|---|
| Dedicated | 3 log nodes of 4 cores, 8 forests of 6, 24 shards of 2 | 5M | 800,000/s |
| One core | 32 | 2M | 300,000/s |
| Three nodes | 8 cores each | 3M | 700,000/s |

The parent commit (82ea08f) and the rewrite ran side by side on the same machines, and got the load alternately. The idle one could still compact and write
checkpoints. Temporary switches selected each variant. Runs were short: 5 s of overload, or 8 s at 50,000 updates/s and 4,000 queries/s. All six final trees
and the sampled answers of one version each were verified. The first run of each build followed the import at once.

| Thousand updates/s until all are visible | Dedicated | One core | Three nodes |
|---|---|---|---|
| Before | 371, 475, 491 | 113, 186, 186 | 256, 264, 346 |
| Rewrite | 467, 643, 595 | 138, 171, 169 | 295, 348, 343 |
| without speculation | 582 | 186 | 334 |
| with direct copies of the delta to the cells, instead of stripes | 495 | 179 | 379 |
| with one Borůvka merge of all slots | 531 | 170 | 341 |
| with adaptive hedges | 565 | 133 | 346 |

| Lag at 50,000/s: p50 / p99.9, ms | Dedicated | One core | Three nodes |
|---|---|---|---|
| Before | 76/137, 69/137, 66/115 | 135/338, 106/319, 104/266 | 158/259, 143/264, 90/163 |
| Rewrite | 69/134, 65/111, 63/119, 77/134 | 226/844, 110/261, 98/191, 97/220 | 95/212, 123/209, 82/171, 90/184 |
| without speculation | 70/110, 77/152 | 96/245, 116/243 | 82/182, 97/183 |
| with one merge of all slots | 72/129 | 86/161 | 142/313 |
| with adaptive hedges | 56/91, 57/88 | 101/295, 104/212 | 155/365, 87/161 |

- **Executors and stripes** gain 21 to 35% on the dedicated cluster, and the single run with direct copies suggests that the stripes give most of that.
- **One-core nodes gain no throughput, and lose 8% in two of three pairs.** There the executors only interleave the same work. The cause of the loss was not isolated.
- **Speculation** gains nothing in overload, where the commit ends about when the apply does. At 50,000/s it cuts the dedicated cluster's `apply` stage from 8.7 to 1.7 ms.
  The guess was that the epoch would shrink by as much, but it fell by only 3 to 5 ms: the commit had hidden the searches of hedged secondaries, which now delayed their nodes' next poll.
- **Adaptive hedges** removed those: from 0.24 to 0.56 per epoch to none, and the epoch from 31-40 to 27-28 ms. Kept. The other two clusters vary too much to show an effect.
- **One merge of all slots** lost again ([shard-exchange.md](shard-exchange.md)): the merge took 136 ms instead of 44 to 89. Dropped.

## Merges that wait for a busy node

A trace of the full graph showed merges of 250 to 650 ms, and between them epochs in which one node polled 300 ms late and 9 to 11 slots were overtaken.
The reading is that a cell's merge waited for that node, that all its slots were then hedged, and that their secondaries blocked the merges of their own nodes.
A merge now omits a busy minority, and its members get no work for secondaries. Only `CellTest` covers this; its gain was not measured.

## A loser with the winner's payload

Two deltas with one payload and different versions lead to the same tour. The first design let a slot that had followed the higher one keep its labels
in every case. That was wrong: if a committed epoch ends between the two versions, it can remove a site that the slot's links use, and the site returns
at another position. Reading found it, and no seed had; `LabelTranslationTest` showed the wrong labels. Reloading after every such loser would be simpler, but
competing deltas without a tree change have equal payloads. So the slot reloads only if the next epoch ends below its version.

`spantree_simulate --competing-deltas` adds competing coordinators to the other faults. It discarded a delta in 209 of 1,600 seeds.

## Why speculation was left out

The state machine, the executors, the stripes and the adaptive hedges are in the product. Epochs on uncommitted deltas are not.

- **The gain was within the noise.** The dedicated cluster drained 582,000 updates/s without it, and 467,000 to 643,000 with it. At 50,000/s an epoch was 3 to 5 ms shorter, and the lag was not measurably lower.
- **It had three hazards**, two of which blocked all epochs and one of which gave wrong labels. The random seeds had not found the third.
- **Slots would report uncommitted versions.** Memory admission and the detection of crash loops, which were written meanwhile, take a reported version as committed.

An attempt again starts only on a committed view. Its request therefore proves to a cell that the prepared delta is committed, as it did before the rewrite,
and the cell need not wait for the log. Of the three rules only the first remains, because it also saves computing an epoch again after its coordinator has failed.
The receipts, `SpliceRun.committed_version`, the reload of slots that are ahead of every forest, and their tests are deleted.

## What the executors cost a small epoch

An epoch now passes through about ten jobs in sequence. One client sent 1,500 single puts, one at a time, to three nodes on a shared machine. The builds alternated.

| Median latency of three runs, ms | Stages on the forest's thread | Executors |
|---|---|---|
| All cores | 1.88, 1.81, 1.88 | 2.15, 1.99, 2.10 |
| Two cores | 1.92, 1.90, 2.24 | 2.31, 2.39, 2.21 |
| Two cores, shared with four busy loops | 4.93, 4.61, 4.79 | 5.75, 5.11, 4.79 |

The simulator charges up to 10 ms before and after each job, so there an epoch can take 78 ms. With `max_epoch_updates` 1 that allows 13 requests per second,
and the densest workload sends more. Seeds 52010084, 52010794 and 52010890 of `--old-disks`, 3 of 1,500, failed with a healthy status: a preparing write without a session
must be acknowledged within one call. In the first, which was traced, it waited behind about 270 requests. Overload may delay acknowledgements, so [that step changed](test-changes.md#speculative-epochs).

Running short jobs on the forest's thread would remove most of those jobs. It was not built: it gains at most the 0.5 ms above, needs a size threshold,
and the classification may wait for a path index whose merge is long even after a small delta.

## Version gaps

The rewrite took an attempt's update count from its versions. An [offline recovery](../docs/recovery.md) skips about 10^14 of them, so the
attempt over that gap could not name its version, and would have reserved 10^14 updates. `EpochHistory::CountUpdates` now subtracts the gaps, and every
timeout, size class and metric of an attempt uses it. Carrying the count in `AttemptId` was the alternative; it would have put a field into an identity that is not part of it.

## Not built

- **Catching up without new labels.** A serving slot that falls behind its cell's history labels all its links again, even if the cell retains the splices.
  Two seeds with a history of 1,000 bytes, loads of 2 to 9 s and bulk runs stayed available, but were not healthy within 30 s: slots fell behind again
  within a second of each load. The cell would have to tell the slot whether its labels are still valid.
- **Views before the commit.** On average an applied view waited 4 to 7 ms for its commit on the dedicated cluster, and 1 to 35 on the others (`commit_wait`). That bounds the gain.
  The read index would have to cover the view first, which takes three hops of the commit's five, or else makes default reads wait for an epoch.
- **Dividing the cuts among the cells.** Every cell needs all of them. By estimate, sending the hits would take about as long as finding them, and a dedicated coordinator's copy is off the critical path.

# Queries that need the shards

## The problem

A non-tree link's details, a tree link's replacement and the no-ops of a write are known only to the slots. An
answer must hold at one committed version, but a slot replica stores only its latest epoch, and under load that
changes every 10 to 50 ms. No node may talk to all shards, and epochs must not pay for a feature that is unused.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| The origin pins a view and asks the slots for that epoch | They have usually moved on, and have dropped the links deleted since. |
| Slots keep snapshots of recent epochs | Memory and a bitmap copy per epoch, also when nobody asks; eager relabelling changes labels in place. |
| The coordinator adds the query to an attempt | Needs empty epochs in an idle cluster, and puts the search on the critical path. |
| No-ops in the delta | Every replica and the log's disk pay for each no-op. In return they would survive restarts. |
| **Cells repeat the query at every epoch until one epoch is complete** | Chosen. It may search two or three times. |

While unused it costs one map assignment per shard poll, one comparison per applied update, and 4 bytes per no-op.

Concurrent tolerances share one search. Cutting all their links at once gives fragments whose minimum spanning
forest contains each single replacement, so the epoch's own `FindCuts` and `Search` suffice.

## Measurements

Nine local processes on a 32-core machine that other work kept at a load average of 50 to 80, so tails are noisy.
`bench/time_analysis.py` on an idle cluster, linearizable, median milliseconds, before the second fix below:

| | 10,200 links | 10.2M links |
|---|---|---|
| Path (56 and 3,542 links) | 1.1 | 4.7 |
| Details of one link: tree, non-tree | 0.9, 1.3 | 1.0, 1.5 |
| Details of 10,000: tree, non-tree | 17, 18 | 22, 27 |
| Tolerance of one link: tree, non-tree | 2.1, 1.1 | 1.9, 1.7 |
| Tolerances of 1,000: tree, non-tree | 7.0, 5.5 | 53, 7.2 |
| No-ops of 10 versions; of 100,000 | 9.0; 13 | 1.1; 9.8 |

The 9.0 ms are for 10 versions in an epoch of 100,000 no-ops, which is converted whole. At 50,000 updates/s a
linearizable tolerance took 72 ms, and the details of a tree link, which need no slot, 64 ms. With 100 processes,
200,000 links, 5,000 updates/s, and one forest node and one shard killed, they took 148 and 84 ms, and no request failed.

## The worst gap: batches of tree links

**The first limit was too high.** 10,000 tolerances took 164 ms idle and 515 ms under load, on the threads that
compute epochs. The limit is now 1,000.

**Hedging multiplied the work.** With eight clients sending batches of 1,000 at 50,000 updates/s, p99 lag rose from
73-93 ms to 733, 461 and 45 ms in three runs, the last while the machine was less busy. The code had three faults.
After 50 ms all replicas of all slots searched, although the primaries were merely busy. Each retry searched
again. The pause between rounds counted only one of those searches. Now only missing slots are hedged, once half
have answered; a shard caches its result for the epoch; and the pause follows its total time. The three were not
measured separately.

| Alternating runs of 10 s | Before | After |
|---|---|---|
| Cluster on 6 cores: p99 lag, ms | 172, 309, 181 | 91, 101, 108 |
| Batches answered | 140, 114, 92 | 165, 146, 136 |
| Cluster on all cores: p99 lag, ms | 71, 246, 107 | 266, 65, 83 |
| Batches answered | 203, 140, 124 | 190, 230, 203 |

On all cores the noise hides the difference in lag: three runs without any query had a p99 of 170, 41 and 1,360 ms.
There, eight clients with single tolerances got 590 to 870 answers/s at a median of 6 to 11 ms, and the median lag
was 14 to 23 ms against 15 to 17 ms without them.

That fix first counted a primary that no longer had the no-ops as having answered, so its secondaries were asked only
after 750 ms. The simulator found it in 2 of 2,000 seeds, as a refused query in a healthy cluster.

## Searches on snapshots

On `regions-2` a search for 1,000 tolerances takes about half a second. It ran on the shard's thread, again at each epoch, and on the
secondaries too. The pause was capped at 0.5 s, so six clients raised the lag to seconds.

| Option | Verdict |
|---|---|
| The same protocol, with each search on a snapshot and a lane | Not built. Searches outlast epochs, so the slots finish at different epochs and never agree on one. |
| Lookups on snapshots too | Not built. A snapshot costs a bit per link, far more than a lookup. |
| **Agree on an epoch with lookups and snapshots, then search once** | Chosen. It adds a round trip. |

Three nodes on 5 cores, `middle-cuts --graph regions-2` with 2M sites at 500 updates/s, six clients of
`bench/repeat_link_queries.py`. Alternating runs of 8 s, at load averages of 68 to 108 on 32 cores:

| | Before | After | After, without the clients |
|---|---|---|---|
| Lag p50, ms | 7,766, 8,782, 10,420 | 13, 39, 30 | 39, 33, 30 |
| Lag p99.9, ms | 10,903, 12,096, 14,352 | 328, 522, 307 | 614, 352, 389 |
| Batches answered | 3, 3, 1 | 51, 30, 52 | |
| Batches refused | 21, 20, 21 | 0, 0, 0 | |

With `price-regions` at 50,000 updates/s, where epochs alone take about half a second, the median lag was 1,028 ms without the
clients and 4,817 ms with them, and 13 of 41 batches were answered. Afterwards it was 1,311 ms, with 34 of 35 (one run each, load
averages of 20 to 31). All figures after the change include the new [acknowledgement rule](acknowledgement-rule.md).

The lane's own gain shows in the simulator, with searches of 400 ms: the slowest write takes 1,605 ms if the one search runs on the
shard's thread, and under 100 ms on the lane. On an idle `metro` cluster, one tolerance of a tree link rose from 4.5 to 6.5 ms, in one
run at a load average of 70.

Searches now wait for each other at a lower priority, so a round may take 5 s instead of 1 s. Planning, lookups and answers stay on the
service threads, and the pause now counts all three. At load averages of 35 to 47, one run each had a median lag of 7 ms without
clients, 10 ms with tolerances, and 16 ms with six clients that repeat the details of 10,000 links (p99.9: 199, 214 and 360 ms).

## Paths

A path is split at its maximum recursively, which needs nothing but the path-max index. Walking parent pointers
should be faster, but needs code for every layer's fragments. At the limit of 250,000 links a request takes 0.3 to
0.4 s with random costs, and 0.5 to 1.1 s with ascending keys, where each batch has one segment. Typical paths of
`metro` at 1M sites have about 4,000 links, so the simple method stayed.

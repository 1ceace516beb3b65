# Which replicas lead cells and coordinate

## Problem

The cells were the first four of 16 forest replicas, although the same work takes up to four times as long on one
machine as on another, and an epoch waits for its slowest cell. One of them also planned, so it had almost no idle
time for compaction. More cells did not help: on 64 one-core machines at 40,000 `tree-hits` updates/s, the median
of the highest lag per 100 ms was 155 ms with 4 cells, 183 with 8 and 180 with 16.

## Changes

[own-gains.md](own-gains.md) has each one alone, and [epoch-bytes.md](epoch-bytes.md) the combined result.

- **A coordinator without shards** (f742c53), where half of the replicas remain for reads. The busiest forest node's
  bytes hardly change (280 to 296 per update, against 293 to 322), because it is then a cell. The purpose is that the
  coordinator compacts while the cells work, and they compact while it plans.
- **Cells by measured speed** (6cf2973). All replicas apply the same deltas, so the log leader compares their apply
  time per tree change, and exchanges the slowest node that has a job with the fastest one that has none. Four
  local runs of 12 to 25 s with 64 processes made 2, 0, 0 and 1 exchanges under load, and all were verified.

## Trade-offs

- The measure is wall time, which also rises with a replica's reads. It therefore favours the nodes that already
  have a job. That damps exchanges, but a faster read replica can go unnoticed.
- Reads are left to the slower machines.
- A client that chose its endpoints before an exchange keeps reading from the new cell.
- An exchange is a revision of the cluster map, so it voids the checkpoint claims until the next reports.
- The simulator's computations take no time, so it exchanges only unreachable nodes. A unit test covers the policy.

## A lost cell

A run at 425,000 updates/s lost a forest machine, and its lag reached 36 s. The guess was that the substitute, on a shard
node, had inherited the cell. A scenario refuted that: read replicas precede substitutes. It and the code showed three other faults.

- The lost node kept its job until its substitute served, so for over a minute the other cells had its shards.
- The first read replica then took the job, whatever its speed.
- Exchanges were off while any home node was absent, so a slow successor stayed.

A node that is unreachable in two periods now counts as the slowest, unless that would take the last read replica.
Exchanges continue without it. Which fault caused
the 36 s is unknown. The substitute also applies every delta on a core that has three slots, and that has not changed.

## One choice instead of a ranking

The ranking did not settle: on 64 one-core machines it made 26 exchanges in 10 minutes without a fault. The guess above, that wall time
favours the nodes with a job, was wrong. On one core a cell's wall time includes its shards' packets, so every job makes its holder look slow.

| Option | Verdict |
|---|---|
| A larger threshold, or a longer period | The bias grows with the load, so no threshold is safe. |
| CPU time per tree change | Less biased, but a cell also has colder caches. It still moves jobs under load, and only once load has arrived. |
| **A sort of 65,536 keys, in CPU time, at the node's first start** | Chosen. The order is fixed before the first update, and the map stores the result. |
| Also choose the forest nodes by that speed | Not done: the documented rule that the last addresses get the forest lets operators put the right machines there. |

Twelve measurements on one loaded machine lay between 12,900 and 14,400 keys per ms, and took 56 ms each.

The cost: a machine that becomes slow later, because of a neighbour for example, keeps its job until it is drained. The sort does not
measure memory latency. Nodes with loopback addresses skip it, so local clusters keep the order of their ids.

That cost was too high. On the first 64 one-core machines, one cell applied deltas in 214 s where the other cells took 37 and the median
replica 55, although its sort had been among the fastest. `tree-hits` had a median lag of 254 ms and a p99.9 of 1,155. So being three times as slow
as the median now counts as a fault. The other nodes with a job were *faster* than the read replicas there, which also answered 20,000 queries/s.

With that rule (799c069), the same machines had a median lag of 201 ms and a p99.9 of 549. That is not its own gain, because their network then had 71 machines
instead of 207. The cluster map changed three times in those 12 minutes without an injected fault; which jobs moved, and whether one moved back, was not recorded.

## Only faults move a job

The sort was then removed; it is in commit 2e6505c. It had ranked that slow cell among the fastest, and it had no measured gain of its own.
Jobs start in the order of the node ids. One moves when its node is lost or three times as slow as the median, to the read replica with the lowest apply
time per tree change. The cost is that a cell which is up to three times as slow keeps its job.

[slow-nodes](slow-nodes.md) has since replaced that rule for slow nodes.

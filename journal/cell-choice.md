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

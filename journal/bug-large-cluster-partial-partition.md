# Above 64 nodes, a partition of the cells stopped all writes

**Found by** an independent reviewer of the source (a model), on 65 processes. The four cells lost their paths to the shards, or to the log.
Twelve other forest replicas stayed connected, but no write succeeded until the partition ended.

**Cause.** To keep its peers few, a node of a large cluster tried only three forest replicas, and alternated between only two hubs that
answered. All of those were cells.

**Fix.** One `FallbackCursor` moves the last of those peers on: at its first failure, and then after 2, 4, 8 and every 16 s. A node's order of
replicas now has three cells, then the replicas without a cell, rotated by the node's rank, and then the other cells. In the old order, a node
among 1,000 would have tried some 40 cells first, and all nodes would then have chosen the same replica. The scripts' writes resumed after
14.2 s and 6.8 s. `NodeLossTest` measured at most 43 peers per node with this fix.

In the same class, `CellSelector` indexed an empty list when only a dedicated candidate remained; a tester's sanitize build aborted there.
The list now has at least one replica.

**Tests.** `CellFailureTest` and `LastForestReplicaTest` in `tests/simulator/large_cluster_test.cc`. Without its fix the latter fails only with
`_GLIBCXX_ASSERTIONS`, as in the sanitize build.

**Cost.** During an outage of the log or of all forest replicas, a node contacts one further peer every 16 s.

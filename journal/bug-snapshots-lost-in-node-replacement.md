# Replacing the forest nodes lost live snapshots

**Found by** an independent tester (a model), who replaced three nodes with `nodes remove --wait`.

**Symptom.** About half of 40 snapshots with an hour to live got 410 for good. Before a copy, a snapshot that only former replicas held also got 410 for a while.

**Cause.** Snapshots exist only in memory, and no planned operation knew of them. The controller dropped the old replica once the new one had a checkpoint, and the node
exited. The new replica started one copy per poll reply, so about two per second however small they were.

**Fix.** A replica that may leave polls all others, and reports whether each has its snapshots or cannot copy them. The controller keeps it until then, so `--wait` waits too.
A node that gets SIGTERM waits for the same condition, for at most 15 s. A finished copy starts the next, and copies are exempt from the limit of four exports.

The holder reports, and not the new replica, because that one would have to poll at every start, also in a cluster without snapshots.
A replica counts as unable to copy after a lack of memory or eight consecutive failures, so no snapshot blocks a move for good.

Snapshots of close versions share memory where they were created, but each copy took a full tree's, so a new replica's budget held only a few of them.
A copy now starts from the previous snapshot, and applies their difference as one epoch, unless that changes over an eighth of the links.
Of 40 snapshots of a graph with 100,000 sites, on three nodes of 600 MiB, a rolling restart kept 30 with full copies and 40 with differences (one run each). A node's exit took up to 1.6 s.

**Cost.** A move of the forest takes as much longer as the copies do, and at least one poll interval of 1 s if there are snapshots.

**Test.** `TreeSnapshotTest.FormerReplicasLeaveOnlyAfterTheNewOnesHaveAllSnapshots`, `CopiesOfCloseVersionsAreExactAndShareMemory`, `SurvivesARollingRestartThatWaitsOnlyForHealth` and `ReplicaThatCannotCopyDoesNotBlockARemoval`.

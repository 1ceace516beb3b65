# A cluster without writes refuses a restore after a forced recovery

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Cause.** `CheckRestore` and `StartRestore` require version 0, and a forced recovery [skips versions](bug-force-reuses-versions.md). d7e3101 accepts the restore.

**Fix.** A log is unused if its lost ranges and their ends cover all of its versions. The restore's base version is raised above the gap if necessary. The gap has had an epoch,
so the restore records that, and the replicas start empty at it instead of at epoch 0. The backup's lost ranges replace the target's; they cover the target's versions above the backup's.

A restore as one more version gap was rejected: a forest replica learns of a restore only when it recovers, and would have answered with a part of the graph.

**Tests.** `test_cluster_without_writes_accepts_a_restore_after_a_forced_recovery`, `RestoreTest.StartsAboveTheGapsOfForcedRecoveries` and
`RestoreSimulationTest.StartsAfterAForcedRecoveryOfAClusterWithoutWrites`.

**Cost.** One field in the stored restore. After eight forced recoveries the restore is still refused, because merged ranges can hide updates.

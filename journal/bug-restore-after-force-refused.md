# A cluster without writes refuses a restore after a forced recovery

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Cause.** `CheckRestore` and `StartRestore` require version 0, and a forced recovery [skips versions](bug-force-reuses-versions.md). d7e3101 accepts the restore.

**Open;** no fix has been tried. Nothing is lost: the cluster can be founded again.

**Test.** `test_cluster_without_writes_accepts_a_restore_after_a_forced_recovery`, expected to fail.

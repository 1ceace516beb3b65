# A recovery served an unfinished restore

| | |
|---|---|
| Found by | An independent tester (a model), in a review of [the recovery from checkpoints](bug-recovery-discards-checkpoints.md). |
| Symptom | A restore stopped after 30,000 of 40,000 links, and the log was damaged. After `spantree recover`, the cluster served that part of the backup as the graph. |
| Cause | Only the log recorded the version at which the restore completes. |
| Fix | From protocol version 7 on, a checkpoint before that version stores it in its history, which a download keeps. The assembly of a split slot stores it too. A plan does not continue checkpoints that precede it, and its error advises a restore into a new cluster. That loses nothing, since such checkpoints hold only links of the backup. |
| Not chosen | Resuming the restore after the recovery, which needs the backup's checksum, site names and sources in each checkpoint. |
| Tests | `test_unfinished_restore_stays_unreadable`, `PlanTest.CheckpointsBeforeTheEndOfARestoreAreNotContinued` |
| Cost | One field in those checkpoints. A cluster whose active protocol version is 6 does not write it. The log's bounds have one version for the end of a restore and the end of a recovery's gap. In a cluster that was once restored, a checkpoint that is written between a recovery and its first epoch therefore also counts as unfinished, until the next one replaces it. |

# A recovery served an unfinished restore

| | |
|---|---|
| Found by | An independent tester (a model), in a review of [the recovery from checkpoints](bug-recovery-discards-checkpoints.md). |
| Symptom | A restore stopped after 30,000 of 40,000 links, and the log was damaged. After `spantree recover`, the cluster served that part of the backup as the graph. |
| Cause | Only the log recorded the version at which the restore completes. |
| Fix | From protocol version 7 on, a checkpoint before that version stores it in its history, which a download keeps. The assembly of a split slot stores it too. A plan does not continue checkpoints that precede it, and its error advises a restore into a new cluster. That loses nothing, since such checkpoints hold only links of the backup. |
| Protocol version 6 | Another tester served 30,000 of 40,000 links from the files of release 0.2.0, whose own recovery had discarded them. Nothing in those checkpoints tells an unfinished restore from a finished one: the base version is arbitrary, and a restore can end with any updates. Only a cluster without updates accepts a restore. So if the log may end before the first update, the plan refuses until the operator passes `--accept-checkpoints`. Continuing the empty log instead would discard every link of a cluster whose log is merely damaged. |
| Not chosen | Resuming the restore after the recovery, which needs the backup's checksum, site names and sources in each checkpoint. |
| Tests | `test_unfinished_restore_stays_unreadable`, `PlanTest.CheckpointsBeforeTheEndOfARestoreAreNotContinued` |
| Cost | One field in those checkpoints. A cluster whose active protocol version is 6 does not write it, and a recovery from its checkpoints can need a flag. A checkpoint from before version 7 was activated, in the middle of an unfinished restore, is not recognized. The log's bounds have one version for the end of a restore and the end of a recovery's gap. In a cluster that was once restored, a checkpoint that is written between a recovery and its first epoch therefore also counts as unfinished, until the next one replaces it. |

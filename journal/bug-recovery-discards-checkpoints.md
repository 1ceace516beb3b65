# A recovery from a damaged log discarded intact checkpoints

**Found by** an independent tester (a model). One bit of `log/snapshot` was flipped on the only surviving log. The plan was accepted, and the
cluster then served 0 of 200 links as healthy. The intact checkpoints were renamed to `*.diverged`, and the log's files were overwritten.

**Cause.** A damaged log without a readable entry counted as a log that had never been truncated. Such a log needs no checkpoint.

**Fix.** If a survivor's log is damaged and checkpoints follow the end of the most recent log, the plan no longer continues that log by itself.

- If all slots have a checkpoint of one version, the generation starts from those. A synthetic snapshot replaces the logs, which are renamed, and the
  forest is recomputed. The readable part of the log supplies the catalog, and the report says that later site names and offsets are lost.
- Otherwise the plan is refused. `--source-node` accepts the loss, unless that log has no entry at all.

For the Spin model a checkpoint is a log that ends at a committed entry, so the model is unchanged.

**Not done.** Replaying the segments behind a damaged snapshot could bring checkpoints of different versions to one version. Their commands need the
snapshot's sessions and catalog, so this was not tried. [An intact log that lags](bug-lagging-log-discards-checkpoints.md) was a separate bug.

**Cost.** Such a plan has format version 2, which release 0.2.0 refuses. A `min_version` between the log's readable end and the checkpoints gets 410, although
its links are kept, because the unreadable entries may have recorded lost versions.

**Bugs of the fix.** Another independent tester (a model) found four, all in state that only the log has.

- A restore erased the recovered cluster, leaving 1 of 50 links. The lost ranges before and after the checkpoints' version looked like two recoveries of a log
  without updates. A marker in the synthetic snapshot fixed that only for the new release: a further tester erased a cluster after a rollback to 0.2.0. The snapshot now splits
  the first range in two, which no release takes for a recovery. At version 2 it omits that range of one version. Tests: `test_restore_erases_recovered_cluster.py`.
- A truncated log whose snapshot file was deleted was recovered as an empty graph. Its replay reports the first segment as missing, and any damage of that
  segment counted as proof of an untruncated log. A missing one no longer does. Test: `test_plan_without_log_entries_and_checkpoints_is_refused`.
- The clock offset of a restore was lost, so two recoveries acknowledged one version for different writes. If the checkpoints' version is ahead of the clock, the
  plan now uses and stores an upper bound: that version minus the clock's version at a time before the restore. An offset is still lost once the clock has
  passed the checkpoints' version, and so is the id of the backup's cluster. Test: `test_recovery_from_checkpoints_reuses_no_version`.
- [The checkpoints of an unfinished restore were served](bug-unfinished-restore-is-served.md) as a complete graph.

**Tests.** `test_recovery_continues_checkpoints_of_unreadable_logs`, `test_site_names_return_with_the_next_write_that_uses_them`,
`PlanTest.LogWithoutAReadableEntryNeedsCheckpointsOfOneVersion` and
`ApplyTest.PowerLossAtEachStepOfTheReplacementOfALogByCheckpoints`.

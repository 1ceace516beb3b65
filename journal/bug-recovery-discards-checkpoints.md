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
snapshot's sessions and catalog, so this was not tried. An intact log that is behind the checkpoints is still continued, with the warning `WRITES WILL BE LOST`:
its offsets match its links, whereas the checkpoints would make sources repeat records.

**Cost.** Such a plan has format version 2, which release 0.2.0 refuses. A `min_version` between the log's readable end and the checkpoints gets 410, although
its links are kept, because the unreadable entries may have recorded lost versions.

**Tests.** `test_recovery_continues_checkpoints_of_unreadable_logs`, `test_site_names_return_with_the_next_write_that_uses_them`,
`PlanTest.LogWithoutAReadableEntryNeedsCheckpointsOfOneVersion` and
`ApplyTest.PowerLossAtEachStepOfTheReplacementOfALogByCheckpoints`.

# One version named two graphs after a forced recovery

**Found by** an independent tester (a model), on real processes. The docs had admitted it.

**Symptom.** Version 2 had a total cost of 501 before the recovery and 8 after it, and `min_version=2` was answered without the write that had been acknowledged as 2.

**Cause.** The forced log continued at its last version. Only a restore skipped versions, and only from version 0, where replicas start empty.

**Fix.** The first entry of a forced timeline raises the version to the base that a restore would use (`log/version_gap.h`), and adds a range of lost versions.

- Readers get that entry as a request without updates, so an ordinary epoch crosses the gap. Four places had taken a count of updates for a difference of versions:
  the attempt, the shard feed, the numbering of no-ops and the backup's `updates` file. The backlog limit excludes the gap.
- The lost range starts after the log's last *epoch*, not its last update. Later updates may never have been committed, and the lost history may have others at their versions.
  No read is answered below the end of the gap.
- A restore counts its progress in versions, so the gap would have completed an unfinished one. It now stays incomplete until it is resumed.

Delaying a backup until the log is truncated beyond the gap would have needed no new block. But a forced recovery leaves a dead node that holds the truncation, and that is when a backup is most needed.

**Tests.** `ForcedRecoveryTest.LostVersionIsRefusedAndNeverAssignedAgain` and `tests/regression/test_forced_recovery.py`. `VersionGapTest` covers wrong clocks, two gaps and an unfinished restore. The simulator's model follows gaps.

**Cost.** Log format 3. A backup that spans a gap cannot be read by earlier releases. Each forced recovery takes one of the eight lost ranges, and a client whose floor is in it gets `410` even if its
write survived. Speed was not measured.

## A gateway kept lost site names

An independent tester of the forced recovery (a model) saw a gateway that ran through one answer with a site name that it had lost, while the other nodes omitted the name.
The gateway is not restarted at a new generation of its witness, and its name cache answered known ids without the leader. The cache is now cleared at a new generation,
and a page that continues the cleared list is fetched again. `ForcedRecoveryTest.RunningGatewayForgetsALostSiteName` shows it. The cost is one more fetch of the names.

## The gap counted as updates of other writers

The same tester moved a cluster with a forced recovery, and `POST /v1/jobs` returned an `other_update_count` of 1.3e14: a fifth place that took a difference of versions
for a count. A gap now advances each job's base version. `test_job_does_not_count_the_version_gap_as_other_updates` shows it.

A retry of a write after the last epoch returned a version in the lost range; see [bug-version-gap-covers-applied-writes](bug-version-gap-covers-applied-writes.md).

# The version gap of a forced recovery is mistaken for writes

**Found by** an independent tester of the log (a model), on real processes. The version gap introduced it; d7e3101 does not have it.

**Symptom.** A session's write gets 504, and the cluster is moved by copying all directories and forcing a recovery, which loses nothing. The retry
gets 200 with version 2, but a read with `min_version=2` gets 410 and the advice to repeat the write, although it is applied. After any forced recovery,
`POST /v1/jobs` also reports an `other_update_count` of about 1.3e14 for an earlier job. By the code, an interrupted import then needs `--resume`.

**Cause.** `RecordVersionGap` starts the lost range after the last epoch, while the session table still returns versions inside that range.
A job's count of other updates is a difference of versions, which includes the gap.

**Fix.** The writes after the last epoch take the last versions of the gap: the session table adds the gap's size to their results, and the lost range ends before them. No read sees a version between
the last epoch and the end of the gap, so the order and the count of versions stay exact. The job's count is in [bug-force-reuses-versions](bug-force-reuses-versions.md).

Starting the lost range after the last known commit was rejected. After a crash that position is up to 500 ms old, and the retries of the later writes would have to be refused.

An unfinished restore could not be resumed either, since it counts its progress in versions. The log now subtracts the skipped ones.

**Tests.** `test_version_of_a_retry_after_a_forced_recovery_is_readable`, `VersionGapTest.WritesAfterTheLastEpochGetDistinctVersionsThatAreNotLost` and
`test_unfinished_restore_resumes_after_a_forced_recovery`. The simulator requires the shifted versions for exactly those requests that no epoch before the gap includes.
At first it accepted both ranges, which an independent tester (a model) judged too weak.

**Cost.** One field in the restore's record. A bulk request that had got `202` before the recovery reports other versions when it is retried.

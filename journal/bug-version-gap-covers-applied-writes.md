# The version gap of a forced recovery is mistaken for writes

**Found by** an independent tester of the log (a model), on real processes. The version gap introduced it; d7e3101 does not have it.

**Symptom.** A session's write gets 504, and the cluster is moved by copying all directories and forcing a recovery, which loses nothing. The retry
gets 200 with version 2, but a read with `min_version=2` gets 410 and the advice to repeat the write, although it is applied. After any forced recovery,
`POST /v1/jobs` also reports an `other_update_count` of about 1.3e14 for an earlier job. By the code, an interrupted import then needs `--resume`.

**Cause.** `RecordVersionGap` starts the lost range after the last epoch, while the session table still returns versions inside that range.
A job's count of other updates is a difference of versions, which includes the gap.

**Why it is open.** It was found too late for a tested fix, and none was attempted. No data is lost. The tester suggested recording no loss beyond
the gap if all voters took part with intact logs, answering such a retry with 410 otherwise, and subtracting the gap from the job's count.

**Since fixed:** the job's count, as [bug-force-reuses-versions](bug-force-reuses-versions.md) describes. The 410 remains.

**Tests.** In `test_forced_recovery.py`: `test_job_does_not_count_the_version_gap_as_other_updates`, and, expected to fail,
`test_version_of_a_retry_after_a_forced_recovery_is_readable`.

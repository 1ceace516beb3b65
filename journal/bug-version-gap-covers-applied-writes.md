# The version gap of a forced recovery is mistaken for writes

**Found by** an independent tester of the log (a model), on real processes. The version gap introduced it; d7e3101 does not have it.

**Symptom.** A session's write gets 504, and the cluster is moved by copying all directories and forcing a recovery, which loses nothing. The retry
gets 200 with version 2, but a read with `min_version=2` gets 410 and the advice to repeat the write, although it is applied. After any forced recovery,
`POST /v1/jobs` also reports an `other_update_count` of about 1.3e14 for an earlier job. By the code, an interrupted import then needs `--resume`.

**Cause.** `RecordVersionGap` starts the lost range after the last epoch, while the session table still returns versions inside that range.
A job's count of other updates is a difference of versions, which includes the gap.

**Why it is open.** It was found too late for a tested fix, and none was attempted. No data is lost. The tester suggested recording no loss beyond
the gap if all voters took part with intact logs, answering such a retry with 410 otherwise, and subtracting the gap from the job's count.

**Tests.** In `test_open_defects.py`, expected to fail: `test_write_that_is_acknowledged_after_a_forced_recovery_can_be_read` and
`test_version_gap_does_not_count_as_updates_outside_a_job`.

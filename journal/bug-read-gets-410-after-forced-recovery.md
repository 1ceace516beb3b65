# A read without `min_version` got `410` after a forced recovery during a bulk run

| | |
|---|---|
| Found by | An independent tester of the core (a model) |
| Symptom | For up to 0.8 s at 1 million staged links, a plain `GET /v1/tree` got the final error `410 history_truncated`, although nothing was lost. |
| Cause | A new leader's bound for linearizable reads excludes a bulk run that has no epoch, and so also the version gap after that run. The run's epoch then committed at a version inside the lost range. The gateway passed that version on as the read's `min_version`. |
| Fix | `ReplyQueue::ReplyWithBounds` raises `observable_version` to the end of the last gap, whatever precedes the gap. |
| Tests | `VersionGapTest.ObservableVersionIsNotLostAfterAForcedRecoveryDuringABulkRun`. The tester's script got 76 such errors in one run before the fix, and none in three runs after it. |
| Cost | None: replicas serve no version before the end of the gap anyway. |

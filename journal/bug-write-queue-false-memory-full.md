# A queued write got `memory_full` on a half-empty cluster

| | |
|---|---|
| Found by | An independent tester of the write path (a model), as a regression of [the leader's write queue](bug-sequential-writer-refused.md). |
| Symptom | On nodes of 170 MiB with a peak of 95 MiB, 8 of 38 sequential requests of 100,000 puts got `memory_full`. |
| Cause | The queue decided on the first report that had counted the previous request. That report can precede the release of the epoch's memory. |
| Fix | A write that already waits keeps waiting for a higher budget, until its deadline. Then 30 of 30 requests succeeded, at a peak of 100 MiB. |
| Tests | `WriteQueueTest.QueuedWriteOutlastsOneReportWithTooLowABudget` |
| Cost | If the budget stays too low, such a write gets `memory_full` only after 2 s, and later writes wait behind it. |

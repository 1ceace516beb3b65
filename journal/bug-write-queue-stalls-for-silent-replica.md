# Writes stalled repeatedly after a small forest follower died

| | |
|---|---|
| Found by | An independent tester of the write path (a model), as a regression of [the leader's write queue](bug-sequential-writer-refused.md). |
| Symptom | For 10 s after the fault, single puts beside a writer of 100,000 puts per request took a median of 1.2 s. That writer got 504 instead of 429. |
| Cause | The budget of a silent small node stays for 10 s, and the queue waited for its next report. Each appended put also enabled the wait again, even between two copies of one request, so their refusals were 2 s apart. |
| Fix | A request that exceeds the budget of a replica that does not serve is refused at once. After a timeout or an overflow, the whole queue is handled before a write may wait again. The median is now 7 ms, and all 9 refusals were 429. |
| Tests | `WriteQueueTest.NoWriteWaitsForAReplicaThatDoesNotServe`, `WriteQueueTest.PutBetweenTwoCopiesDoesNotSeparateTheirRefusals` |
| Cost | Writes can still wait once, until the leader counts the node as unreachable: 1.4 s in that run. |

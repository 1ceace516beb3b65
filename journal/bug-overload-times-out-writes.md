# Accepted writes got 504 in an overload

**Found by** an independent tester (a model), on one node under 48 writers of 50,000 puts each. Most accepted writes got 504, although no node had failed.

**Cause.** The [backlog limit](backlog-limit.md) admitted 8 s of updates, and at least five epochs. A write times out after 4.5 s.

**Fix.** The limit is what the recent epochs cover in half of the timeout. Their rate comes from the log times of the updates and deltas, so idle time does not lower it.
Without a measurement, two epochs are admitted, which is a burst of 400,000 updates. A long epoch lowers that, down to a quarter.

| Rejected | Reason |
|---|---|
| Only a shorter window | It holds a whole number of epochs, so two epochs of 2.2 s would be admitted. |
| No lower bound | If an epoch's cost is fixed, as on a slow disk, each smaller backlog lowers the rate and so the next limit. |
| Waiting longer while epochs commit | Clients rely on an answer within 4.5 s. |
| Queueing writes before the log | The wait counts toward the same timeout, and takes the leader's memory. |

**Cost.** Both builds ran at the same time on 20 shared cores, three times per row, at load averages of 116 to 167.

| Workload | Before | After | 504 before | 504 after |
|---|---|---|---|---|
| The 48 writers retry after 1 s, as `Retry-After` says: 1,000 applied updates/s | 535, 452, 520 | 561, 459, 573 | 4, 113, 14 | 0, 0, 0 |
| They retry after 0.2 s | 508, 517, 573 | **454, 434, 562** | 1, 82, 0 | 0, 0, 0 |
| `import --no-bulk` of 4M links into three nodes: seconds | 12.7, 12.1, 12.2 | 11.3, 13.0, 12.8 | 0, 0, 0 | 0, 0, 0 |
| The same with 7M links, starved to about 110,000 updates/s | 59, 68, 60 | **70, 75, 62** | 51, 67, 51 | 7, 3, 1 |

A node reads each refused request, and the second row had about four times as many as before. In the last row the limit is near two batches, so the epochs are presumably smaller. Neither loss was profiled.

**What remains.** The limit is a prediction. If the epochs suddenly take twice as long, or one batch alone takes over 2 s, an accepted write can still miss its timeout.
Its 504 then has a [known outcome](bug-requests-beside-stalled-roles.md).

**Tests.** `BacklogLimitTest`, `BackpressureTest.OverloadCausesNoUnknownOutcome` and `test_overload.py`. The `--old-disks` harness no longer pauses its writes.
Seeds 1 to 300 and 52010000 to 52010999 pass, including the three that had failed.

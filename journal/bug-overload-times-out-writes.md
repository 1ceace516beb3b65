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

**What remains.** The limit is a prediction. If the epochs suddenly take twice as long, or one batch alone takes over 2 s, an accepted write can still miss its timeout.
Its 504 then has a [known outcome](bug-requests-beside-stalled-roles.md).

**Tests.** `BacklogLimitTest`, `BackpressureTest.OverloadCausesNoUnknownOutcome` and `test_overload.py`. The `--old-disks` harness no longer pauses its writes.
Seeds 1 to 300 and 52010000 to 52010999 pass, including the three that had failed.

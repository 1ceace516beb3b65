# A sequence gap got 504 without a fault

| | |
|---|---|
| Found by | An independent tester of the write path (a model), as a regression of [the leader's write queue](bug-sequential-writer-refused.md). |
| Symptom | Beside a writer of large requests, 10 of 50 requests with a sequence gap got `outcome_unknown` instead of 503. None was applied. |
| Cause | The time in the queue and the 500 ms for the predecessor exceeded the resend interval of 700 ms. The second copy got its own deadline, and the gateway waits only 50 ms for its refusal. |
| Fix | The copies of a sequence share the first one's deadline, and none is refused while another is in the queue. Then 26 of 26 got 503, within 0.94 s. |
| Tests | `WriteQueueTest.SequenceGapThatIsResentAfterTheQueueHasAKnownOutcome`, `WriteQueueTest.SequenceGapWithAQueuedCopyHasAKnownOutcome` |

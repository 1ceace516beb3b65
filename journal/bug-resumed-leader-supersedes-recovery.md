# A resumed leader supersedes a recovered cluster

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Symptom.** Of three nodes the leader is paused, one is emptied, and the third is forced and acknowledges a write. The leader resumes while the others
are silent for 20 ms or more. They become superseded, and all nodes answer 503 (8 of 8 runs; 0 of 24 without the silence).

**Cause.** The leader answers its own gateway's report without a majority, so its history counted as having a leader and
rejected the recovery. The [fix for a paused gateway](bug-paused-node-supersedes-recovery.md) covered only replies that had waited. The same answer
advanced the history's commit time, and put `has_leader` into the notices, which stops a new cluster at the addresses of the other nodes.

**Fix.** A follower echoes the send time of each request, so the leader knows when it last had a majority. The reply to a report counts as a leader's only if that was within a second,
and the commit time is that time instead of the gateway's. It is wall-clock time, because the monotonic clock stops while a machine is suspended.

That alone leaves the second or two after a leader has lost its majority. So a node with a recent leader no longer rejects a forced recovery at once. It ignores the
forced history, and rejects it only if a linearizable read that starts afterwards succeeds. Otherwise the leader steps down, and the next exchange replaces the history.

Delaying every reply to a report until a round of heartbeats was rejected: it adds rounds in proportion to the reports.

**Tests.** `test_resumed_leader_does_not_supersede_the_recovery`, `ForcedRecoveryTest.ResumedLeaderDoesNotSupersedeTheRecovery`,
`WitnessTest.OnlyAConfirmationAfterTheMeetingRejectsAForcedRecovery`, and `CONFIRMS_LEADER_AFTER_MEETING` in `histories.pml`.

**Cost.** 7 bytes in each append request and response. A running history stops a forced one up to one report interval later.

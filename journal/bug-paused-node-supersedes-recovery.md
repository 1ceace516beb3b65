# A paused node stopped the cluster after a forced recovery

**Found by** an independent tester of the operator's tools (a model), on real processes, in 3 of about 23 attempts.

**Symptom.** A gateway was paused between a report and its reply. It resumed after a legitimate forced recovery, and all nodes reported a superseded history, although no process of the former log existed.

**Cause.** The reply had waited in the socket, and counted as a leader's answer from the time at which it was handled. A history with a leader rejects a forced recovery.

**Fix.** The answer counts from at most three report intervals after the report was sent. The send time itself would not do: the relay holds an idle report for two intervals.

**Test.** `ForcedRecoveryTest.ReplyThatWaitedForAPausedNodeShowsNoLeader`.

**Cost.** A node whose reports take more than six intervals does not count as having a leader when histories meet.

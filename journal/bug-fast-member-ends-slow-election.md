# A member with a fast disk ended every election of a slower one

**Found by** an independent tester (a model), on real processes. Release 0.2.0 has it too.

**Symptom.** The followers' syncs take 250 ms or more, and the leader's disk is fast. The leader hands over, and is elected again before its successor has stored its own vote.
A stopping leader thus deposited no token, so its reboot stopped a bare majority. A drain never ended, and a leader with a nearly full disk kept the writes from succeeding.

**Cause.** A member's election timer pauses while its vote is being synced, but that of a faster voter does not. The slow member granted that voter's pre-vote.

**Fix.** A member refuses pre-votes while it stores a vote. It could not have cast the next one before that sync anyway. If its disk hangs, it falls silent after 3 s as before.
In a bare majority every pre-vote needs that member, so its election always completes. A refusal is a step that the model already allows, since it forces none.

**Failed attempt.** Delaying a stopping member's candidacy by 10 ticks as well. That only moves the threshold, and delayed the exit of a member without a majority (`MemberWaitsForNoElectionWithoutAMajority`).

**Tests.** `TokenHandoverTest.StoppingLeaderAwaitsTheVoteOfASlowSuccessor` and `LeaderWithANearlyFullDiskDoesNotOvertakeSlowFollowers`.

**Cost.** If a candidate dies, the next election can start one sync later. Not timed.

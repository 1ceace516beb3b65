# No election completed if it needed a voter with a very slow disk

**Found by** an independent tester of the request record (a model), by reading. The simulated log confirmed it; it was not run on real processes.

**Symptom.** One of three members is down, and each sync of another takes 2.9 s, which does not count as stalled. No leader was elected in 60 s.

**Cause.** A vote waits for two syncs. The candidate's timeout backed off to at most 3.6 s, so it always started the next term first.

**Fix.** The timeout doubles twice more, up to between 9.6 and 14.4 s.

**Test.** `FaultTest.ElectionWaitsForAVoterWhoseDiskIsSlowButNotStalled`.

**Cost.** After five failed elections in a row, a member can wait longer before its next one. Failed pre-votes, as in a partition, do not count.

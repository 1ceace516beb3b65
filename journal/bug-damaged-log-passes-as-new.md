# A log with a damaged first entry passed for that of a new cluster

**Found by** an independent tester of the request record (a model), on real processes. It came with [another fix](bug-damage-before-first-election.md), and is in no release.

**Symptom.** Three nodes crash just after their first acknowledged write. Two logs are deleted, and the first record of the third is damaged. That is beyond the fault model, so
the cluster should wait. It restarted at version 0 instead, and the repair deleted the damaged segment.

**Cause.** A member without readable entries counted as a founder, although its file `end` showed synced ones. No node had stored other evidence yet.

**Fix.** A member that knows the index of a lost entry is no founder. Neither is a damaged one that has a segment or a snapshot, which covers a damaged `end` too. Within the fault model that blocks nothing: an entry exists only after all founders have stored their votes, so the other disks are intact.

**Test.** `CorruptionTest.LogWithADamagedFirstEntryPreventsAnotherFirstElection` and `CorruptSyncedEndPreventsTheFirstElectionOnlyWithASegment`. The tester's script, which had failed 2 of 4 runs, passed 4 of 4.

**Cost.** None.

# A leader whose write hung stayed if a read hung on a follower

**Found by** an independent tester (a model), who read the fix of [stalled members](bug-stalled-member-counts.md).

**Symptom.** Of three members, the leader's write hangs and a follower's read hangs. The leader stayed, and refused all writes once 128 MiB awaited its disk.

**Cause.** One predicate both selected the successor and counted the majority that remains without the leader. A member with a hung read is a poor successor, but it stores entries.

**Fix.** Such a member counts toward that majority, and is only ranked last as a successor. A leader whose own fault is a hung read or a corrupt record still stays unless a successor can read, so the leadership does not cycle.
When a leader steps down affects no safety rule, so the model is unchanged.

**Tests.** `StalledMemberTest.LeaderWhoseWriteHangsYieldsAlthoughReadsOfItsFollowersHang`, `LeaderStaysIfTheReadsOfAllMembersHang` and `test_hung_leader_stays_beside_hung_read.py`.

**Cost.** None known.

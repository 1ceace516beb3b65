# A leader demanded all checkpoints for damage that its peers could repair

**Found by** a developer, when an independent tester's (a model's) reproduction of [a scrub bug](bug-scrub-misses-last-marker.md) no
longer ran. It damages a retained segment on each of three members in turn. After the leader's damage, no segment was left.

**Cause.** [The fix for logs without a peer](bug-corrupt-read-stops-log.md) made every damaged leader demand checkpoints at once.
With three running members, the leader also gets a repair permit within a few report intervals. So every replica wrote its
whole state for one flipped bit that was about to be repaired, while a follower's damage caused nothing of the kind.

**Fix.** The leader demands checkpoints only while `CanRepairFromPeers` is false, which is the condition of the permits. If a
member fails before the repair, the demand begins with the next report.

**Test.** `StatusProblemsTest.LeaderDemandsCheckpointsOnlyForDamageThatItsPeersCannotRepair`.

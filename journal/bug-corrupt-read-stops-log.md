# Reading a corrupt record stopped the log

**Found by** independent testers (models). One bit was flipped in a retained record of a one-node cluster. The scrub advised a backup, or
adding nodes. Either read the record, the log stopped for good, and `spantree recover` kept 1 of 200,001 links. With three members of which
one was down, a restarting replica took a second member out of the majority in the same way.

**Cause.** `Replica::LoadPayloads` restarted the member for any unreadable record. A restart keeps only the entries before the damage,
which is right only if a leader can supply the others. The scrub's repair waited for a permit for that reason, but the read did not.

**Fix.** A read only fails, with `UNAVAILABLE`, so its caller tries another member. The damage then ends in one of three ways.

| Damage | Repair |
|---|---|
| A record, while all of at least three members run | The repair permit, as before |
| A record, otherwise | The log is truncated past its segment. A leader demands the checkpoints at once; a follower waits for the periodic ones. |
| The term file, the snapshot file or the synced end | The member rewrites them from memory. The scrub now checks the synced end too. |

Two further cases showed in the design:

- A node that joins a one-member log gets replicas, which claim version 0 and replay the log. They cannot pass the record, and their claims
  would prevent the truncation. So with one voter, the truncation ignores claims before the record if another replica of the same set has
  passed it. Those replicas then download that checkpoint.
- With five members, every majority can need a follower that lacks the record, and then no truncation commits. The leader then steps down,
  if another voter could succeed it. The Spin model already lets a leader step down at any time.

An independent tester (a model) broke the first version of the fix twice:

- It transferred the leadership. A transfer waits until the whole log is committed, which is what the corrupt record prevents, so four of five
  members served nothing for the 90 s that were observed. The test had passed because its log had no uncommitted entry.
- It truncated only past the record. If the active segment had been deleted, the member reported a repair and kept appending to the unlinked
  file, so a restart lost writes. It now starts a new segment, and reports the damage until the old one is removed.

Repairing the single record from a peer was rejected without a trial: it needs a new message, and does nothing for a log of one member.

**What remains.** A log of one member that restarts between the damage and the truncation still needs a recovery.

**Cost.** One extra checkpoint of every replica for each damage that a leader finds and [cannot repair](bug-repairable-damage-forces-checkpoints.md).

**Tests.** `test_corrupt_log.py`, `ScrubTest.OnlyLogMemberRewritesItsMetadata`, `OnlyLogMemberLeavesADeletedSegmentUnderWrites` and
`LeaderYieldsIfItsFollowersNeedItsCorruptRecord`.
`CorruptLogMemberKeepsVotingWhileItIsNeeded` now damages a record instead of the term file, which no longer needs a permit.
`FaultTest.BitFlipFoundWhileRunningIsRepairedFromPeers` now grants the permit that it did not need before.

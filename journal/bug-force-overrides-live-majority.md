# A forced recovery erased the writes of a running majority

**Found by** an independent tester (a model), on real processes. The journal had admitted it. The tester also read that two sides which force
independently get the same count.

**Symptom.** Two replaced members return in a partition, one with `--force-log-recovery`. After the partition every node took their history, and
11 acknowledged writes were gone.

**Cause.** More forced recoveries won without a condition.

**Fix.** A forced history replaces only one that provably has stopped, and is otherwise superseded like any fork; see
[competing-histories.md](competing-histories.md). Of two independent ones, neither replaces the other until an operator forces with knowledge of it.

**Tests.** `ForcedRecoveryTest.FormerMembersDoNotReplaceTheRunningLog`, the `ForcedRecovery` cases of `tests/log/history_test.cc`, and `histories.pml`. The simulator's
incident `forced_recovery` had *required* the faulty result when the other side had changed its members. It now requires that the forced side stops, applies the
remedy, and makes the same final checks.

**Cost.** A second forced recovery if a node returns with a later member list. Timelines have four more fields, and histories and stamps one each. Writes that the forced side
acknowledges during the partition are not in the running history; it cannot know that the majority lives. They stay in its files.

## An empty replacement of a running voter

**Found by** an independent tester of the fix (a model), on real processes.

**Symptom.** Node 0 is cut off, and forces a recovery together with an empty node that has node 1's advertised address, while nodes 1 and 2 still run. After the
partition they took the forced history despite their leader, and ten acknowledged writes were gone.

**Cause.** A majority of the same list counted as proof that the other history had stopped. An empty node's vote says nothing about that voter's earlier process. The model
had the same assumption, and a unit test required the result.

**Fix.** A history that has a leader at the meeting rejects every forced recovery, not only one that had heard of it.

Not counting empty voters as proof was rejected: almost every legitimate forced recovery has one, and each returning member would then stop the recovered cluster.

**Tests.** `ForcedRecoveryTest.EmptyReplacementOfARunningVoterDoesNotReplaceTheRunningLog`, its counterpart in `tests/regression/test_forced_recovery.py`, and
`REJECTION_COVERS_ELECTING_LIST` in `histories.pml`.

**Cost.** A node counts as having a leader for three report intervals after the last answer: 0.75 s in a small cluster, 3 s at 500 nodes. A recovery that is forced
within that time is superseded, and must be forced again.

## The same, if that majority has stopped before the meeting

Without a leader it was replaced, with the writes that it had acknowledged after the force. Its files did not differ from those of a majority that stopped before the force.

**Fix.** A history has the wall-clock time of its last commit. A node sets it at a leader's answer if its position has advanced since the previous answer, and uses the time of that previous one,
because a paused process handles an answer late. An idle node therefore stores nothing. A history with a commit after the forced election is not replaced.

**Tests.** `ForcedRecoveryTest.StoppedLogThatHasCommittedAfterTheForceIsNotReplaced`, `test_write_after_the_force_survives_if_its_log_has_stopped`, and `COMPARES_COMMIT_TIME` in `histories.pml`, which no longer exempts a duplicate voter.

**Cost.** One field in a history. A returning node whose clock was ahead by more than the time from its last commit to the force makes a second forced recovery necessary.

## The same, if that majority crashes after its first write

The time was stored up to a second late, so a side that crashed within that second was still replaced, and its writes stayed in `*.diverged`.

**Fix.** The log is the evidence, since it is durable on a majority before the acknowledgement.

- A delta's unused `sequence` field holds the time at which its leader [last had a majority](bug-resumed-leader-supersedes-recovery.md). That is true even if the delta
  never commits. The time of the append would not do: a resumed leader appends after the force, and would stop the recovered cluster.
- A restart forgets the commit index, but an epoch covers only committed updates. So the witness starts at the last update that a delta covers.
- A node takes no forced history from a peer before it has read its log.

An upper bound that is stored in advance, like a lease, was rejected: the first write after an idle period would wait for that store.

**Tests.** `test_only_write_after_the_force_survives_a_crash_of_its_log`, `ForcedRecoveryTest.LogAloneShowsAWriteAfterTheForce` and
`WitnessTest.ForcedRecoveryWaitsForTheEvidenceInTheLog`. `ImageWithAnUncommittedWriteDoesNotSupersedeTheOriginal` had made its uncommitted write by acknowledging one and
removing the witness's files. It now removes the delta too. With the delta, the other side lacks a known commit and is superseded, as it always was once the witness
had been stored (`ImageWithAnAcknowledgedWriteSupersedesTheHistoryThatHasLostIt`).

**Cost.** No bytes on disk and no format version; earlier releases ignore the field. A returning node joins a forced history only after the replay of its log.

## The same, if that write has no delta

**Found by** an independent tester of the fix (a model), by reading. Real processes showed it for a site name and for a bulk request, whose `202` promises durability.

**Fix.** Once such an entry is committed, the leader appends a *commit record* with its commit index and the time of its majority, and replies after that has committed too. One record serves all waiting replies.
A time in the entry itself would not do: without a known commit after the fork, the history is a prefix of the forced one and is simply extended.

**Tests.** `test_write_without_an_epoch_survives_a_crash_of_its_log` and `ForcedRecoveryTest.LogAloneShowsASiteNameAfterTheForce`.

**Cost.** A second commit for those replies. `import --bulk` of `metro` graphs with 500,000 sites into three nodes took 8.1, 4.9 and 4.4 s, against 6.9, 4.2 and 4.0 s without the record: 9 to 17% more.
The runs alternated on a machine that other work overloaded about twofold, and gave equal total costs.

# A forced recovery elected the log of the other history

**Found by** the simulator, `--old-disks` seed 9108733.

**Symptom.** A forced history was superseded, and the operator forced it again. The log of the *other* history won, the members of the forced one renamed their logs, and the cluster stayed without a leader.

**Cause.** A returning member took the forced history, which was superseded before the member had renamed its log. A superseded node changes no file, so it kept that log, and its higher position won the election.

**Fix.** A superseded member whose log contradicts its witness gives Raft no input. The forced history was elected by a majority without that log, so it does not need the vote.

Letting it vote as an empty member was rejected: a voter keeps its boot, and so its files, when the forced timeline arrives.

**Test.** `ForcedRecoveryTest.RetainedLogOfTheOtherHistoryIsNotElected`.

**Cost.** The flag has no effect on such a member, and its log says so.

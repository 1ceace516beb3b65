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

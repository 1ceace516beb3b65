# After an upgrade, a log that a forced recovery had discarded replaced the real one

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Symptom.** A member missed a forced recovery of 0.1.0, and returned for the upgrade with a higher term. The log did not start. With the advised force, the discarded log won and three acknowledged writes were gone,
or the other nodes exited on a check.

**Cause.** That recovery left no timeline, so only the positions were compared, and equal positions held different entries.

**Fix.** Every message's stamp has the count of those recoveries; [at first](bug-discarded-history-supersedes-upgrade.md) only Raft messages had it. A member that hears a higher count renames a log without a timeline to `*.diverged`, before Raft gets that message. It does so only
before it has had a leader, whose snapshot can be older than the recovery too.

**Failed attempt.** The first version compared the high half of the member revision. 0.1.0 raises only that of the map, which can arrive after the first vote or entry.

**Tests.** Three cases in `test_first_release_recovery.py`, on directories that 0.1.0 wrote.

**Cost.** One field in the messages of a cluster that has had a forced recovery under 0.1.0. Such a log is renamed even if it is a prefix of the recovered one. Speed was not measured.

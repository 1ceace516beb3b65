# A former or lagging member made the current members rename their logs

**Found by** an independent tester of upgrades (a model), on real processes. It was a regression of [this fix](bug-mixed-log-survives-upgrade.md), and in no release.

**Symptom.** Under d7e3101, a member that had missed a forced recovery of 0.1.0 became the source of the other logs. When the node that had forced it returned as a former member, all three members
renamed their logs, and no forced recovery restarted the cluster (7 of 7 runs). If it was still a member and lacked one acknowledged write, forcing it lost that write (2 of 2).

**Cause.** The stamp of any node could cause the renaming. Nothing checked that another log had the committed entries.

**Fix.** A stamp also names the last entry of the sender's log at its start. A member renames its log only if the sender is a voter of its latest member list, and that entry's timeline, term and index
are at least those of its own last committed entry. The commit is the current one, because a member can acknowledge writes after its start.

**Failed attempt.** The first version read the member's first timeline from its current log. An emptied log then gained that timeline from the leader, and was renamed a second time.

**What remains.** If no such voter runs, the log keeps its discarded entries, as it did before either fix: it can be the only one with an acknowledged write, and two logs cannot be merged.
Its replicas can then answer wrongly, or a node exits at the comparison of the tour hashes.
If most members rename their logs, the restart needs `--force-log-recovery`. The error now names the members on which the flag has an effect.

**Tests.** `test_lagging_log_does_not_replace_a_log_with_discarded_entries` and `test_error_names_the_member_to_force_after_a_log_is_renamed`.
`test_discarded_entries_of_the_longest_log_are_removed` is the expected failure. No archive has a former member; the tester's script passes in those variants.

**Cost.** About 15 more bytes in each peer message of a log member, and one more lock acquisition for each received message, only if 0.1.0 has forced a recovery.

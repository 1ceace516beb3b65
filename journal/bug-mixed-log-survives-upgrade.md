# A log with discarded entries was trusted once d7e3101 had appended to it

**Found by** an independent tester of upgrades (a model), on real processes.

**Symptom.** One of three members missed a forced recovery of 0.1.0, and returned before the cluster left d7e3101. After the upgrade the cluster was healthy, but linearizable reads of one version
gave the cost 201 on one node and 101 on another (10 of 10 runs). If d7e3101 had truncated the log, an acknowledged site name was missing after some elections (3 of 3). The earlier releases answered wrongly too.

**Cause.** The recovery reused the term of the discarded entries, so an earlier release appended to them. That log lacks the recovery's entry, but [the check for that](bug-upgrade-revives-discarded-log.md)
covered only logs without a timeline, and d7e3101 adds one at its first start.

**Fix.** A member's stamps name the first timeline of its log, and the number of forced recoveries of 0.1.0 in it. A rejoining member whose log has the same first timeline and a lower number
renames it to `*.diverged`, before Raft gets the message. The [comparison of the checkpoints](bug-returned-node-keeps-discarded-links.md) then corrects its replicas.
That rule alone [lost writes](bug-former-member-renames-current-logs.md), so the sender must also be a voter that has the committed entries.

Comparing with the witness's count would be simpler, and was not built. That count is the highest of any node, so one old disk with a recovery that the cluster did not continue would rename every log.

**What remains.** If an earlier release has copied that log to every member, none shows the recovery. That is the case in which most replicas have the discarded links.

**Test.** `test_log_with_discarded_entries_of_an_equal_term_is_renamed`, on directories that the two releases wrote.

**Cost.** About 13 bytes in each peer message of a log member, only if 0.1.0 has forced a recovery. If most members have such a log, the restart needs `--force-log-recovery` on another.

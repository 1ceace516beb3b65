# A crash after a move needs a second forced recovery

**Open.** A fix lost acknowledged writes, and was reverted before any release.

**Found by** an independent tester of the log (a model), on real processes.

**Symptom.** All directories are copied, and one member starts with `--force-log-recovery`. If all nodes are killed within 0.3 s of the first acknowledgement, the log
does not restart (7 of 7 runs, with 1, 3 and 6 nodes). A flag that is still set counts as used. A crash of the forcing node just before it writes the forced entry has the same
effect (2 of 2 runs with one node, 1 of 3 with three). The error names the remedy, a start without the flag and one with it. No write is lost.

**Cause.** The use of the flag is durable before the forced entry, so that one flag never forces twice. The end of the [copy status](bug-old-copy-starts-second-history.md) is stored only after two
replies to the node's reports, so the restarted nodes are still copies.

**The failed fix.** A copy stored the wall-clock time of its first start, and voted like an intact disk once it heard of a forced timeline that had started later. The assumption was that
it could not have lost anything of that timeline. That is false if another directory of the same node took part in it.

A second independent tester of the log (a model) showed that with a copy that had been started once before the move, and with a clock that was behind. Three former members, one intact, one
empty and one such copy, elected a leader in a partition, answered a stale read, and acknowledged a write that was then lost (6 of 6 runs). Three copies restarted a log that lacked five
acknowledged writes (5 of 5 runs). The simulator's test had only copies that had never run, and no Spin model covered the rule.

| Other option | Why not |
|---|---|
| Leave the flag armed until the copy is confirmed | It would force again with only a majority, which can lose an acknowledged write. It does nothing once the flag is removed. |
| Acknowledge no write until the copies are confirmed | A crash before that still leaves a used flag. |
| Accept any forced timeline that is new to the copy | Copies from before and after an old forced recovery would together restart an outdated log. |
| Accept only the forced timeline for which the copy has durably voted | Not built. Nodes without a log do not vote, but the census counts their copies, and a crash before the forced entry leaves no timeline. It is also unproved: `log.pml` has no forced recovery, and `histories.pml` no detected copies. |

**Tests.** In `tests/regression/test_moved_cluster.py`, `test_copies_that_ran_before_a_forced_recovery_do_not_restart_the_log` fails with the reverted fix.
`test_forced_recovery_of_a_moved_cluster_survives_a_crash` is the expected failure, and asserts that the remedy keeps every write. It is not strict, since the confirmation can precede the kill.

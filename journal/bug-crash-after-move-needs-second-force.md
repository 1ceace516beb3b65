# A crash after a move needed a second forced recovery

**Found by** an independent tester of the log (a model), on real processes.

**Symptom.** All directories were copied, and one member started with `--force-log-recovery`. If all nodes were killed within 0.3 s of the first acknowledgement, the log
did not restart (7 of 7 runs, with 1, 3 and 6 nodes). A flag that was still set counted as used. The remedy in the error, a start without the flag and one with it, worked each time.

**Cause.** The forced timeline and the use of the flag are durable before the first commit. The end of the [copy status](bug-old-copy-starts-second-history.md) was stored only after two
replies to the node's reports, so the restarted nodes were still copies.

**Fix.** A copy stores the time of its first start. It stops counting as a copy once its witness has a forced timeline that started later: it cannot have lost anything of that timeline.
A restart takes the timeline from the log, and the other nodes get it before they answer the census. Such a node votes like an intact one, but is not confirmed, so all nodes must answer.

| Option | Why not |
|---|---|
| Leave the flag armed until the copy is confirmed | It would force again with only a majority, and skip versions again. It does nothing once the flag is removed. |
| Acknowledge no write until the copies are confirmed | A crash before that still leaves a used flag. |
| Accept any forced timeline that is new to the copy | Copies from before and after an old forced recovery would together restart an outdated log. |

**Limits.** The two times come from different clocks. A node that first starts after the election, or whose clock is that far ahead, stays a copy until a leader answers, as before.
The stored time is at least the start of each timeline in the copy's witness, so a clock that is behind matters only for a forced timeline that the node learns of later.
The Spin models do not cover this: `log.pml` has no forced recovery, and `histories.pml` no detected copies.

**Tests.** `test_forced_recovery_of_a_moved_cluster_survives_a_crash`, `RestoredCopyTest.ForcedRecoveryAfterAMoveSurvivesAPowerLoss` and `RestoredCopyTest.EarlierForcedRecoveryConfirmsNoCopy`.

**Cost.** The block that marks a copy in `gateway/history` has 16 bytes. The former block is still read.

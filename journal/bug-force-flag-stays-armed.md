# A forgotten flag forced a second recovery

**Found by** an independent tester (a model), on real processes. The docs had said "for one start only".

**Symptom.** `force-log-recovery = true` stayed in a TOML file. Later that node lagged, one other disk was lost, and the third node started 6 s late. It forced
again, and nine acknowledged writes were gone.

**Cause.** The flag was cleared only in memory.

**Fix.** A member that has a leader while the flag is set records that in `log/term`, before it stores an entry. The flag then has no effect until the node has started without
it. An empty log has no record, so the flag has no effect there either; it had nothing to contribute. The node logs why it ignores the flag.

A token from the error message was the alternative. It would also cover the remaining case, a disk that is rolled back to before the flag was set while the flag stays,
but it would break every documented command line.

**Tests.** `ForcedRecoveryTest.FlagThatStaysSetDoesNotForceAgain`, and three `RejoiningTest.ForceFlag` schedules.

**Cost.** One field in `log/term`. A second forced recovery on the same member needs a start without the flag in between. A log that is empty on every member can no longer be forced into an empty graph.

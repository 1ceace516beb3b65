# A source's offset was returned before two kinds of write were visible

| | |
|---|---|
| Found by | An independent tester (a model), in a review of [the rule that such replies wait](bug-reply-reveals-write-before-epoch.md). Both are regressions of that change, and in no release. |
| Symptom | After a bulk run had ended early, the last offset was returned while linearizable reads lacked up to 900,000 of its puts for 3 to 4 s. An offset was also returned while reads lacked a write that its session had sent before it opened the source. |
| Cause | `PendingWrites` omitted all bulk writes, although offsets are refused only until the run's first epoch. It also filed a write only under the job that its session had at that entry. Job counts, takeovers, closes and status 410 had the same gaps. |
| Fix | It records bulk writes too, and ignores them only while their run has no epoch. The start of a job merges the records of the job and of its session. The reply to that start uses the job's record from before the merge, since it reveals no write of the new session. |
| Rejected | Refusing all offsets until the whole run is visible, which would delay unrelated sources and cover no other reply. |
| Tests | Seven cases of `RevealedWriteTest`. An eighth shows that a run without an epoch delays no reply. |
| Cost | After a run has ended early, these replies wait for the rest of that session's or job's run, so they can time out and need a retry. |
| Checks | The same review found two loose checks. `SourceTest` now names the error codes of the replies that wait. The simulator excuses a session's early end only if a leader has sent the entry that closes it, or if the log has had a sole voter, whose entries it cannot observe. |

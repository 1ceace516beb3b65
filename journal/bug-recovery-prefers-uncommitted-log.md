# A recovery preferred a deposed leader's uncommitted entries to later checkpoints

| | |
|---|---|
| Found by | An independent tester (a model), in a review of [the fix for uncommitted offsets](bug-recovery-keeps-uncommitted-offset.md). |
| Symptom | A leader appended a write of 20,000 links, and stopped before it was committed. Its successor committed 10,000 other links, which all slots checkpointed, and was then lost. The recovery applied the 20,000 and discarded the 10,000. If the log had been truncated, the plan refused although the checkpoints were complete. |
| Cause | The plan considered only checkpoints above the log's last version. That includes uncommitted entries, whose versions a later leader assigns to other writes. It also required the checkpoints' history to contain those entries, which a recovery election may have discarded. |
| Fix | If a checkpoint's history shows a later election in the same generation, it is compared with the log's proven commit. The exception is a timeline that starts after all entries of the log, and in their term. |
| Tests | `test_offset_of_a_deposed_leader_is_not_ahead_of_the_links`, with checkpoints below and at the uncommitted version, and `UncommittedTailTest`. The recovery election has only a unit test. |
| Cost | A history does not record which entries an ordinary election has kept. If the successor did commit the log's last entries, and the checkpoints end before them, the plan now discards them too, unless [a survivor has seen their commit](bug-plan-refuses-log-without-delta.md). It therefore reports `WRITES WILL BE LOST` whenever the log's version is higher, even if those entries were never acknowledged. `--source-node` still continues the log. |
| Unchanged | An intact log is continued if the later checkpoints are not of one version. An unbound delta of release 0.2.0 counts as a proven commit in this comparison. |

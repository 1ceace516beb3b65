# A recovery did not list the versions of a foreign delta as lost

| | |
|---|---|
| Found by | A developer, as a limit of [the fix for deposed leaders](bug-deposed-leader-delta.md). Another reproduced it with release 0.2.0. |
| Symptom | A deposed leader of 0.2.0 stored its successor's delta, and its log was recovered. A read with the `min_version` of the successor's write got 200, and lacked that write. |
| Cause | The lost range began after the last delta of the log, although the plan distrusted that delta and reported only the earlier versions as kept. |
| Fix | The range begins after the `base_epoch_version` of the recovery's timeline, if that is lower. No format changes. |
| Not chosen | Lowering the version of the epoch that the recovery adds, which could then end within a bulk run. |
| Cost | If no survivor can confirm a valid last delta of 0.2.0, its versions get 410 too. A leader of 0.2.0 still accepts them. |
| Test | `test_recovery_recomputes_tree_of_log_with_foreign_delta` got 200 without the fix. |

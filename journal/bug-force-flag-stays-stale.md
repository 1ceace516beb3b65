# A start without `--force-log-recovery` did not re-enable the flag

| | |
|---|---|
| Found by | An independent tester of the operator's tools (a model) |
| Symptom | In the second move of a cluster of two nodes, the flag counted as used despite the documented start without it. That member had led the log with a full disk just before. Seen once. |
| Cause | The candidate compares the flag with the last map of its log, even an uncommitted one. The start without the flag learned only committed maps, so it never covered a map that only another member had stored. That matches the tester's logs, and was reproduced in a scripted schedule, not with processes. |
| Fix | A member without a leader adds the last map of its log to a denied vote, and a candidate without the flag records that revision too. |
| Test | `RejoiningTest.StartWithoutTheForceFlagCoversAMapThatOnlyAnotherLogHas` |
| Cost | One scan of the log's entries per such vote; not measured. |

# Release 0.2.0 finished an interrupted recovery that it could not apply

| | |
|---|---|
| Found by | An independent tester of the fixes (a model) |
| Symptom | `recover apply` of a plan that recomputes the tree was killed, and the node was started with 0.2.0. It served, and 1,031 of 1,032 tree links were not in the graph, also after an upgrade. |
| Cause | Only the plan's text had a format version. 0.2.0 read `gateway/recovery`, ignored the unknown fields, and omitted the epoch that discards the wrong tree. |
| Fix | For such a plan, and for one that continues checkpoints, the file's first block has no plan, so 0.2.0 exits. This release reads the last block. |
| Cost | The message of 0.2.0 names no remedy, so the manual does. |
| Test | `test_previous_release_does_not_finish_a_recovery_that_recomputes_tree` |

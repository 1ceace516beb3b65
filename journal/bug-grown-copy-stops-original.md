# A node that joins the copy of a local cluster stops the original

| | |
|---|---|
| Found by | An independent tester of the restore fixes (a model) |
| Symptom | A `cp -a` copy of a `cluster up` directory ran at another base port, and a `spantree node` joined it. The original then answered `503`, also after a restart by itself, until a forced recovery: 3 of 3 runs. If the original ran during the join, the copy was superseded instead, and answered `503` after acknowledged writes: 5 of 5. |
| Cause | The copy keeps the original's cluster name and advertises its peer addresses. The added node has no `--connect-to`, so it contacts the original with the copy's history. |
| Fix | `cluster up` [recovers](offline-recovery.md) a copy as a new generation, at its own addresses. Generations never discard each other's files. The first version missed a copy that had run at the original's base port ([independent test](offline-recovery-independent-test.md)). |
| Test | `test_node_that_joins_a_copy_stops_neither_cluster` |

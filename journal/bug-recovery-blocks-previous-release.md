# Release 0.2.0 does not serve after a recovery that recomputes the tree

This bug is open.

| | |
|---|---|
| Found by | An independent tester (a model) |
| Symptom | A cluster of 0.2.0 lost its majority before its log was first truncated. The new program recovered a survivor, and 0.2.0 started on it. The node led the log, but answered 503 to all reads and writes. The new program serves from the same directory. |
| Cause | The recovery [distrusts the last delta](bug-deposed-leader-delta.md), and truncates all epochs but no update. While no update is truncated, a forest replica of 0.2.0 always starts from epoch 0, whose deltas are now gone. |
| Test | `test_previous_release_serves_after_recovery_that_recomputes_tree`, an expected failure |

These options were checked against the source of 0.2.0. None was built.

- **Truncating an update too** makes 0.2.0 recompute the forest, but its slot replicas then need checkpoints that do not exist yet.
- **Claiming a forced recovery of 0.1.0** is the only other trigger in 0.2.0. It also subjects the checkpoints to the rules for that release's discarded histories.
- **Keeping the deltas** gives the wrong tree that the truncation prevents.
- **Activating protocol version 7** gives a clear refusal, but prevents the rollback for good. Now it works again after the first truncation.
- **Removing the doubtful delta from the log** would fix it. The writes after that delta must move, which needs a crash-safe rewrite of the log's end, with new positions in every survivor's witness.

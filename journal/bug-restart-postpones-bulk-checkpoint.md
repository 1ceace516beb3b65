# An import waited between two bulk runs for checkpoints that were no longer due

| | |
|---|---|
| Found by | An independent tester of restarts (a model) |
| Symptom | One of four shard nodes crashed in each checkpoint. An import of several bulk runs made no progress, and exited with status 1 after about 10 minutes. |
| Cause | Only a replica that had applied the run's epoch in its current boot knew that its checkpoint was due. The substitutes waited for their interval, and the crashing node got its replicas back before the truncation. |
| Fix | While the next run waits, the leader's report replies name the version whose checkpoints it awaits. |
| Test | `test_import_continues_after_a_full_bulk_run` |
| Cost | One field in the peer protocol. |

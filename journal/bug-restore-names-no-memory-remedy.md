# A restore that ran out of memory named no remedy

| | |
|---|---|
| Found by | An independent tester of the operator's tools (a model) |
| Symptom | The backup of a full cluster stopped with `memory_full` in an equal one, in 2 of 4 runs with 2.9M to 3.02M links. The error said only to repeat the command, which failed again. |
| Cause | Admission lets a node pass its threshold by the puts in flight, so a full cluster can hold more links than another run is admitted. The error had no remedy. |
| Fix | The error says to give the node more memory or to add shard nodes. After a restart with 800 instead of 400 MiB, both restores resumed and ended within 3 s. A restore stays subject to admission, since a stored put cannot be refused later. |
| Failed attempt | A restart with the same limit did not free enough memory. |
| Test | `test_restore_resumes_after_the_remedy_for_memory_full` |
| Cost | None. |

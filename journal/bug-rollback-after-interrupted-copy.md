# Release 0.2.0 could not take over a connector after an interrupted copy

| | |
|---|---|
| Found by | An independent tester (a model), before any release had the bug. |
| Symptom | For a table without a unique key, 0.2.0 exited with "another row has the same key", although no key was repeated. |
| Cause | [The abandoned copy's rows](bug-abandoned-copy-deletes-other-links.md) had the `copy_number` of 0.2.0's next copy, which took them for rows that it had already copied. |
| Fix | A copy increases `copy_number` by 2. |
| Test | `test_postgres_copy_sources.py`: `test_previous_release_takes_over_after_a_copy` |
| Open | 0.2.0 deletes the ids of abandoned rows that its table lacks, even if they are another writer's. It now does so in its first copy instead of its second. No value in the registry prevents that, so the rows would need a separate table. `test_connector_rollback.py` shows it. |

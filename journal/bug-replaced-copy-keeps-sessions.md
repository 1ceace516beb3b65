# A replaced connector kept the sessions of its copy

| | |
|---|---|
| Found by | An independent tester (a model). The race for the slot was not reproduced. |
| Symptom | A paused one kept its lock on the table. By reading, it could also create the slot after its successor had dropped it, which ended both. |
| Cause | The takeover ended only the session with the state's lock. |
| Fix | The reader and the session that creates the slot hold advisory locks too, and check the owner once they have them. A successor ends both. |
| Test | `test_postgres_copy.py`: `test_successor_ends_the_sessions_of_a_paused_copy` |

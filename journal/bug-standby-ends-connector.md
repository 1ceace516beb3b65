# A switchover ended a connector with a tree table

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | It exited with "cannot execute DELETE in a read-only transaction". |
| Cause | Only the follower checked for a standby, and that error was not transient. |
| Fix | Every connection checks it, and the error is transient. |
| Test | `test_postgres_failover.py`: `test_connector_waits_while_the_server_is_read_only`, and the seeded test |

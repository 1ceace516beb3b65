# A cancelled wait counted as the standby's confirmation

| | |
|---|---|
| Found by | An independent tester (a model), before any release had the bug. |
| Symptom | After `pg_cancel_backend` the cluster had a transaction that the synchronous standby lacked. |
| Cause | Such a commit succeeds with only a warning, which the connector had switched off. |
| Fix | That warning is a transient error, and the resuming connector waits again. |
| Test | `test_postgres_failover.py`: `test_cancelled_wait_for_the_standby_is_no_confirmation` |

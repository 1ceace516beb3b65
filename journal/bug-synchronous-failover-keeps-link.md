# The connector stored a transaction that the synchronous standby lacked

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | After the failover the cluster had a link that no SQL session had seen, and the connector exited. |
| Cause | Logical decoding sends a transaction once the primary has flushed it, and the outbox committed with `synchronous_commit = local`. |
| Fix | The outbox's commit, which follows the source transaction in the log, waits for the standbys. A resuming connector first commits once more, since the end of a session cancels that wait (`SyncRepWaitForLSN`). |
| Test | `test_postgres_failover.py`: `test_transaction_that_the_synchronous_standby_lacks_is_not_stored`, and the seeded test |
| Cost | One round trip to the standby for each batch. The connector waits while the standby is down. |

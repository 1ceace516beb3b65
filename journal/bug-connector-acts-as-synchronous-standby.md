# The connector stood in for the synchronous standby

| | |
|---|---|
| Found by | An independent tester (a model), by reading the code. The test reproduces it with release 0.2.0. |
| Symptom | With `synchronous_standby_names = '*'`, commits returned while the real standby was down. |
| Cause | PostgreSQL selects among all replication clients whose last status has a flushed position (`SyncRepGetCandidateStandbys`). |
| Fix | Only that position advances the slot (`ProcessStandbyReplyMessage`), so the connector sends it and withdraws it in one packet. It confirms only positions before one of its own synchronous commits, so the first message releases no commit early. |
| Not chosen | No application name escapes `'*'`. `pg_replication_slot_advance` refuses an active slot. |
| Test | `test_postgres_failover.py`: `test_connector_is_no_synchronous_standby`, and the seeded test |
| Cost | With synchronous standbys, an idle connector commits three times a second, and `flush_lsn` is NULL. The server ignores a reply of the real standby between the two messages, which an independent tester (a model) saw as a stalled commit. So the pair is sent only twice a second, and a small commit 40 ms later makes the standby reply again. That stall has no test. |

# Half of a transaction that attached a partition was visible

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | The table always had 50 links, and the cluster 11 until the next copy had ended. |
| Cause | The transaction was decoded before SQL sessions saw it, so the check of the catalogs missed its `ATTACH PARTITION`. |
| Fix | At each `BEGIN` the stream waits until `pg_current_snapshot()` shows the transaction. It reuses a snapshot for as long as that suffices. This also covers the check after an error. |
| Not chosen | The outbox's synchronous commit alone does not suffice: with `remote_apply` the source transaction waits longer. |
| Test | `test_postgres_failover.py`: `test_transaction_is_used_only_once_its_schema_change_is_visible`; `transaction_snapshot_test.cc` |
| Cost | Up to one query for each transaction while the connector keeps up, and hardly any for a backlog. |

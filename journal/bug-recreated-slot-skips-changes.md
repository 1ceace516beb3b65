# A slot that was created after a failover made the connector skip changes

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | Five inserts were missing and five deleted links stayed, for good, while the connector logged "following". |
| Cause | It compared LSNs of two timelines. Its idle offset lay beyond the fork, so the new slot seemed to be behind it. |
| Fix | The state and the offset name their timeline, and another timeline causes a copy. A state of 0.2.0 has none, so `TIMELINE_HISTORY` tells whether its last transaction lies on the current one. All connections of one attempt must reach the same run of one server. |
| Test | `test_postgres_failover.py`: `test_slot_that_is_created_after_a_failover_is_not_used`; `test_postgres_upgrade.py`: `test_state_without_a_timeline_is_copied_only_after_a_later_promotion` |
| Cost | Each promotion causes a copy, even if the slot is intact. Nothing in `pg_replication_slots` tells such a slot from a new one. |

# After a failback the connector used the former primary's old slot

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | On PostgreSQL 15 it exited at every start with "could not map filenode". |
| Cause | Only the slot's name and LSN were checked. That slot had not protected the catalog while the other server was the primary. |
| Fix | [Another timeline causes a copy](bug-recreated-slot-skips-changes.md), which replaces the slot. The manual says to drop the slot of a former primary. |
| Test | `test_postgres_failover.py`: `test_slot_of_a_former_primary_is_not_used_after_a_failback`, and the seeded `test_cluster_equals_the_table_after_each_change_of_the_primary` |

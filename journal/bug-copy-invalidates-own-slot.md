# A copy invalidated its own replication slot

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | With `max_slot_wal_keep_size` below 300 bytes a row, an idle table was copied for ever. Without that limit, the slot retained this log, and then had to decode it as one transaction. |
| Cause | After creating the slot, a copy wrote all keys, registry rows and updates in logged tables. |
| Fix | A first copy records the keys before it creates the slot. Every copy writes only the registry rows that differ, and commits them at once, so a repetition finds them. The updates and the list of copied ids go to unlogged tables, and an anti-join finds the deleted keys. The third invalidation in a row ends the connector with the setting's name. |
| Not chosen | By reasoning only. An error alone would leave large tables without a usable limit. Consuming the slot during the copy needs a second queue. |
| Test | `test_postgres_copy.py`: `test_copies_write_little_log_after_their_slots_start`, `test_slot_that_every_copy_loses_ends_the_connector`, `test_copy_that_a_crash_has_removed_from_the_outbox_is_repeated`; `bench/time_postgres_copy.py` |
| Cost | A first copy reads the table twice: in two alternating runs with 300,000 UUID rows on an overloaded machine, it took 42,000 to 44,000 rows/s instead of 61,000 to 78,000. The rates of the stream varied too much to compare. [The manual](../docs/postgres.md#the-cost-of-a-copy) has the figures for 100 million rows. A crash of PostgreSQL while a copy is being sent repeats it. |

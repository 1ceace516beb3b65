# A partition that was renamed during a copy lost its links

| | |
|---|---|
| Found by | An independent tester (a model), before any release had the bug. |
| Symptom | The connector exited. If another table had taken the old name, it deleted the partition's 25 links instead, without an error. |
| Cause | [The copy's `COPY` statements](bug-expression-index-stops-copy.md) used the names from the connector's start, and locked each partition only when they read it. The fingerprints contain no names. |
| Fix | The reader first locks the table with all partitions, and gets each name from its OID directly before the `COPY`. No lock prevents the renaming of a schema, so the copy is repeated if the name differs afterwards, or if it fails and the table's description has changed. |
| Test | `test_postgres_copy_sources.py`: `test_partition_that_is_renamed_during_a_copy_keeps_its_links`, `test_unread_partition_is_locked_and_its_schema_may_be_renamed` |
| Cost | `TRUNCATE` and `ALTER TABLE` of an unread partition wait for the read's end, as with release 0.2.0. Two more statements for each partition. |

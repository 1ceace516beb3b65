# Rows of a partly detached partition became links

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | After a cancelled `DETACH PARTITION CONCURRENTLY` the cluster had 99 links, and the table 49. |
| Cause | The list of partitions ignored `inhdetachpending`, while queries omit such a partition. |
| Fix | The list omits it too. |
| Test | `test_postgres_tables.py`: `test_partition_with_a_pending_detach_has_no_links` |

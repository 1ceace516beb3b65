# The connector dropped all changes of a table that was swapped back

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | It confirmed each change to the slot without storing it, and logged "following". |
| Cause | It described the table between two renames, and later compared only the fingerprint, which the second rename had restored. The stream ignored rows of other relations. |
| Fix | The description is checked after the fingerprint. A change of an unexpected relation causes a copy. The tree mirror takes its key types from the follower, instead of describing the table itself. |
| Test | `test_postgres_tables.py`: `test_table_that_is_swapped_back_while_the_connector_starts_is_followed` |
| Cost | A write to a table that someone has added to the connector's publication causes one copy. |

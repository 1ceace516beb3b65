# A generated column of an inheritance child was not refused

| | |
|---|---|
| Found by | An independent tester (a model), by reading the code. The test reproduces it with release 0.2.0. |
| Symptom | On PostgreSQL 15 the table was published, although the stream lacks that column. |
| Cause | Only the parent's columns were checked. |
| Fix | Those of all relations are. |
| Test | `test_postgres_tables.py`: `test_generated_column_of_a_child_table_is_refused` |

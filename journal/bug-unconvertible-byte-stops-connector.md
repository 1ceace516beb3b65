# A byte in an unused column stopped the connector

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | In a WIN1252 database, each update of a row with the byte 0x9d ended it, without naming the row. |
| Cause | `pgoutput` converted every column to UTF-8. |
| Fix | Rows arrive in the database's encoding. Only keys with other bytes than ASCII are converted, with one query for each batch, so the ids stay the same. The error for such a key names it. |
| Test | `test_postgres_tables.py`: `test_only_keys_must_have_an_equivalent_in_utf8` |

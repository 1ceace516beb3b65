# The tree table was empty after a key changed its type

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | For 0.8 s it had no rows, beside `link_count = 200000`. |
| Cause | The columns were emptied and altered in one transaction, and filled in the next. |
| Fix | Both happen in the export's transaction. |
| Test | `test_postgres_tree_table.py`: `test_tree_table_keeps_its_rows_when_a_key_changes_its_type` |
| Cost | Readers wait while that transaction inserts the rows. |

# An expression index stopped every copy

| | |
|---|---|
| Found by | An independent tester (a model), before any release had the bug. |
| Symptom | The connector exited with "function unaccent(text) does not exist". |
| Cause | Planning the copy's `SELECT` inlined an index's SQL function under [the fixed `search_path`](bug-connector-search-path.md). |
| Fix | The copy reads each relation with `COPY TO`, which is not planned. |
| Test | `test_postgres_copy.py`: `test_copy_evaluates_no_index_expression_and_keeps_control_characters` |

# A column that supplied two fields stopped every copy

| | |
|---|---|
| Found by | An independent tester (a model), before any release had the bug. |
| Symptom | With `--columns link_id=site,site_a=site`, the connector exited with `column "site" specified more than once`. |
| Cause | Unlike `SELECT`, [`COPY`](bug-expression-index-stops-copy.md) refuses a repeated column. |
| Fix | The copy lists each column once, and maps the four fields to indexes of that list. |
| Test | `test_postgres_copy_sources.py`: `test_site_column_is_also_the_link_key` |

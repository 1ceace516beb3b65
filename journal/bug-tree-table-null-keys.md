# The tree table kept NULL keys

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | 20,000 of 20,001 rows had no keys after a connector was set up again. Another source's links kept NULL sites after this table had got those keys. |
| Cause | The mirror exported the tree during the first copy, and looked up each key only once. |
| Fix | It starts after the copy. It records the site ids of rows that lack a key, and passes over them in small steps after each change of the table. A tree table with unrecorded NULL keys is exported again. |
| Test | `test_postgres_tree_table.py`: `test_connector_that_is_set_up_again_finds_the_keys_of_its_links`, `test_sites_of_another_source_get_keys_once_the_table_has_them` |
| Cost | One more row for each tree link of another writer, and up to 20,000 of them are looked up each second. |

# Valid transactions stopped the connector

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | It blamed a valid row after keys were renumbered through negative values, or after `ADD COLUMN` between an invalid row and its correction. It also exited while a migration had dropped the primary key. |
| Cause | A row with an invalid key was forgotten, with the sites that later updates omit. A new column changes the hash that identifies a row under `REPLICA IDENTITY FULL`. |
| Fix | The sites of such rows stay in memory until the commit. Where the stream still cannot tell, the connector copies the table instead of exiting. It waits for a dropped key. |
| Test | `test_postgres_tables.py`: `test_keys_of_rows_with_omitted_sites_are_renumbered_through_invalid_values`, `test_column_is_added_before_a_row_is_corrected`, `test_connector_waits_while_the_primary_key_is_dropped` |

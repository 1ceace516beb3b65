# A refused connector stopped the working one

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | With a mistyped schema or a missing privilege it took over, published the table and exited. |
| Cause | Those errors came only from the statements that needed the privileges. |
| Fix | The schema, `CREATE`, `TEMPORARY` and the table's ownership are checked before the takeover. |
| Test | `test_postgres_privileges.py`: `test_connector_without_a_privilege_does_not_stop_the_running_one` |

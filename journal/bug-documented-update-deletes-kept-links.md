# The manual's statement deleted a link that the operator had kept

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | After a second search for lost links, the manual's `UPDATE` of `unknown_links` and `--recopy` deleted another writer's link. |
| Cause | The table keeps the earlier decisions, which the error did not count. The statement had no condition, so it reversed them. |
| Fix | The statement has `WHERE is_lost IS NULL`, and the error names those rows. |
| Test | `test_manuals_statement_keeps_an_earlier_decision` runs the manual's statement. |

# Two kinds of ordinary rows were refused

Both were found by an independent tester (a model).

| | A Python `delete` or `reprice` that repeats its link | A site without coordinates in `--sites` |
|---|---|---|
| Symptom | `must be empty for op delete`, although `apply` accepts the same row | Every GeoJSON command failed, even if no link used that site |
| Cause | Python lacked this rule of the CSV reader | Each coordinate had to be a number |
| Fix | Both sites or none are accepted. A single site, and a `csv.DictReader` row that has values but lacks fields, may be shifted and stay refused. | Two missing-value markers mean no position, and so a null geometry and the warning. A valid pair such as -1, -9 is a position, and a single marker stays refused. |
| Test | `test_delete_and_reprice_may_repeat_the_whole_link` | `GeoJsonTest.SiteWithTwoMissingCoordinatesHasNoPosition` |

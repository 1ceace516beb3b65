# Python stored mixed currencies if the cost was mapped

**Found by** an independent tester of the clients (a model).

**Symptom.** With `columns={"cost": "Cost"}`, costs in EUR and HUF were stored. So were km and m under `length_unit`, `delete` under `type`, and a lower `reverse_cost` beside an ignored `cost %`. `import` refused each table.

**Cause.** A mapping to `cost` or `weight` disabled all checks of the costs. The ignored `cost %` had the normalized title of the real cost.

**Fix.** Such a mapping confirms only `reverse_cost`, for which d7e3101 documents it. The cost's own title always refers to the cost, as in the CSV reader, and `type` is checked like `status`.

**Test.** `test_no_mapping_of_the_cost_disables_an_unrelated_check`.

**Cost.** Mixed currencies are stored only without that column.

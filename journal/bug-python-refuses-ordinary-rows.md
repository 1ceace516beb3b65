# Python refused ordinary rows

**Found by** an independent tester of the clients (a model).

**Symptom.** With NumPy imported, `Reprice(1, 1234.25 * 45.75)` was refused as a `float32`. So were a numeric `units` column as mixed units, and `state="DEL"` as a delete. d7e3101 stored them.

**Cause.** A product of short binary fractions is a `float32` value with a shorter form as such, so one value is no evidence. The two column checks matched too many values.

**Fix.** Outside `itertuples()`, only a `float32` value of more than 15 digits counts. Numbers under `unit` or `units` are ignored, and `del` counts only under the title of an operation.
A false `active` is still refused, as by `import`, and has an upgrade step.

**Test.** `test_short_float_that_is_also_a_float32_is_stored` and `test_column_that_only_resembles_a_unit_or_an_operation_is_ignored`.

**Cost.** `to_dict()` of the `float32` 12345.67 stores its exact value, 12345.669921875. The length of the shorter form does not separate the cases: that of `100 * 1.5**10` has 7 digits too.
A `float64` column that `pandas.concat` has widened is also stored as it is: checking it would refuse a deliberate `astype(float)`, which the releases accept. Both are known issues.

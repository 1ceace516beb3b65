# Python stored a delete, mixed units and widened floats

**Found by** an independent tester of the clients (a model).

**Symptom.** Rows with `status="del"`, with 1 and 1000 under `unit`, and with short `float32` costs from `itertuples(name="Row")` were stored.

**Cause.** [An earlier fix](bug-python-refuses-ordinary-rows.md) exempted more than its cases needed, and recognized `itertuples()` only by its default type name.

**Fix.** `del` counts under `status`, and numbers count under `unit`. The module of a tuple's type also identifies `itertuples()`.

**Test.** `test_abbreviated_delete_and_numeric_unit_are_refused` and `test_short_float32_of_renamed_itertuples_is_refused`.

**Cost.** A column of numeric ids with the title `unit` must be removed.

**Later.** [One table of titles](extra-column-table.md) has replaced the rules for extra columns.

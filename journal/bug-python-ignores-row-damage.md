# Python stored rows that the CSV reader refuses

**Found by** an independent tester of the clients (a model).

**Symptom.** `put_links(csv.DictReader(...))` stored an unquoted `2,5` as 2. Tables with `change` = `delete`, `deleted` = `True` or a lower `reverse_cost` were stored as plain puts.

**Cause.** `put_links` ignored every key that names no field, including the `None` under which `DictReader` lists surplus fields.

**Fix.** Surplus fields are refused. `_extra_columns.py` checks flags, operations, reverse costs and units, and `columns` overrides it. It selects columns by their titles only,
so that other columns, which may hold geometries, are not converted to text.

A second tester (a model) showed that any `columns={"cost": TITLE}` disabled the checks of the costs, although a title such as `price` needs that mapping. Now only a redundant one does.
Two ignored columns with one title had raised `AttributeError`. A third tester (a model) then showed a false refusal: `reverse_cost` was compared with a mapped
cost although the table had its own, ignored `cost`. It is ignored with that column now.

**Tests.** `test_extra_columns_are_checked_beside_a_mapped_cost_and_a_repeated_title`, `test_surplus_fields_of_a_dict_reader_are_refused` and `test_column_that_changes_the_meaning_of_a_row_is_refused`.

**Cost.** One call per row and such column. The time is not measured.

# The Python client ignored a field, or took another in its place

**Found by** an independent tester of the clients (a model). All causes were in `_read_rows`.

| Input | Stored | Now |
|---|---|---|
| Edges with the attribute `op` | Deletes as puts, since `op` was forced to `None` for edges | Edges are checked and applied like other rows |
| One edge lacks `cost`; all have `weight` | That edge at its `weight`, since each key set had its own layout | Refused if a row uses a title that another row has and ignores |
| Tuples with `columns` | The fixed order, which replaced a stored link | `columns` names indices; a title that no row can have is refused |
| `itertuples()` with the ids as the index, or under a title such as `Link ID` | Links numbered from 1, since pandas renames such fields | Refused without `columns` |

An independent tester (a model) then found that a tuple's unmapped link id or `"delete"` was ignored, which now needs an entry in `columns`, and
that `apply_updates` refused edges with only an id and a cost.

Refusing every call with two titles for one field would be simpler, but it breaks lists that are joined from two sources.
Two false errors went with these: `columns={"cost": "km"}` refused deletes without `km`, and `to_dataframe` refused a function as `cost_type`.

**Tests.** `test_python_input.py`: `test_edge_attribute_op_is_applied_or_refused`, `test_absent_field_is_not_replaced_by_its_alias`,
`test_columns_are_used_or_refused`, `test_link_ids_without_a_title_are_not_replaced_by_numbers`.

**Cost.** `apply_updates` of a graph with other attributes and no `op` needs `columns={"op": None}`, as a table does.

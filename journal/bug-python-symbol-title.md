# Python stored the column `cost %` instead of `weight`

**Found by** an independent tester of the clients (a model). The same table was refused as a CSV file.

**Cause.** `_find_titles` removed symbols from a title before it compared it, and a field's name takes precedence over an alias.

**Fix.** As in files, a name with a symbol ranks as an alias. In the same function's caller, the check for link ids that `itertuples()`
has left without a title now applies to every named tuple, not only to the default type name `Pandas`.

**Tests.** `test_title_with_a_symbol_ranks_as_an_alias`, `test_link_ids_without_a_title_are_not_replaced_by_numbers`.

**Cost.** Such a table needs `columns`.

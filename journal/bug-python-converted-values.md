# Edge keys were stored as costs, and float32 costs with more digits

**Found by** reviews of the package (models), and reproduced by an independent tester (a model). `list(multigraph.edges)` gave the total 0
instead of 30. `frame.itertuples()` stored the `float32` 0.1 as 0.10000000149011612, which changed the tree.

**Cause.** NetworkX and pandas convert the values before the client sees them. `(1, 2, 0)` is both an edge with its key and a link of cost 0.

**Fix.** `_row_checks.py` refuses a call whose rows together have the pattern of such a conversion, and names the remedy:

- Several 3-tuples have the costs 0, 1, ... for each pair of sites, and NetworkX is imported. The first version also checked single rows and
  `(u, v, key, cost)`. An independent tester (a model) showed that it then refused every link to site 0, so that was undone; such 4-tuples are
  refused anyway as soon as two edges share their first site.
- All floats of a field are `float32` values, one has a shorter decimal as such, and NumPy is imported. A random double passes the first
  test with probability 2^-29. Multiples of 1/8, such as the cost 1234567.25, are ordinary, so they count only in pandas' own named tuples.
- At least 1 in 500 distinct float costs is a `float32` value whose `repr` is not exact, as when only some rows come from such a column. Without the share,
  a million random doubles would be refused once in 500 calls. Fixed-point values such as k / 2^32 are exempt, since most of them have a few bits more.

Both `float32` checks were [narrowed later](bug-python-refuses-ordinary-rows.md).

**No complete fix exists** while tuples and floats are accepted: custom keys, keys after `remove_edge`, rare `float32` values among doubles, and
single updates of a batch writer are equal, value by value and type by type, to valid input with another meaning. Requiring field names for
tuples would close the first two, and break every documented program that passes tuples.

**Tests.** `test_python_input.py`: `test_edge_keys_are_not_taken_for_costs_or_sites`, `test_widened_float32_rows_are_refused`,
`test_widened_float32_costs_among_other_floats_are_refused`.

**Cost.** Tuples whose costs are all the integer 0 need `columns` in a program that imports NetworkX.

**Later.** Both checks ran only if NetworkX or NumPy was imported, so an unrelated import changed the result of a call. They now always run, and the `array` module
does the `float32` arithmetic. Removing them instead would have stored the keys again. `test_result_does_not_depend_on_the_imported_modules` checks it.

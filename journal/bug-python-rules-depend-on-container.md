# Python's input rules depended on the container of the rows

**Found by** an independent tester (a model) of [the earlier fix](bug-python-guesses-table-texts.md). The last two rows were leads.

**Partly undone.** Checking the texts of tuples, update objects and graphs [refused correct programs](bug-python-refuses-typed-values.md). The rules for texts
now apply only to the rows of tables. The rest of this entry, with its costs, describes the first version.

| Stored, unlike by `import` | Cause | Fix |
|---|---|---|
| A row of totals and mistyped ids from `itertuples()`, tuples or edges | Only DataFrames and mappings reached `TextCheck` | Every row reaches it, except a `Link`, which a cluster has returned. Subclasses of `str`, such as NumPy's, count as texts. |
| `"1.251"` beside `"950"` in a list of dictionaries | Outside a `csv.DictReader`, only a fraction that ends with 0 counted | The rule of comma-separated files applies |
| A table without `op` that repeats a link id, in `apply_updates` and `run_what_if` | Only `put_links` compared ids | Rows are a graph unless one has an op or is an update object |
| `'+Nord` from an export, as a second site beside `+Nord` | Only the client's own exports lost the formula guard | A `csv.DictReader` loses it too. Other rows may be a program's, so the name is refused unless it is literal or stored. |

**What failed.** Refusing the apostrophe everywhere broke an existing test, which stores `'=A1` from a graph. In a graph or a `Put`, it is now refused only if the
name without it is a site too. Treating `Link` objects as a graph broke three test cases that repeat one, so they count as updates.
Names that all start with `#`, as hashtags do, are accepted outside a `csv.DictReader`.

**Limits.** Values that are no longer texts keep their meaning: `7` beside `"3O"`, as `pandas.read_excel` returns them, and a cost that is already a float.
A batch writer checks each update alone.

**Test.** `test_python_table_texts.py`, with nine containers, of which seven remain.

**Cost.** A program that passes `"7"` beside a new name, `"1.251"` beside `"950"`, or tuples with a repeated id must follow the error's remedy.
CPU time to encode a row, in µs (two alternating runs, each the best of 3, on a loaded machine):

| Rows | Before | After |
|---|---|---|
| Tuples of numbers | 3.7 | 4.4 |
| `Put` objects | 2.5 to 3.0 | 3.4 to 3.6 |
| Tuples with names | 2.4 to 3.0 | 3.6 to 3.9 |
| Tuples with ids as strings | 4.2 | 6.9 to 7.5 |

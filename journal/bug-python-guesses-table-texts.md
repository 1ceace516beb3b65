# Python stored ambiguous texts of a table

| | |
|---|---|
| Found by | An independent tester (a model) |
| Symptom | From a `csv.DictReader` or a DataFrame, Python stored `1.250` beside `950` as 1.25, the mistyped id `3O` as a new site, and a final `Total` or a commented-out row as a link. `import` refuses each. |
| Cause | These rules compare the rows of a file. Python judged each value alone, and a node sees only JSON. |
| Fix | `TextCheck` applies them to DataFrames and mappings. A name counts as damage only beside ids that are texts too, since a program that passes `7` and `"Bonn"` has told them apart. Literal and stored names are accepted. A cost follows the rule of files for a `csv.DictReader`, whose delimiter is known, and otherwise that of the API's own CSV: only a padded fraction beside an integer is ambiguous. |
| Limit | A cost that pandas has already converted to a float keeps its meaning. [A later fix](bug-python-rules-depend-on-container.md) covers the other rows of tables and unpadded fractions. Tuples, `Put` objects and graphs [keep their meaning](bug-python-refuses-typed-values.md). |
| Test | `test_python_table_texts.py`, which gives the same tables to `import` |
| Cost | Encoding a row with names takes 3.2 instead of 2.7 µs from a DataFrame, and about 6 instead of 5 µs from a mapping (CPU time, best of 3, on a loaded machine). Postal codes with a leading zero need `literal_names=True` once. |

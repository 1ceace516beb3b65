# `diff` and Python misread input that `import` reads or refuses

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| `spantree diff FILE` listed unchanged links for the site ids `48.200` or `012`, and for names in NFD. It refused `1e+05` with flags that it lacked. | Its `SiteNameCollector` took every text for a stored name. | It uses the collector and the three flags of `import`. With two files there is no cluster, so all names are new. |
| `export_site_links(frame)` answered for site 0. | Iterating over a DataFrame yields its column labels. | `iterate_values` refuses a table. Taking its only column would hide an id that `read_csv` has taken for the title. |
| A `float32` Series of ids was accepted above 2^24. | Iterating over it yields Python floats. | The same function keeps the column's type. |
| A diff that a GIS had saved as CSV was applied, and its links with `change=left` were stored. | `left` was no refused value of a change column. | Both readers refuse it. |

**Test.** `test_reader_rules.py`, which compares the errors of `diff` with those of `what-if`.

**Cost.** A diff of one file with names fetches the cluster's names once. A diff of two files with suspect names needs `--literal-names`.

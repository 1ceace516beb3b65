# Further rows of aggregates were stored as links

**Found by** an independent tester of the clients (a model).

**Symptom.** `Total:;2;7` was stored, and so was `Total;2;7` before `Average;2;3,5`.

**Cause.** [The check](bug-spreadsheet-labels-become-sites.md) matched only the bare label, and only in the last row.

**Fix.** A label may end with a colon, `Average` is one, and rows with other labels may follow.

**Test.** `AmbiguousRowsTest.RefusesFinalRowsOfAggregates`.

**Cost.** A new site with such a name in such a row needs `--literal-names`.

# A spreadsheet's labels were stored as sites

**Found by** an independent tester of the clients (a model).

**Symptom.** `(Leer)`, the German `(blank)` of a pivot table, became a site, and the row `Total;2 links;7` a link.

**Cause.** Only the English marker was known, and a row of totals was recognized only if it was invalid.

**Fix.** Both are suspect names. The translations need their parentheses, since Leer is a town. `Total` is suspect only if it first occurs at the start of the last row.

**Test.** `AmbiguousRowsTest.LabelOfASpreadsheetIsNoSite`.

**Cost.** One comparison with a short word list per row with names; the time is not measured.

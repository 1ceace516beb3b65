# Tables with row names were stored shifted if they had a gap, or had lost their indent

**Found by** independent testers of input files (models), as leads, and reproduced by a developer (a model). Each was stored one column to the left, with exit status 0.

| Input | Cause | Fix |
|---|---|---|
| An R table with an empty last column, and a missing site or cost | One row that is invalid with a row name ruled out row names | A gap does not, unless most rows have one and the first field is unquoted |
| The same with a link id first, and a word among the sites | One row with irregular ids ruled them out | It takes a site such as `3,5`, or irregular ids in every row |
| `to_string().strip()` with a title such as `cable type` | The [check](bug-row-names-and-trailing-delimiters.md) needed the header's indent | The indent is inferred, since pandas ends all lines in one column |

The first had been listed as equal to a valid file. It is, but the same valid file without its gap was already refused, so the refusal was only inconsistent.
Allowing any number of gaps was tried first, and would refuse a clean file with a sparse numeric column after the cost. The remainder is a [known issue](bug-damaged-input-equals-valid-input.md).

**Tests.** `AmbiguousRowsTest.RefusesRowNamesAlthoughSomeRowsHaveGaps`, `ReadsASparseNumericColumnBeforeATrailingDelimiter` and `RefusesRowNamesUnderAHeaderThatHasLostItsIndent`.

**Cost.** Rows that end with a delimiter which the header lacks are refused despite a few gaps, if their first column is unique and a number follows the cost.

**Replaced.** The reader now [refuses these layouts and names an option](ambiguous-layouts.md) instead of judging ids, gaps or alignment.

# Comments and the name `Nan` were refused, and two errors named the wrong option

**Found by** independent testers of files (models).

| Input | Cause | Fix |
|---|---|---|
| `# Columns: source, target, weight` above the header | NumPy's header is a comment, so the first matching line was taken | A comment is the header only if no other header follows before the first row |
| `# bbox: 5,47,15,55`, `% 3 3 3` | Two integers ended the search, as in a file without a header | A comment never ends the search, and does not count toward its 100 lines |
| `# delimiter: ","` | The second quote opened a field | Such a comment is skipped as one line |
| The site `Nan` | Markers were compared in any letter case | `NA`, `NaN`, `NaT` and `nil` count only as programs spell them. `NAN` remains one, since `printf("%F")` writes it |
| Sites such as `192.0.2.1` and `12-001` | Any digits with punctuation counted as a number | Only a real number gets the advice on separators; other sites get `--site-names` |
| `build` under `action` | The title is an alias of `op` | The error names the column and `--columns op=`. Ignoring the column by its values would store a mistyped `delete` as a put |

A line such as `#12,5,6` is still refused above the header if it is a valid row, since sorting a file can move rows there.

**Tests.** `SkipsAnyCommentAboveTheHeader`, `ColumnThatIsTakenForTheOpIsNamedWithItsRemedy`, `AcceptsNamesThatNoProgramWritesForAMissingValue` and
`SiteCodeWithoutLettersGetsTheRemedyForNames`.

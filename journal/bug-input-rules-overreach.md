# New input rules misread or refused other files

**Found by** an independent tester of the fixes for [rows](bug-misread-rows.md) and [sites](bug-site-names-and-ids.md) (a model).
The name `12,0` and the last two rows are gaps in those fixes, and the others are regressions.

| Input | Result | Cause | Fix |
|---|---|---|---|
| Tabs without a header, with commas in a field | Split at commas or spaces | The delimiter with the highest score won | No score: the first valid delimiter is taken, and a second valid reading is refused |
| Site columns quoted in every row, with `"014"` | Damaged ids became names | Any such row counted as an export's marker | Only the first marked row counts, unless the next one is marked too |
| `∆ cost` or `± cost` beside `weight` | It was stored as the cost | Titles lost all symbols, and a name precedes an alias | Mathematical symbols beyond ASCII remain, and a name with any symbol ranks as an alias |
| An export with a name in both NFD and NFC, with `--literal-names` | Two sites merged | Literal names are converted to NFC | Two literal spellings of one name are refused |
| A sites file without the id 7, but with the name `7` | That row's position | A numeric name was also an id | The export fails, and names the two `--columns` that decide |
| An export whose first name is `12,0` | Site 12 | Spreadsheets quote such numbers too, so the marker was ignored | The marker is now a quote that the row does not need, which a spreadsheet never writes |
| Costs from `%.3f` | Refused | The point had no default | See [the thousands separator](bug-thousands-separator-misread.md) |
| A column `unit_name` or `unit_id` | Refused | Taken for the cost's unit | A suffix counts only after a currency or the cost's title |
| `#N/A` or `#12` in a leading extra column | Refused | Taken for a comment | A spreadsheet error is a value, and so is `#12` unless another value starts with a digit |
| An empty `active` in a `reprice` | Refused | Taken for "no" | It is ignored |
| `5 6 1 250` under `from to weight (km)` | The cost 1 | The space was detected as the delimiter | It is not detected if a title starts with a bracket |
| `#53111,Bonn,2` among numeric sites; `--Trier,Bonn,2` | Stored as links | Taken for names | Sites follow the same rule for `#12`, and `--` needs no space |
| Ditto marks in a sites file | Rows were hidden | The check was missing | It is added |

A numeric name could be resolved by the column of the link's other site. That was rejected, because a graph may mix ids and names.

**Tests.** `AmbiguousRowsTest` and `SiteRuleTest`; above all `NeverChoosesBetweenTwoValidDelimiters`, `QuotedColumnsAreNotTheMarkerOfAnExport`,
`TitleWithASymbolDisplacesNoOtherColumn`, `LiteralNamesAreNotMergedByComposition`, `SitesFileTakesANumericNameForAnIdOnlyOnRequest` and
`ExportOfANumericNameIsNeverReadAsAnId`.

**Cost.** `5 6 3,5` without a header needs `--delimiter` if only the sites are mapped, and `Cost $` beside `Weight` needs `--columns`.
The time is not measured.

**A further independent tester (a model)** found that these corrections had reopened three cases. A comment that ends with `!` passed as a spreadsheet's
error value, which now cannot contain a space. One row with another field count hid a second delimiter; one that gives only numbers now counts despite it.
Mixed units under `unit_name` have [their own entry](bug-mixed-units-under-unit-name.md).

**Later.** [One table of titles](extra-column-table.md) has replaced the rules for extra columns.

# The check for row names missed pandas' tables, and refused clean files

**Found by** an independent tester of input files (a model).

| Input | Symptom | Cause | Fix |
|---|---|---|---|
| `DataFrame.to_string()` with a title such as `cable type` | Stored one column to the left, with exit status 0 | The two words made up for the index in the count of fields | Between spaces, a first field that ends before the first title is refused if the header has an extra column |
| `1;11;12;3,5;2020;` under `id;from;to;cost;built` | Refused as having [row names](bug-misread-rows.md), and no option helped | Any text counted as a valid id in the shifted reading | The file is read if its ids are regular as written, and not when shifted |

Testing only the shifted reading was rejected: an R table with mixed sites is irregular in both readings, and would have been stored shifted.

A second tester (a model) showed that the second fix stored an R table shifted if one `to` was a word, or the link ids were texts: an integer row name
passed for a regular site. The exception now needs an unquoted first field that is a word or under the link id's title (`RefusesRowNamesBeforeIrregularIds`).
A missing site in a later row no longer rules out quoted row names. One in the first row, or beside unquoted names, has [its own entry](bug-row-names-with-gaps.md).

The first tester found that the manual called every point in the API's CSV encoding decimal, although `640` beside `2.750` is refused, as in the
previous release. The refusal stays, since a spreadsheet's thousands separator gives exactly that, and the manual now names it.

**Tests.** `AmbiguousRowsTest.RefusesARowNameThatATitleOfTwoWordsHides` and `ReadsRowsWithATrailingDelimiterIfAShiftWouldDamageTheirIds`.

**Cost.** An indented header above rows that are not indented may need editing. The time is not measured.

**Replaced.** The reader now [refuses these layouts and names an option](ambiguous-layouts.md) instead of judging ids, gaps or alignment.

# Titles of two words truncated site names

**Found by** an independent tester of the clients (a model).

**Symptom.** A TSV with the titles `From site` and `To site` stored the link `POP Aachen` to `KVz 12` as `POP` to `KVz`, with exit status 0. `Cost EUR` over `12 500` stored 12. Both releases had refused these files.

**Cause.** With fewer than two known titles under the real delimiter, the space was tried, which also splits at tabs. The second words of the titles and of the values made the field counts agree.

**Fix.** The space is not detected if the header contains another delimiter, a repeated word or a currency. The error names `--columns`, which gives the right graph if the file has another delimiter.
Of 3,000 generated text tables, 35 were stored wrongly before, and none is now. Detecting the space only without extra columns was rejected: it refuses `from to cost fibres`.
That header cannot be told from `from to total cost`, so such a title over values that all have two words remains a known issue.

**Test.** `AmbiguousRowsTest.DetectsNoSpaceDelimiterInsideTitles`.

**Cost.** A space-delimited file with a column such as `EUR` needs `--delimiter space`, as in the releases.

**Replaced.** The reader now [refuses these layouts and names an option](ambiguous-layouts.md) instead of judging ids, gaps or alignment.

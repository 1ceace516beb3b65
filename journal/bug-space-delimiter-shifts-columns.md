# The detected space delimiter shifted columns

**Found by** an independent tester of the clients (a model), with files from pandas, R and SQLite. Both releases had refused them.

**Symptom.** A table with the title `fiber count` and a timestamp was stored with another column as its cost, with exit status 0. So was R's `write.table(na="")` with an empty column.
A row with the site `Bad Honnef` and an empty cell got the site `Bad`.

**Cause.** A row was accepted by its count of fields, in which two errors of splitting cancel.

**Fix.** If the space was detected and the header has an extra column or quotes, each row must show its columns: its fields share an edge with their titles, or both lines have single spaces.
`--delimiter space` skips that check, as in the releases. A mere overlap with the title does not count under a header without padding, since R's rows can have it by chance.
A second tester (a model) showed that the first version refused decimal-aligned tables, and those with two spaces throughout; both are read. Tables whose alignment is off,
as with wide characters or an overflowing value, need the option.

The same tester found that rows such as `101;201;4.5;7.2;` under `from;to;cost;length` were refused as R's, and no option helped. A reading that makes `4.5` a site now never counts.
The tester also suggested that `1500` shows `12.345` to be a fraction, which would spare older exports an option. Spanish notation groups only from five digits on, so it does not.

**Tests.** `AmbiguousRowsTest.RefusesFieldsBetweenSpacesThatAreNotUnderTheirTitles` and `ReadsATrailingDelimiterIfAShiftWouldMakeAFractionASite`.

**Cost.** An irregularly spaced table with extra columns needs `--delimiter space`. Its rows are scanned twice; the time is not measured.

**Replaced.** The reader now [refuses these layouts and names an option](ambiguous-layouts.md) instead of judging ids, gaps or alignment.

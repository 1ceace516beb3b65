# A row with one extra field was stored if its last field was empty

**Found by** independent testers of files (models). Under `id;source;target;maxspeed;cost;name`, an unquoted `50;30` as the speed made 30 the cost.

**Cause.** Each row was compared only with the header, and empty extra fields passed as a trailing delimiter. Python did the same with the rows of `csv.DictReader`.

**Fix.** All rows must have one field count, and only a `delete` may have fewer. Either the header or all rows may end with a delimiter, so a header that
alone ends with one is now read. If the rows do, the parser for plain rows is disabled, since it would accept a shorter row.

| Source of the count | Result |
|---|---|
| The header | Refuses files whose rows all end with a delimiter |
| The first row | If that row is shifted, the error names the second, and a pipe may have stored the first |
| The most frequent count | Wrong if most rows are shifted |
| The shortest complete row among the first 1,000 (chosen) | Names the first shifted row. Files whose first row matches the header are not sampled |

A `delete` decides only if the sample has nothing else: under `op,id,cost`, `delete,1,` may be complete, or short with a trailing delimiter.

**Tests.** `CsvLayoutTest.RefusesEachRowWithMoreFieldsThanAnother`, `PlainRowsCountTowardTheFieldCount`, `OnlyADeleteMayHaveFewerFields` and `test_shifted_row_of_a_dict_reader_is_refused`.

**Cost.** A file in which only some rows end with a delimiter is refused. The table has the CPU seconds of `spantree import` for 2 million rows, as the median
and range of 9 alternating runs on a loaded machine. It includes the [new checks of extra columns](extra-column-table.md), which now skip a repeated flag or unit.

| File | 5f70cec | After |
|---|---|---|
| Plain rows | 0.40 (0.37 to 0.42) | 0.41 (0.37 to 0.44) |
| Semicolons and three extra columns | 1.77 (1.58 to 2.18) | 1.55 (1.39 to 1.68) |

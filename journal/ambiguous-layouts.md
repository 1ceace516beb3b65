# Row names and titles between spaces need an option instead of a guess

**Problem.** Seven fixes had taught the reader to recognize R's row names and titles of two words from the pattern of ids, the share of gaps and the alignment of
words. Five tests still showed wrong trees, such as the cost 500 for `1 2 12 500` under `from to total cost`.

**Options.** A further rule cannot help, since each of these files equals a valid file with another meaning. Refusing every trailing delimiter would refuse many files
that have only one reading. So the reader refuses the files that have two, and an option selects one:

| Input | Option |
|---|---|
| Rows one empty field longer than the header, with an extra last column, distinct first fields, and a number after a cost | `--row-names` or `--no-row-names` |
| Between spaces, an extra column under unquoted titles, or two spaces in a row under quoted titles | `--delimiter space` |

One exception remains: if only the shifted reading has a fraction as an id, the rows are read. Otherwise most files with a trailing delimiter and a second numeric column
would need the option. The exception for words beside integers was dropped, since it misreads a table with text link ids and mixed sites.
`table_alignment.cc` is deleted. `--row-names` also reads R's default output, which formerly had to be edited.

**Cost.** Aligned tables with extra columns need `--delimiter space`. That option is trusted: with it, a table that has row names, a title of two words and no indent is
stored shifted, which the alignment check had refused. The message that names the option states its conditions.

**Tests.** `AmbiguousRowsTest`, whose formerly accepted inputs now give the same rows with their option; `test_damaged_file_is_read_as_intended_or_refused`.

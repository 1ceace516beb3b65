# Row names and titles between spaces need an option instead of a guess

**Problem.** Seven fixes had taught the reader to recognize R's row names and titles of two words from the pattern of ids, the share of gaps and the alignment of
words. Five tests still showed wrong trees, such as the cost 500 for `1 2 12 500` under `from to total cost`.

**Options.** A further rule cannot help, since each of these files equals a valid file with another meaning. Refusing every trailing delimiter would refuse many files
that have only one reading. So the reader refuses the files that have two, and an option selects one:

| Input | Option |
|---|---|
| Rows one empty field longer than the header, with an extra last column, and a number after a cost | `--row-names` or `--no-row-names` |
| Between spaces, an extra column under unquoted titles, or two spaces in a row under quoted titles | `--delimiter space` |

One exception remains: if only the shifted reading has a fraction as an id, the rows are read. Otherwise most files with a trailing delimiter and a second numeric column
would need the option. The exception for words beside integers was dropped, since it misreads a table with text link ids and mixed sites.
`table_alignment.cc` is deleted. `--row-names` also reads R's default output, which formerly had to be edited.

**Cost.** Aligned tables with extra columns need `--delimiter space`. The message that names the option states its conditions.

**Wrong guesses.** Trusting `--delimiter space` stored a pandas table shifted if it had a title of two words and its header had lost its indent. One alignment check
therefore remains: the rows' right edge locates the header. Repeated first fields were taken as proof that the rows have no names, but R numbers each appended
table from 1, so the costs 4 and 7 were stored as 20 and 30. That condition is removed.

**Tests.** `AmbiguousRowsTest`, whose formerly accepted inputs now give the same rows with their option; `test_damaged_file_is_read_as_intended_or_refused`.

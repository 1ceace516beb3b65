# Some damaged input equals valid input, and is stored

**Found by** reasoning, and by independent testers of files (models). Each file below is imported with exit status 0, as another graph than its author meant.

**Why it stays.** A reader sees only the bytes and the options. In each case a clean file with another meaning has the same bytes, and the manual promises to read
that without an option. A reader must treat both alike, so it either stores the damaged file or refuses the clean one.

| Damage | The clean file with the same bytes | What is detected |
|---|---|---|
| A spreadsheet has replaced the digits of an id after the 15th by zeros | The export of a cluster with the site 1234567890123450 | The default notation of a spreadsheet, `1.23457E+15`; separators in so long an id; two link ids that have become equal |
| A row has an unquoted `2,5`, and omits the number after it | A link with the cost 2 and the capacity 5 | A row that keeps its empty last field; a next column that holds text, by its title or by any other row |
| Every cost is from 1,000 to 999,999, with a thousands point, between commas | The output of `%.3f` | Any integer cost, or one with two points, anywhere in the file |

| Rejected | Why |
|---|---|
| Refusing a file whose long ids all end with zeros | Ids with a constant suffix, and timestamps in nanoseconds from a coarser clock, have that form. Their exports would be refused too |
| Refusing an integer cost before a number | That is most files with a numeric column after the cost |
| Requiring `--decimal-separator` for `1.251` between commas | [Tried](bug-thousands-separator-misread.md): it refused the output of `%.3f` |

Two cases that were listed here could be told apart, and are fixed: [mixed units](bug-mixed-units-under-unit-name.md) by their values, and
[two normal forms in an export](bug-export-merges-normal-forms.md) by a marker. Row names and titles of two words are now
[refused together with the valid files that equal them](ambiguous-layouts.md). The cases in Python have [their own argument](bug-python-converted-values.md).

**Test.** `test_known_issues.py::test_damaged_file_is_read_as_intended_or_refused`, expected to fail.

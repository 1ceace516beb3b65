# Rows were misread, dropped or invented with exit status 0

**Found by** independent testers of files and of the clients (models).

The first three had one cause: no code asked whether a line is also a valid row under another reading. `CsvHeader::HasRowValues` now does.

| Input | Result | Fix |
|---|---|---|
| R's row names, with an empty last column | All columns were shifted | Refused if the first 100 rows have one extra field, distinct first fields, and are valid without them |
| Rows above the header, with another field count | Skipped as titles | The field count no longer exempts them |
| Two ditto marks | The rows between them became one note | Refused if two lines of one record look like rows |
| NetworkX's `1 2 {'weight': 3, 'capacity': 10}` without a header | The first delimiter with enough columns won, the comma | A delimiter that splits brackets does not count, and two valid readings are [refused](bug-input-rules-overreach.md) |
| `deleted` = `-1`, `active` = `FALSCH`, `0.00` or `-` | The link was stored: unknown values meant "present" | Only known values mean "present" |
| `# Bonn,Trier,9` | A site named `# Bonn` | Refused by its line, since a marker in an ignored first column has the same effect |
| With `--cost`, a second header in another spelling | A link between `from` and `to` | Refused if both sites are titles and one is a new name |
| `cost_currency` or `reverse_cost` beside `weight` | Not checked | They are matched against the generic titles of a cost too |
| `Cost €` beside `Weight` | The weight was stored | Titles lose the currency signs of every script, and these two are refused together |
| A JSON or binary body with `decimal_separator=comma` or `cost`; a query with a field of another type; `export --format csv --json` | Ignored | Refused |
| Ids such as `1.000`, resumed under another `--decimal-separator` | The misread rows were kept | The separator is part of the job's key then too |

Treating `# Bonn` as a suspect name was rejected: it misses `#Bonn` and ignored columns, and would refuse such names in JSON.
The first check of `active` returned early, and so skipped the check for an unquoted `2,5` before it.
`#12` at the start of a row of names is still a name.

Three ordinary inputs were refused, and are now read: a byte order mark before a repeated, quoted header (the tokenizer skips it in any record),
a space-delimited header, and U+2212 in a coordinate. The space is tried last, since "Links from Aachen to Bonn" would be a header too.

**Tests.** `AmbiguousRowsTest`, `SiteRuleTest.QueryRefusesAFieldThatItDoesNotUse` and `test_csv_parameter_is_refused_for_another_body`.

**Cost.** Some valid files are refused with a remedy: rows that end with a delimiter which the header lacks, if a number follows the cost and
the first column is unique; and a flag in an unknown language.

CPU seconds of `import` into one node, in three alternating runs on an overloaded machine, with equal totals. They include all fixes of the client
up to this one, such as the checksums of blocks and of rows.

| Input | d7e3101 | Now |
|---|---|---|
| 3M plain rows | 0.38, 0.37, 0.36 | 0.42, 0.41, 0.45 |
| 1M rows with semicolons, decimal commas, a flag and a note | 0.46, 0.64, 0.44 | 0.64, 0.71, 0.66 |
| 1M rows with 200,000 names | 1.35, 1.19, 2.18 | 1.73, 1.92, 1.60 |

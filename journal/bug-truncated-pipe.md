# A pipe that ended inside its last cost stored the first digits

**Found by** an independent tester (a model). `98765` arrived as `98` and entered the tree, with exit status 0.

**Cause.** A last row without a line end is valid CSV, but a pipe also ends when its producer fails.

**Fix.** `CsvTokenizer` refuses such a record of a pipe, so the rule holds for `import`, `apply`, `verify` and the sites file of `export`. It also hides that record
from every preview: a truncated `1.2` would otherwise prove that the point of an earlier `1.250` is decimal. Files, gzip data and HTTP bodies have a known length.

| Rejected | Why |
|---|---|
| A warning | The wrong cost is stored |
| A flag that accepts the row | `&& echo` does the same, and only if the producer succeeded |
| Checking the last byte in `InputFile` | A line end in UTF-16 can end with a zero byte |

**Tests.** `test_truncated_pipes.py` and `CsvLayoutTest.TruncatedRowOfAPipeIsNeitherReadNorEvidence`.

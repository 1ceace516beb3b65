# `950` and `1.251` between commas were read as 950 and 1.251

**Found by** reading, and reproduced by an independent tester (a model).

**Symptom.** A comma-separated file whose point grouped thousands imported with exit status 0, with the total 3.555 instead of 1825.

**Cause.** Between commas the point was decimal by default, unless an integer stood beside a zero-padded fraction.

**Fix.** The default is gone: every delimiter needs another cost that shows the point's role, or `--decimal-separator`. Refusing only beside an
integer would have spared `%.3f`, but misses a file whose costs are all 1,000 or more. Both readings are valid, so no rule can choose.

Two first attempts broke programs that follow the manual, as reading the history checker's client showed:

| Attempt | Problem | Now |
|---|---|---|
| No exception | A program that posts single updates as CSV got 400 whenever a price had three decimals | A `text/csv` body with the API's exact header of updates is defined to hold API values, and is read as before. A file that is posted without that type is refused like any other |
| Every export pads one cost, as `1.2510` | The API promises costs without trailing zeros | Only the command pads; over HTTP that line ends with CRLF, which the command cannot use because Python's text mode removes it. Quotes would break readers that split at commas, and `awk` reads `"1.251"` as 0 |

**Tests.** `CsvNumbersTest.PointIsAlsoAmbiguousBetweenCommas` and `SiteRuleTest.EveryExportIsReadBackWithoutAnOption`.

**Cost.** Any other comma-separated input whose fractions all have exactly three digits, with values from 1 to 999, needs the option.

# `950` and `1.251` between commas were read as 950 and 1.251

**Found by** reading, and reproduced by an independent tester (a model).

**Symptom.** A comma-separated file whose point grouped thousands imported with exit status 0, with the total 3.555 instead of 1825.

**Cause.** Between commas the point was decimal by default, unless an integer stood beside a zero-padded fraction.

**Fix.** Between commas the point is decimal by default only if no cost is an integer. An integer beyond the first MiB is refused when it is
read. Beside an integer, and for every other delimiter, another cost must show the point's role, or `--decimal-separator` is needed.

Removing the default altogether was tried first. An independent tester (a model) showed that it refused the ordinary output of `%.3f`.
A file whose costs are all 1,000 or more, with a point between thousands, has the same bytes as such output, so it is still misread.

The API's encoding and an export can have `950` beside `1.251`. Two first attempts for them broke programs that follow the manual, as reading the history checker's client showed:

| Attempt | Problem | Now |
|---|---|---|
| No exception | A program that posts single updates as CSV got 400 whenever a price had three decimals | A `text/csv` body with the API's exact header of updates is defined to hold API values, and is read as before. A file that is posted without that type is refused like any other |
| Every export pads one cost, as `1.2510` | The API promises costs without trailing zeros | Only the command pads; over HTTP that cost has a [leading zero](bug-export-mixed-line-ends.md). Quotes would break readers that split at commas, and `awk` reads `"1.251"` as 0 |

A review of that rule (a model) found that the placeholder `0` in the cost of a `delete` counted as an integer, so a file in `%.3f` was refused. Now `0` and `-1`
do not count there. Any other cost of a `delete` is that of its link, and still counts.

**Tests.** `CsvNumbersTest.PlaceholderCostOfADeleteDoesNotMakeThePointAmbiguous`;
`CsvNumbersTest.PointBetweenCommasIsAmbiguousBesideAnInteger`, `PointBetweenCommasIsDecimalWithoutAnInteger` and
`IntegerBeyondTheLookaheadMakesThePointAmbiguous`; `SiteRuleTest.EveryExportIsReadBackWithoutAnOption`.

**Cost.** Any other comma-separated input with an integer, whose fractions all have exactly three digits and values from 1 to 999, needs the option.
An input that takes the default is read without the fast path for plain rows; the time is not measured.

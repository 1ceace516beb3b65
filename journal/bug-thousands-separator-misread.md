# `950` and `1.251` between commas were read as 950 and 1.251

**Found by** reading, and reproduced by an independent tester (a model).

**Symptom.** A comma-separated file whose point grouped thousands imported with exit status 0, with the total 3.555 instead of 1825.

**Cause.** Between commas the point was decimal by default, unless an integer stood beside a zero-padded fraction.

**Fix.** The default is gone: every delimiter needs another cost that shows the point's role, or `--decimal-separator`. Refusing only beside an
integer would have spared `%.3f`, but misses a file whose costs are all 1,000 or more. Both readings are valid, so no rule can choose.
An export writes one such cost as `1.2510` if no cost near it shows the role. Quotes were rejected as that mark, since `awk` reads `"1.251"` as 0.

**Tests.** `CsvNumbersTest.PointIsAlsoAmbiguousBetweenCommas` and `SiteRuleTest.EveryExportIsReadBackWithoutAnOption`.

**Cost.** A comma-separated file or body whose fractions all have exactly three digits, with values from 1 to 999, needs the option.

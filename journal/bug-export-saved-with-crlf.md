# An export lost its markers when it was saved with CRLF

**Found by** a developer (a model), from a tester's lead.

| Input | Symptom | Cause |
|---|---|---|
| An export with CRLF whose first link has an id and a name | Refused | Markers counted only under the header with LF |
| The same with one name in NFD and NFC | Two sites were merged, with exit status 0 | The same |
| That header with LF above rows with CRLF, of which the last has `1.251` and another `950` | The point was taken for decimal | The line passed for the only one with CRLF, since only later lines were searched |

**Fix.** The header may have any line end. A line with CRLF is no marker if the one before it has CRLF too.

An export of an earlier release with `950` and `1.251` has no marker, and needs `--decimal-separator` with any line ends, as the changelog says.

**Tests.** `SiteRuleTest.ExportKeepsItsMarkersIfItsLineEndsAreConverted` and `LastOfSeveralLinesWithCrLfIsNoMarkerOfAnExport`.

**Cost.** One comparison per row.

# PostgreSQL refused an HTTP export

**Found by** an independent tester of the clients (a model).

**Symptom.** With the costs 12, 1.251 and 3.407, `\copy` of `GET /v1/tree/links` failed with "unquoted carriage return found in data".

**Cause.** One line ended with CRLF, as the [marker of the decimal point](bug-thousands-separator-misread.md).

**Fix.** The marker is a leading zero, `01.251`, which no number with a thousands separator has. An export of one page without an integer
cost needs no marker, and has none. The reader still accepts the CRLF.

| Rejected option | Reason |
|---|---|
| A trailing zero | The API promises none, and the pattern `Decimal` of openapi.yaml refuses it; that pattern allows a leading zero |
| Quotes around the cost | `awk` reads it as 0 |
| CRLF in every line | A spreadsheet writes that too, and the header is sent before later pages are known |
| No marker | `import` would need an option for such an export |

**Tests.** `test_http_export_has_uniform_line_ends_and_only_a_necessary_marker` and `SiteRuleTest.EveryExportIsReadBackWithoutAnOption`.
The history checker and `VerifiedCluster` remove this zero before they compare costs as text, and the checker no longer accepts a CRLF.

**Cost.** A program that compares that one cost as text sees a difference. The changelog has the step.

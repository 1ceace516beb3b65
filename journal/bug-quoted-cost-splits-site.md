# `--literal-names` with quoted costs stored a name in NFD as a second site

**Found by** an independent tester of the input rules (a model).

**Symptom.** A cluster had `Köln` in NFC. A file with that name in NFD and the cost `"2.5"`, imported with `--literal-names` for a site named `NA`, added a second `Köln`.

**Cause.** A quoted cost is the [marker of an export](bug-export-merges-normal-forms.md), and the flag kept every marked name as written. A program that writes costs as text quotes them too.

**Fix.** The marker alone decides nothing. A marked name stays as written only if the same input has another spelling of it, which is the one case in which NFC would change the graph.
That spelling can follow much later, so the collector reports that an id has changed. A file is read twice anyway, a request body is then parsed again, and a pipe is refused.

| Rejected | Why |
|---|---|
| A stricter marker | A program that quotes only costs, or names with commas, still writes the bytes of an export |
| Merging only with a name that is stored in NFC | The other order of the two imports still splits the site, and an interrupted import of a real export could not resume |

**Tests.** `test_literal_name_beside_a_quoted_cost_matches_its_normal_form` and `test_second_spelling_of_an_export_is_never_merged_with_the_first`.
`CrLfMarkerTest.ExportKeepsSpellingsThatCompositionWouldMerge` had required the faulty rule, and now expects NFC for a name with one spelling.

**Cost.** An export in which a name's NFD form precedes its NFC form cannot be piped into a cluster that lacks the former.

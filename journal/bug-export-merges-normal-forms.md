# Importing an export merged two sites whose names are equal in NFC

**Found by** an independent tester of the input rules (a model).

**Symptom.** Release 0.1.0 and `name_bytes` store names as written, so a cluster can have `Köln` in NFD and in NFC as two sites. Its export was imported
into another cluster with exit status 0, as one site and another tree.

**Cause.** An export had the bytes of an ordinary file that mixes both forms, for which conversion to NFC is the documented rule.

**Fix.** An export quotes the cost of each row with a name that is not in NFC. The reader then refuses to merge that name with another spelling, and
with `--literal-names` stores both. A file that has such quotes by chance was meant to be at worst refused, except that with that flag a name in NFD became a
second site beside a stored one in NFC. That has [its own entry](bug-quoted-cost-splits-site.md).

| Rejected | Why |
|---|---|
| Refusing two spellings under the export's header, without a marker | That is also the header of the manual's `graph.csv` |
| Quotes around the name | A name with a comma has them anyway, and the first named row uses them as its marker |
| Keeping a marked name as written without the flag | A name in NFD would spread to the new cluster, where queries in NFC do not find it |

An export of an earlier release has no marker, and must be repeated. Links that a Python program passes from one cluster to another are ordinary input, and are converted.

**Tests.** `CrLfMarkerTest.ExportKeepsSpellingsThatCompositionWouldMerge`, `OrdinaryFileMayMixComposedAndDecomposedNames`, and
`test_export_with_both_normal_forms_of_a_name_keeps_two_sites`.

**Cost.** An export normalizes each name that has a character from U+0300 on. The time is not measured.

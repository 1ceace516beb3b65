# The padding of a text table was taken for an empty field

**Found by** an independent tester of the clients (a model).

**Symptom.** The output of `sqlite3 -header -column` with a numeric column after the cost was refused as having row names, and the advised title did not help. d7e3101 read it.

**Cause.** Any space at the end of a row counted as R's delimiter before an empty last field.

**Fix.** It does not if the header ends with a space too, or all sampled rows are padded to their titles. For the remaining rows, the error advises removing the spaces.
Exempting every padded header was rejected: a pandas table that has lost its indent would be shifted.
The first exemption was [removed later](bug-padded-header-hides-row-names.md), and the second narrowed.

**Test.** `AmbiguousRowsTest.TrailingPaddingIsNoEmptyField`.

**Cost.** None.

**Replaced.** The reader now [refuses these layouts and names an option](ambiguous-layouts.md) instead of judging ids, gaps or alignment.

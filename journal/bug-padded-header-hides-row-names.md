# A header with trailing spaces disabled the check for row names

**Found by** an independent tester of the clients (a model).

**Symptom.** In a space-delimited table with row names and an empty last column, the link from 11 to 21 with cost 5.5 was stored as 0 to 11 with cost 21, with exit status 0.

**Cause.** [An earlier fix](bug-padding-taken-for-empty-field.md) ignored the trailing spaces of rows if the header had one too.

**Fix.** That exemption is gone. The other one, for aligned rows, now needs padding exactly to the end of the last title:
alignment alone proves nothing, since columns of equal width remain aligned with a header that has lost its indent.

**Test.** `AmbiguousRowsTest.RefusesRowNamesUnderAPaddedHeader`.

**Cost.** Other tables whose rows are also valid if shifted need their trailing spaces removed, as the error says.

**Replaced.** The reader now [refuses these layouts and names an option](ambiguous-layouts.md) instead of judging ids, gaps or alignment.

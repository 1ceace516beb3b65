# The second word of a name was taken for an empty cell

**Found by** an independent tester of the clients (a model).

**Symptom.** `Bad Honnef` before an empty cell was stored as `Bad`, if it overflowed a `%-8s` column. So was `Bad Ems` in cells joined by two spaces.

**Cause.** The alignment check accepted any overlap of a field with its title, for the sake of decimal-aligned tables. In joined cells, even the edges can match by chance.

**Fix.** A padded row with a gap of one space must share an edge with each title, and must not be readable as cells joined by the header's gap.
Requiring edges of all rows was rejected: it refuses decimal-aligned tables, and still accepts `Bad Ems`.

**Test.** `AmbiguousRowsTest.RefusesASecondWordInTheColumnOfAnEmptyCell`.

**Cost.** Of 288 generated tables that were read correctly, 5 now need `--delimiter space`.

**Replaced.** The reader now [refuses these layouts and names an option](ambiguous-layouts.md) instead of judging ids, gaps or alignment.

# Quoted ids with thousands commas were taken for an export's marker

**Found by** an independent tester of the clients (a model).

**Symptom.** Under `link_id,site_a,site_b,cost`, the row `"1,007","1,785","1,234",5` was refused as having suspect names. The advised `--literal-names` stored 2,478 sites instead of 1,897.

**Cause.** An export marks its first name by unnecessary quotes. The reader did not check that those of the link id were unnecessary.

**Fix.** A marker needs what an export writes: a plain link id, and no quotes around the cost in an ASCII row. The latter excludes programs that quote every field.

**Test.** `AmbiguousRowsTest.QuotesAroundGroupedIdsAreNoNameMarker`.

**Cost.** None.

# An unused `active` column from R or SQL was refused

**Found by** an independent tester of the clients (a model).

**Symptom.** A column `active` or `Enabled` with only `NA` or `NULL` was refused, unlike an empty one. d7e3101 read it.

**Cause.** Only the check of `deleted` knew missing-value markers.

**Fix.** Both checks share `IsMissingFlag`. A marker beside a true value is still refused.

**Test.** `AmbiguousRowsTest.MissingValueMarkerInAFlagColumnCountsAsEmpty`.

**Cost.** None.

# Deleting one diverged checkpoint hid those with higher numbers

**Found by** an independent tester of upgrades (a model), by reading.

**Symptom.** After an operator deleted only `*.checkpoint.diverged`, a replica no longer restored a usable `*.checkpoint.2.diverged`.

**Cause.** `RestoreDivergedCheckpoint` tried the numbers in order, and stopped at the first missing one.

**Fix.** It lists the directory.

**Test.** `DivergedCheckpointTest.SecondFileIsRestoredAfterTheFirstIsDeleted`.

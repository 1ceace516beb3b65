# Name requests bypassed the refusal during a restore

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** During an interrupted restore, a backed-up name was reported as unknown, and `POST /v1/sites/add` succeeded. With a full
name table in the backup, one added name made every rerun fail.

**Cause.** Only writes and forest reads checked for an incomplete restore.

**Fix.** The log refuses name lookups and additions too, except the additions that come through the backup route.

**Test.** `RestoreTest.NamesAreRefusedUntilTheBackupIsStored`.

**Cost.** One field in the peer protocol.

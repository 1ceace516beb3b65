# A renewal or release of a snapshot got 503 and took effect

**Found by** an independent tester (a model), who sent them to a node that was cut off.

**Symptom.** After the partition, the snapshot had the new time on all replicas, or had ended, although 503 means "not applied".

**Cause.** One replica had applied the request, and the others learned of it by polling. The gateway passed on its lack of a quorum as UNAVAILABLE.

**Fix.** A renewal now first lists the snapshots, as a release does, and a failure of that step has changed nothing. Every failure after the change is sent is 504.

**Cost.** One more round trip per renewal.

**Test.** `TreeSnapshotTest.RefusedRenewalHasNoEffect` and `ChangeThatReachesOneReplicaHasAnUnknownOutcome`.

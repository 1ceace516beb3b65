# A release without an id ended another client's snapshot

**Found by** an independent tester (a model), with four forest replicas of which two were cut off.

**Symptom.** A release without `snapshot_id` got 200 instead of 409, and ended the other client's snapshot of that version.

**Cause.** A creation and a listing each needed two replicas, and those sets intersect only among three. The listing missed the caller's snapshot, so the other was the only match.

**Fix.** Such a release uses the search that proves an expiry: the current map, and all replicas, or all but one if the others have not restarted since the version existed.
A renewal without an id needs all replicas but one. Requests with an id are unchanged.

**Cost.** Without an id, a release needs the log's majority, and gets 503 while one forest replica is down and another has restarted. The error says to pass the id.

**Test.** `TreeSnapshotTest.ReleaseWithoutIdEndsNoSnapshotOfAnotherClient`.

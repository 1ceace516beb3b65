# The C++ client's floor passed the versions that a forced recovery had lost

**Found by** a developer (a model), who looked for [the Python client's mistake](bug-python-read-after-forced-recovery.md) in the other client.

**Symptom.** After a forced recovery had lost the client's floor, a write or a linearizable read raised it beyond the gap. Later reads then succeeded without the updates that the client had seen.
This was shown against a mock of the API. By reading, no command is affected: an import's lost writes leave a gap in its session's sequences, so its next write fails.

**Cause.** The floor was [verified](bug-cpp-client-write-after-restore.md) only when a session was replaced, and a session can survive a forced recovery.

**Fix.** As in Python, the client remembers the floor before each jump of a million versions, and reads once with it before it returns an answer.
Writes do not wait for that read: inside the client's own bulk run, the floor is not visible until its later writes have ended the run.

**Test.** `ClientTest.ReadsReportAFloorThatAForcedRecoveryHasLost`.

**Cost.** One read after each such jump.

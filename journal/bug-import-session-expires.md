# An import's session expired before its first write

**Found by** an independent tester of files (a model).

**Symptom.** A slow pipe, or a check of link ids that took longer than `--session-timeout`, failed at every attempt with `session_expired`.

**Cause.** Only a write renewed a session, and an import with a job cannot replace its session.

**Fix.** `POST /v1/sessions/renew`, which a thread of the import, or of a restore, sends four times per timeout. Reopening the job after an expiry
was rejected: a link id guard ends with its session, so a long check would have to start again, and never finish.

**Test.** `test_session_outlasts_a_pipe_that_is_slower_than_its_timeout`, `CatalogTest.RenewedSessionOutlastsItsTimeout`.

**Cost.** One log entry per import at its start, and then every 150 s.

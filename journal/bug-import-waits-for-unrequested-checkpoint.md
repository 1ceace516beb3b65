# An import waited for a checkpoint that nothing requested

**Found by** an independent tester of the clients (a model).

**Symptom.** A run reached its size limit and replaced a tree link, so ordinary epochs applied it. The import then got 429 until the periodic checkpoint.

**Cause.** `BulkAdmission` took a run for ended early only while the last epoch lay inside it. Once the epochs had reached its end, it
waited for the checkpoints that only a bulk delta makes due.

**Fix.** It records the kind of the run's first delta, and starts the backoff there.

**Test.** `BulkRunTest.FullRunThatReplacesATreeLinkAwaitsNoCheckpoint`.

**Cost.** None.

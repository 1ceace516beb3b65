# An import called rows stored that a forced recovery had lost

**Found by** a developer (a model), by reading, and then reproduced on real processes.

**Symptom.** A forced recovery lost the first requests of a running `import --job ''`. Its error said that those rows were stored, and advised `--skip-rows` beyond them.
The docs advised `--skip-rows` after a restore too, whatever the backup held.

**Cause.** `FileImport` counted acknowledgements, and did not look at the cause of the failure.

**Fix.** After a failed write or final read, the command reads once at the version of its last row. On `410` it says that the rows may be lost, and advises all rows again, or
the resumption of its job, whose count is in the log. The error code would not do: a write that was in progress ends as `outcome_unknown`, and one after a lost sequence as `unavailable`.

An independent tester (a model) then got the wrong advice after a signal, and from a new cluster at the same address. The read now follows any failure, and the cluster's id is compared too
(`test_interrupted_import_advises_to_skip_rows_only_in_their_cluster`).

A recovery after the command has ended cannot change its message, so the docs say not to skip rows then.

**Test.** `test_import_does_not_call_rows_stored_that_a_forced_recovery_has_lost`.

**Cost.** Up to a second more before a failed import ends.

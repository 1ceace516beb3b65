# An import called rows stored that a forced recovery had lost

**Found by** a developer (a model), by reading, and then reproduced on real processes.

**Symptom.** A forced recovery lost the first requests of a running `import --job ''`. Its error said that those rows were stored, and advised `--skip-rows` beyond them.
The docs advised `--skip-rows` after a restore too, whatever the backup held.

**Cause.** `FileImport` counted acknowledgements, and did not look at the cause of the failure.

**Fix.** After a failed write or final read, the command reads once at the version of its last row. On `410` it says that the rows may be lost, and advises all rows again, or
the resumption of its job, whose count is in the log. The error code would not do: a write that was in progress ends as `outcome_unknown`, and one after a lost sequence as `unavailable`.

An independent tester (a model) then got the wrong advice after a signal, and from a new cluster at the same address. The read now follows any failure, and the cluster's id is compared too
(`test_interrupted_import_advises_to_skip_rows_only_in_their_cluster`).

**Second fix.** Another independent tester (a model) delayed each response by 0.7 s. The command ignored the `410` of its final read, asked again with a timeout of 500 ms, and
took that timeout for "not lost". A boolean cannot express a missing answer, so `CheckRetention` returns retained, lost or unknown, and a `410` of the final read needs no second request.
Only retained rows are called stored; otherwise they are acknowledged, also after a signal, which permits no request. `restore` and Python report the same three results. Python had not asked at all after most errors.

| Rejected | Why |
|---|---|
| A longer timeout alone | A longer delay gives the same false message |
| A local read as the proof of retention | A node that the recovery has excluded may answer it. It also fails for the staged rows of an open bulk run. So the check reads the status, then linearizably, then at the version |
| `stored_count=0` in Python if the result is unknown | An ordinary outage gives that result, and programs that resume at `stored_count` would apply updates twice. `WriteError.retention` has it instead |

A recovery after the command has ended cannot change its message, so the docs say not to skip rows then.

**Tests.** `test_write_retention.py` and `test_import_does_not_call_rows_stored_that_a_forced_recovery_has_lost`.

**Cost.** Three requests before a failed write ends; each is retried for up to 2 s.

# The exit status of an import invited a second application, or hid a signal

**Found by** an independent tester (a model), with a proxy that dropped requests and responses.

| Symptom | Cause | Fix |
|---|---|---|
| The response to `POST /v1/jobs/finish` was lost, the command exited with 1, and the documented rerun applied the file again. | That request removes the job's count, but its failure was reported like any earlier one. | Once the result is printed, a failure or a signal gives a warning and status 0, unless the rows are found to be lost. The handler stays until the process ends. |
| In an outage, Ctrl-C had no effect. The file was stored 30 s later, with status 0. | The signal only prevented new batches. Pending ones were retried until `--timeout`. | After a signal, a write is sent only if an earlier attempt may have applied it. After 3 s all calls are aborted, and the session is closed. The status is 1 even if the last pending write succeeds. |
| A signal after the last acknowledgement ended the process without a report. | No handler covered the release of memory and the check for a remaining link. | The handler is installed once. |

Each report now says whether a rerun resumes or applies all rows again.

**Rejected.** Reading the job's count would give the exact outcome without a retry, but it needs the cluster too, and takes the job from a concurrent run.

**Limit.** SIGKILL between the printed result and the exit leaves a completed job and a failing status. A check of names or link ids that is in flight ends only with its attempt, after up to 30 s.

**Test.** `test_import_outcome.py`.

**Cost.** After a signal, rows whose acknowledgement takes more than 3 s are reported as unknown. A rerun resumes exactly all the same.

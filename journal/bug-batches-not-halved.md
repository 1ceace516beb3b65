# Clients halved the wrong batches

These follow the [division of batches](bug-size-refusals-end-import.md). Its developer (a model) listed the first, and an independent
tester (a model) found the others. The tests are in `test_size_refusals.py`.

| Symptom | Cause | Fix |
|---|---|---|
| After an attempt with an unknown outcome, a batch that was then refused for its size ended the call | A delayed copy could still apply, beside the halves | Python sends the half with the same sequence, so at most one of them applies. `import` and `apply` take their job over in a new session, which fences the copy, and continue if the job's count is unchanged. If the copy has won, both report an unknown outcome as before. |
| Every rerun of an interrupted file failed on a small node if at most 100,000 rows remained | The rest counted as a whole input, which stays atomic | The skipped rows count too |
| A file of exactly 100,000 rows and a blank line was divided, so a reader saw half of it | The last batch was recognized by the end of the bytes | It is recognized by the file's row count |
| A shard node of 160 MiB refused Python's default batch of ids, which 0.2.0 accepted | Python always sent `names=true`, so the node reserved memory for two names per update | It sends that only with a name |

**Rejected.** The same sequence for the half in C++, which pipelines: a delayed copy of the next batch could apply directly after that half.
Closing the session without a job fences the copy, but does not show whether it was applied.

**What remains.** With `--job ''`, and with numbered rows, whose guard would end with the session, the command still fails after such an
attempt, and reports how to continue.

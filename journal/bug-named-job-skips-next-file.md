# A job skipped rows that it had not stored

**Found by** an independent tester of files, by reading, and reproduced by a tester of the clients (both models).

**Symptom.** `apply monday.csv --job nightly` failed behind its last row. `apply tuesday.csv --job nightly` then skipped its first
100 rows, and exited with 0. An option that changes rows but is not in the job's key, such as `--literal-names`, had the same risk.

**Cause.** A job stored only a count.

**Fix.** Each request of an import carries `job_checksum`, a hash chain over all its rows so far. The job keeps that of the last
stored request. A resumed run parses the rows that it skips, and is refused unless their chain ends in that value.
The leader puts the value into a command just before the updates, because the state machine sees only the header of an update entry.

| Rejected | Why |
|---|---|
| Compare the content hash of the input | It refuses a corrected file, and knows only the first block of a pipe. |
| Chain the entries' `payload_hash` | It depends on request sizes, which may differ between runs. |
| Add `--literal-names` to the key | It changes the keys of stored jobs, whose rows would then apply twice. |

**Test.** `test_named_job_skips_only_the_rows_that_it_has_stored`, `CatalogTest.JobHasTheChecksumOfItsLastStoredRequest`.

**Cost.** One small log entry per request of an import, and one hash per row. A job of an older release has no checksum, and resumes by its count.

**What remains.** That is a known issue: `test_named_job_without_a_checksum_skips_no_row_of_another_file`. Nothing records the rows of such a job, and later updates or a truncation hide them.
Refusing it would break the documented rerun of an import that was interrupted before the upgrade.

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

**Cost.** One hash per row. Up to log 3 also one small entry per request; since log 4 the checksum is [part of the write's entry](bug-names-stored-without-updates.md).

**Jobs without a checksum.** Those of 0.1.0 and d7e3101 at first resumed by their count, to keep the documented rerun working. That was the wrong
trade: another file under the same name still lost its first rows, with status 0. Such a named job is now refused until the user passes `--resume` or `--restart`.
A job without a name needs neither, because its key is the hash of the file.

| Rejected | Why |
|---|---|
| Compare the input with the stored links or the log | Later updates or a truncation hide the rows. |
| Always restart | It overwrites later changes to those links without asking. |

Test: `test_named_job_without_a_checksum_skips_no_row_of_another_file`. The Python package starts no jobs, so it is not affected.

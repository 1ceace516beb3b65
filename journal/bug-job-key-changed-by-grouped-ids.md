# A job of d7e3101 was not found if its ids had thousands separators

**Found by** an independent tester of the clients (a model).

**Symptom.** A file with ids such as `1,200` that d7e3101 had interrupted started at row 1, also with `--resume`.

**Cause.** Such ids had been made to add `--decimal-separator` to the job's key, so that another reading of them would not resume the job.

**Fix.** The key is that of d7e3101 again. The job's checksum already refuses another reading of the stored rows.

**Test.** `AmbiguousRowsTest.OnlyCostsCountAsGroupedForTheKeyOfAJob` and `test_job_resumes_only_with_the_same_reading_of_grouped_ids`.

**Cost.** A rerun with the other separator needs `--restart`. Such a job of an unreleased build with the other key starts at row 1.

**Unreleased builds.** 0ef3cf4 is such a build. With its program, an import of 20,000 rows was interrupted, and repeated after the upgrade:

| File | Result |
|---|---|
| With link ids | All rows were applied again, with the right totals. That also overwrites what other clients have written to those links meanwhile, without asking for `--restart`. |
| Numbered rows | Refused before any row. `--replace` gave the right totals; `--first-link-id` would store the first rows twice. |

Looking up the other key was not built. Only starting a job reveals its count, and a session has one job, so each such import would need a second
session and the handling of a second evicted key, for a build that was never released.
Its jobs are not supported, so its two tests, its known issue and its upgrade step were removed.

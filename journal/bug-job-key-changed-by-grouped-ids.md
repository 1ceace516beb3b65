# A job of d7e3101 was not found if its ids had thousands separators

**Found by** an independent tester of the clients (a model).

**Symptom.** A file with ids such as `1,200` that d7e3101 had interrupted started at row 1, also with `--resume`.

**Cause.** Such ids had been made to add `--decimal-separator` to the job's key, so that another reading of them would not resume the job.

**Fix.** The key is that of d7e3101 again. The job's checksum already refuses another reading of the stored rows.

**Test.** `AmbiguousRowsTest.OnlyCostsCountAsGroupedForTheKeyOfAJob` and `test_job_resumes_only_with_the_same_reading_of_grouped_ids`.

**Cost.** A rerun with the other separator needs `--restart`. Such a job of an unreleased build with the other key starts at row 1, so the changelog says to finish it before the upgrade.

# A superseded import advised a rerun that applied all rows again

**Found by** an independent tester of the clients (a model).

**Symptom.** After a second run had taken over and completed the file, the first printed "no later row was stored; run the same command again to resume".

**Cause.** The message ignored that another run of the job ends the session. A completed file starts at row 1, as documented.

**Fix.** If the session may have ended, the message speaks only for its own run, and says that a rerun after a completed one applies all rows.
The log does not record why a session ended, so the message names both cases.

**Test.** `test_superseded_run_warns_that_a_rerun_may_apply_all_rows`.

**Cost.** None.

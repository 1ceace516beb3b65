# A delayed or repeated job request changed a job wrongly

**Found by** independent testers of files and of the request record (models).

| Symptom | Cause | Fix |
|---|---|---|
| A killed import's `POST /v1/jobs?restart=true` waited in a paused node. It then ended the next run and reset its count, so 51,100 rows applied twice. | The job went to whichever session's request arrived last. | Sessions and jobs store the log index at which the session was created. A start by an older session gets 409. A restore has the same rule. |
| `restart=true` from the job's own session returned 200 and kept the count, so a later run skipped rows. | Every start by that session counted as a retry. | It resets the count. Once the session has stored updates it gets 409, because it cannot be told from a delayed copy. |
| `jobs/finish` left a session without a job open (found by reading). | Only a job's session was ended. | It always ends the session, so a delayed start cannot follow it. |
| `--restart` erased the count although the command was then refused. | The job was started before the checks of link ids and names. | With `--restart`, the job starts after the checks that precede the first request. |

The reset has a log command of its own, so entries of older logs replay as before.

**Tests.** `CatalogTest.DelayedStartOfAnOlderSessionHasNoEffect`, `SessionRestartsTheJobThatItHasResumed` and
`FinishEndsASessionWhoseStartIsDelayed`; `RestoreTest.DelayedStartOfAnOlderSessionHasNoEffect`; `test_refused_restart_keeps_the_count`.

**Cost.** Log format 3, and 8 bytes per session and job. A program cannot hand a job to a session that is older than the job's.

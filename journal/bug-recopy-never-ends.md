# A long --recopy was repeated for ever

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | From about 65 million rows, the copy's first write got `session_expired`, and the copy started again. |
| Cause | Nothing renewed the session during a copy, and `--recopy` stayed in force until the last write. |
| Fix | A `SessionRenewer` keeps the session. `--recopy` ends when the outbox commits, so a later failure resumes from there. |
| Test | `test_postgres_copy.py`: `test_recopy_outlasts_the_session_timeout` |

# Python leaked a session for each write that could not close an abandoned one

| | |
|---|---|
| Found by | A model, as a lead that a test then confirmed |
| Symptom | While a proxy refused to close an abandoned session, each further write opened a session that stayed open until its timeout. |
| Cause | `send_write` took a session first. If closing the abandoned ones then failed, the session was neither idle nor abandoned. |
| Fix | It closes them before it takes a session. |
| Test | `test_failure_to_close_an_abandoned_session_leaks_no_other_session` |
| Cost | None |
| Not reproduced | A related lead said that `SourceWriter.close()` deadlocks in a signal handler. Its lock has been reentrant since [the fix of leaked locks](bug-python-leaked-locks.md), and 438 signals at random times caused no deadlock. The interrupted write may fail with `session_expired`, which `test_source_is_closed_by_a_signal_handler_during_its_write` shows. |

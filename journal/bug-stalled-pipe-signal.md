# An import ignored signals

**Found by** independent testers of files and of the clients (models).

| Symptom | Cause | Fix |
|---|---|---|
| SIGTERM had no effect while the pipe's producer was silent. A write error was withheld likewise. | The flag was read only between requests, and the parser's thread blocked in `read`. | It polls the pipe together with an eventfd, which the handler and a failed write set. |
| SIGTERM after SIGINT did not end the process. | The handler restored only its own signal. | It restores both. |
| A signal during the wait for visibility ended the process without a report. | The handlers had been removed. | A handler writes that all rows were stored. |

**Tests.** `test_signal_ends_an_import_whose_pipe_is_stalled`, `test_second_signal_of_the_other_kind_ends_an_import`, `test_signal_during_the_wait_for_visibility_reports_the_stored_rows`.

**Cost.** One `poll` per read of a pipe. Not measured.

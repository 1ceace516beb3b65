# Clients retried until their timeout after a forced recovery had lost requests of their session

| | |
|---|---|
| Found by | An independent tester of forced recoveries (a model) |
| Symptom | `import`, `restore` and `put_links` blocked for up to 600 s on an available cluster, and the error named no loss. |
| Cause | The recovered session awaits a sequence that the client never resends, because it was acknowledged. That refusal is retryable. |
| Fix | After that refusal, both clients read once at the session's last acknowledged version, and stop if it is lost. |
| Failed attempts | An independent tester of this fix (a model) found two faults. After a broken connection, Python reported `outcome_unknown` and counted the lost rows as stored; it now also reads after `session_expired` and `sequence_conflict`, with retries until the write's timeout, since a second tester (a model) showed that one attempt fails while the forest loads (`test_unknown_outcome_does_not_hide_lost_requests`). The C++ client also read after a late refusal of a pipelined request, which slowed an import behind a delaying proxy from about 5 s to 22 s. It now decides when it sends the request; only the tester's script covers that, and took 4.5 to 6.1 s. |
| Tests | `test_import_reports_its_lost_requests` and `test_put_links_reports_its_lost_request`. In the tester's scripts, `restore` and `put_links` now fail within 5 s, and a repetition stores all rows. |
| Cost | One read for each such refusal of a session's first unacknowledged request. |
| Still open | Other HTTP clients get `503` (`test_http_write_after_a_lost_sequence_gets_a_final_error`). A request does not say which sequences were acknowledged, so the log cannot distinguish a lost one from a delayed one. Ending all sessions at a forced recovery would make the outcome of retained writes unknown; it was not implemented. |

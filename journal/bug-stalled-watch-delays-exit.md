# A watch whose client did not read delayed a planned exit

| | |
|---|---|
| Found by | An independent tester (a model), as a regression of the wait for exports |
| Symptom | SIGTERM took 20.7 s instead of 5.6 s, and a removed node exited after 53 s. |
| Cause | The node waited for all its streams, although a watch resumes at another node. |
| Fix | It counts only exports and diffs. |
| Cost | None |
| Test | `test_stalled_watch_does_not_count_as_an_export_at_an_exit` |

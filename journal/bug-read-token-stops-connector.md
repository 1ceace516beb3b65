# A connector with the read token stopped the running one

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | A second connector was started with `read.token`. The running one exited because it was replaced, and the new one with `forbidden`, so nothing followed the table. |
| Cause | The checks before a takeover only read from the cluster. The first request that needs the write token came after it. |
| Fix | Those checks open and close a session, which needs the write token and fences no writer. |
| Cost | Two requests at each start. |
| Test | `test_connector_with_the_read_token_does_not_stop_the_running_one` |

# One slow link made the status and the node list fail

| | |
|---|---|
| Found by | An independent tester of the fixes (a model) |
| Symptom | While a large request reached one log follower at 1 Mbit/s, the status, the node list and drains got 503 at every node. |
| Cause | Two fixes combined. Calls are extended while a transfer to their peer makes progress, and so were the health probes, whose round all of these requests await. |
| Fix | Health probes are never extended. The probes that decide on a replacement or another hub still are: for them a slow node is not a dead one. |
| Test | `HealthTest.StatusAndNodeListDoNotWaitForASlowTransfer` |
| Cost | None known. |

# A shrinking log kept a dead member

| | |
|---|---|
| Found by | An independent tester of the operator's tools (a model) |
| Symptom | With one of five members dead for 5 s, a drain reduced the log to that member and two others. One restart then stopped all writes. |
| Cause | A member that had not been dead for the replacement timeout ranked like a running one, so the lowest ids stayed. |
| Fix | While there are more members than needed, running ones rank first. A first attempt used the health only as a late tie-breaker, and still preferred a dead shard node to a running forest node. |
| Test | `LogMemberCountTest.ShrinkingLogKeepsItsRunningMembers` |
| Cost | None known. |

# `healthy` and `settled` were true with a dead replica

| | |
|---|---|
| Found by | The docs admitted the delay. Independent testers of the record and of the operator's tools (models) reproduced it, and found the dead log member. |
| Symptom | `healthy` stayed true for 1.5 s after two replicas of a slot were killed. `settled` stayed true for as long as a node with only the log role was dead. |
| Cause | Both trusted a report for 1.5 s. Only log members were probed, and only for `healthy`. `IsClusterSettled` ignored the health of voters. |
| Fix | The leader probes all nodes with replicas after the request has arrived, and a node passes only if it has caught up since its start. `settled` also needs every voter. See [health-indicators.md](health-indicators.md). |
| Test | `HealthTest.NoIndicatorIsPositiveRightAfterANodeOfAnyRoleDies`, `HealthTest.StatusIsNotHealthyOnTheReportsOfANodeThatHasJustBeenEmptied` |
| Cost | One probe per node for each round of status or node requests, and 500 ms while a node has died but still counts as reachable; not measured. Three new peer messages. |

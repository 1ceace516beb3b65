# `/healthz` failed at all nodes of a cluster that served

| | |
|---|---|
| Found by | Independent testers of the operator's tools and of the record (models) |
| Symptom | After one of four nodes had failed, the other three returned 503 for up to 7 s, and HAProxy refused every request. After a planned leader change all nodes returned 503 for up to 0.2 s. |
| Cause | Any loading replica made its node unready, and all substitutes start in one revision. A new leader has no reports, and counted their absence as a failure. |
| Fix | Only the replicas that a process needs to catch up after its start count ([health-indicators.md](health-indicators.md)). A new leader does not answer while a replica set without a serving replica awaits a first report; the gateway repeats the request. |
| Test | `HealthTest.NodesStayReadyWhileTheyLoadTheReplicasOfAFailedNode`, `HealthTest.NodeStaysReadyDuringALeadershipTransfer` |
| Cost | A status or `/healthz` request right after an election waits for the first reports, at most the report timeout plus 300 ms; not measured. |

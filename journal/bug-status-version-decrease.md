# A replaced leader reported an older version

| | |
|---|---|
| Found by | An independent tester of the record (a model) |
| Symptom | A leader that resumed after a pause answered `/v1/status` and `/healthz` with a version below one that the client had seen, and with `healthy: true`. |
| Cause | The controller answered as long as its replica believed that it led. The node list had the same cause. |
| Fix | The controller first gets a read index from its own log replica, which takes a majority. |
| Test | `HealthTest.ReplacedLeaderReportsNoOlderVersionOrMap` |
| Cost | One confirmation round per request, which the log shares with reads; not measured. |

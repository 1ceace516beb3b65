# A read behind a slow link was stale in a healthy cluster

| | |
|---|---|
| Found by | The journal admitted the assumption, and a model reproduced it. |
| Symptom | With 1 s of latency each way to a forest node, its `min_version` reads lacked writes that were 4.5 s old, while the status was healthy. |
| Cause | A lease request without a reply after 1.25 s yielded a lease for any version, although replies kept arriving. The leader judged the node by the arrival of its reports. |
| Fix | That lease now needs 1.25 s without any reply, so a slow link yields none and the node forwards its reads. A node with such a lease, or without a reply to a probe in 500 ms, makes the status unhealthy. Deleting the lease was rejected: reads in a partition are promised. |
| Test | `HealthTest.ForestReplicaBehindASlowLinkGivesNoStaleAnswer`; `FreshnessTest` still covers the partition |
| Cost | A node whose round trip to the leader exceeds 1.75 s forwards or refuses `min_version` reads. One above 500 ms makes the cluster unhealthy. |

# A read behind a slow link was stale in a healthy cluster

| | |
|---|---|
| Found by | The journal admitted the assumption, and a model reproduced it. |
| Symptom | With 1 s of latency each way to a forest node, its `min_version` reads lacked writes that were 4.5 s old, while the status was healthy. |
| Cause | A lease request without a reply after 1.25 s yielded a lease for any version, although replies kept arriving. The leader judged the node by the arrival of its reports. |
| Fix | That lease now needs 1.25 s without any reply, so a slow link yields none and the node forwards its reads. A node with such a lease, or without a reply to a probe in 500 ms, makes the status unhealthy. Deleting the lease was rejected: reads in a partition are promised. |
| Test | `HealthTest.ForestReplicaBehindASlowLinkGivesNoStaleAnswer`; `FreshnessTest` still covers the partition |
| Cost | A node whose round trip to the leader exceeds 1.75 s forwards or refuses `min_version` reads. One above 500 ms makes the cluster unhealthy. |

**It returned with the failure monitor.** A read index request now fails after 400 ms if the leader's round trip exceeds the failure timeout, so no late
reply arrived. The renewer therefore repeats each request that is unanswered after 250 ms as a plain call, whose late reply counts. Repeating it only while no
reply arrived at all did not work: the replies stopped the calls, and every 5 s the node took a partition lease.

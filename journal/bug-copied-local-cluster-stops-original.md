# A copy of a grown local cluster stopped its original

| | |
|---|---|
| Found by | An independent tester of the operator's tools (a model) |
| Symptom | One `spantree node` joined three nodes of `cluster up`. A `cp -a` copy of the directory was then started at another base port. The original refused all requests, also after the copy had stopped, in 7 of 7 runs. No answer was wrong. |
| Cause | `cluster up` confirmed every copied node directory, on the assumption that its directory holds all nodes. The copy elected a leader, and the added node passed the second history on to the original. |
| Fix | It confirms a copy only if the newest stored map has no other node. Otherwise the general rule for [restored copies](../docs/log.md#restored-copies) applies. |
| Failed attempt | Each node's own map decided. After a stop directly after the join, outdated maps confirmed the copy in 4 of 6 runs of an independent tester of this fix (a model). |
| Test | `test_copy_of_a_grown_cluster_starts_no_second_history`. Under the failed attempt its second case fails by a different error, not by a second history; the tester's script passed 4 of 4 runs after the fix. |
| Cost | Moving such a cluster to another file system needs a forced recovery, like any cluster of separate nodes. |

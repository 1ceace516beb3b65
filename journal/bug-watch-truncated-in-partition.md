# A partitioned node told a watch that retained changes were gone

**Found by** an independent tester of the clients (a model).

**Symptom.** A node had restarted from a checkpoint and was later cut off. A resumed watch got the final 410 `history_truncated` there, although both other endpoints had its changes.

**Cause.** `ForestRouter` preferred one replica's truncation to the timeouts of the others, but each replica has its own history.

**Fix.** For changes and no-ops, the router retries a replica that is listed as serving and has failed otherwise, and returns 503 at the read's deadline. Requiring the answer of every replica would have
withheld a true 410 for as long as one node is down, and a replica that has stopped does not return with its history.

The first version gave up after one round. The history checker then saw 503 in healthy periods, when one replica was briefly behind.

**Test.** `ChangesAreTruncatedOnlyIfNoServingReplicaMayRetainThem`.

**Cost.** A true 410 is a 503 in a partition, and until a failed replica is known as failed.

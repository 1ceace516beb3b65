# A node in a crash loop was never replaced, and blocked the truncation of the log

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** One of four nodes exited shortly after each start, for lack of inodes or by SIGKILL, and was restarted after 1 s. Its replicas stayed
`recovering`, the log was never truncated, all writes ended in `disk_full`, and `nodes remove --wait` did not return. A node that served between its
exits stopped the truncation too.

**Cause.** Every timer started again with each boot: the leader's timeout for an unreachable service, the node's own stall detection, and the checkpoint
interval. The rebalancer also waited for the replica, which counted as healthy and loading.

**Fix.** The leader's `RestartMonitor` counts the boots of each service since it last served, or, while writes await a truncation, since its checkpoints last
advanced or were current. A boot more than a replacement timeout after the second marks a crash loop. The service is then unhealthy, and each replica
that has a working peer is failed. The mark ends when the count returns to 0, or after half a timeout without a replica or a boot.

**Failed attempt.** The first version marked a service that served without a checkpoint for four intervals, whatever the size of the log. An
independent tester of this fix (a model) restarted three forest nodes in turn, without substitutes. Two serving replicas were dropped, and the loss of the
third stopped writes for 78 to 97 s. After a common repair, the first replica to recover also caused the others to be dropped. A replica is now failed
only if it has booted since its peer's recovery. The second version considered only a full log, and another tester (a model) found that an import then
waited between two bulk runs for as long as the node restarted (`BulkRunTest.NextRunDoesNotAwaitANodeThatRestartsBeforeEachCheckpoint`).

**Rejected without a trial.** A timeout since the last progress would replace a slow load that follows one restart. A checkpoint at every start
would add I/O and memory to each ordinary restart.

**Limits.** A node that serves, but crashes in each checkpoint, causes `disk_full` for a timeout before it is replaced.
Two further limits [were fixed later](bug-crash-loop-outlasts-elections.md).

**Tests.** `RepeatedRestartTest` in the simulator, and `RestartMonitorTest`.

**Cost.** Nothing on the path of an update or a query. A repaired node gets its replicas back after half a timeout instead of at once.

**A later fix.** That delay also applied if no replica of the set worked. An independent tester (a model) let two of three forest nodes crash in each
checkpoint of an import, repaired them, and killed the third. Writes stopped for 30 to 33 s. While no assigned replica is reachable, a node's crash loop or
recent stall no longer keeps it from getting one. `test_repaired_nodes_replace_the_last_forest_replica_promptly` requires a write within 5 s.

# A log member in a crash loop was never replaced, and an election reset the count of boots

**Found by** a developer, as limits of the [detection of crash loops](bug-crash-loop-holds-log.md).

| Symptom | Cause | Fix |
|---|---|---|
| Under changing leaders, a node in a crash loop kept its replicas, or got them back. A crashing node that leads causes those elections itself. | The count was in the leader's memory. | The leader's outage notice carries the state of each `RestartMonitor` with a count above 0, from protocol version 7 on. It is not stored, so a power loss of all members starts no crash loop. |
| A log member that answered in each boot stayed a voter. | Only forest and shard services were monitored. The log judged a member by its last answer. | The gateway's reports have a monitor too. It has no replicas, so only an uptime of half the replacement timeout resets its count. Such a node counts as failed, also as a substitute. |

A node counts as failed only while most voters have not restarted repeatedly, since a cause that they share would follow the role.

**A regression**, found by an independent tester (a model). The first version counted such a node as failed, which also lowered the number of members. A log of five
without a spare node thus dropped a voter that was running, and then stopped after two other failures. A crash loop is now a state of its own, which only selects a substitute.
`LogWithoutSpareNodeTest.RestartingMemberStays` shows it. The same tester then found that this state hid a later death, since only a report ends it.
A node now has the worse of its two states, which `MemberThatStaysDownAfterACrashLoopLeaves` checks.

**Rejected.** A mark in the cluster map. Each boot would need a map revision, which voids the claims for a truncation.

**A replica that is slower than the log** was on the same list, from the entry on [self-healing](self-healing.md). [Catch-up rounds](bug-slow-replica-holds-log.md) had already fixed it, but had only a unit test.
`StalledReplicaTest.ForestThatIsSlowerThanTheLogIsReplaced` now shows it in a cluster, and fails without the rounds.

**Tests.** `RepeatedRestartTest.BootsAreCountedAcrossLeaders` and `RestartingLogMemberTest`. `RollingRestartsAndPowerLossesReplaceNothing` now restarts the log members too.

**Cost.** For half a replacement timeout after a start, the leader sends the other members up to three entries per started node in each report interval. Not measured.

**What remains.** A node that serves, but crashes in each checkpoint, still causes `disk_full` for a timeout before it is replaced.

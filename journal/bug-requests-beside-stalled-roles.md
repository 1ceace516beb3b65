# Writes and the status ignored two kinds of outage

**Found by** an independent tester of the request record (a model), on real processes. No write was lost or repeated.

## Writes without a forest replica

**Symptom.** While the log reached no forest replica, each new write was stored and got 504 instead of a refusal. The same held without a replica of one slot.

**Cause.** Admission did not use what the controller knows of the replicas.

**Fix.** Whenever the controller computes the status, and at least once per report interval, `ReplicaOutageMonitor` decides whether the sequencer refuses new writes.
So no write is refused for an outage that `/healthz` has declared over. Refusing whenever the status is not `available` would refuse writes that succeed today:

| Case | Rule |
|---|---|
| A replica restarts, reloads after a bulk run, or has a thread that is too busy to report | While its node runs, writes are refused only after 4.5 s without an epoch, which is the timeout of a write |
| A slot is cut off from the log, but not from the cells, so epochs commit | Forest replicas report the shard nodes that poll them |
| The leader resumes from a pause, so all reports are old | The outage must last one more report interval |
| A new leader has no reports | It waits for the first ones |
| A bulk run is open; its requests need no epoch, and a pause of 3 s would end it | They are accepted |

A retry of a stored write still gets 504, since 503 would say that it was not applied.

**What remains, and why.** A write that arrives before the leader has noticed the loss is stored, and gets 504. A silent node cannot be told from a slow one without a timeout,
and a stored write cannot be withdrawn, since a forest replica that is only cut off may have read it. A check before each write, like the [majority check](bug-write-without-majority-applied.md),
would have to hear from a replica of every slot, which is an epoch's round of messages. It would still leave the writes whose replicas fail after the check. It was not built.

**That 504 now tells the outcome.** After two thirds of the timeout, the leader redirects a committed write to itself, with the message that a leader change already used. The gateway then
knows the versions, and a 504 has `committed_version`. That covers the forest, the slots and any other late epoch, and costs nothing before those 3 s. Status 200 would promise a visibility that does not hold, and
programs written for 0.2.0 know no other status. Such a write is still not refused, and one that reaches the leader over 1.5 s late, as after an election, still gets a plain 504. So does one whose gateway or leader runs 0.2.0.
The tests are `OutageRefusalTest.WriteDirectlyAfterTheLoss*` and `test_write_directly_after_the_loss_has_a_known_outcome`.

**Tests.** `OutageRefusalTest`, `SingleNodeOutageTest` and `test_outage_refusals.py`. The remainder is `test_write_directly_after_the_loss_of_the_forest_is_refused`, expected to fail.
Two tests of the backlog's limits had stopped the only shard to fill it, which is now refused: `StalledEpochsRefuseWrites` and `BacklogFitsIntoTheMarginWhileAReportIsMissing`.
They drop the shard's messages instead, with the same limits and expectations.

**Cost.** A write that arrives in the last 4.5 s of a long recovery gets 503, where it would have waited and succeeded. The leader makes one more pass over the replicas per report
interval, and a forest's report has a byte or two more per shard node of its cell.

## The status while the disks of the log's majority hang

**Symptom.** Writes were refused, but the status said `available: true`.

**Cause.** Only the forest and the slots counted.

**Fix.** `available` is false under the condition on which the sequencer refuses, and `/healthz` names the stalled nodes. Two other requests ignored that condition, got 504 and applied after the repair:
changes of nodes, and the start of a restore. Both are refused now. `disk_full` and `memory_full` leave `available` true, since the log then still commits entries.

**Tests.** `test_status_is_unavailable_while_the_disks_of_the_majority_hang` and `RequestOutcomeTest.RestoreIsRefusedWhileTheDisksOfAMajorityAreStalled`.

**Cost.** A load balancer that checks `/healthz` then passes on no reads either, as in the other outages.

## A session without a majority

**Found by** reading (a model). The creation of a session skipped the majority check, so a leader that had just lost its majority stored one session for each copy of a request that got 503.
No client learns those ids, but they take space in the table until they expire. The request now waits for the check, which costs it two round trips. All other requests of clients that
change state already did. `RequestOutcomeTest.SessionThatIsRefusedWithoutAMajorityIsNeverCreated` shows it.

# Snapshots of the tree, and diffs

## Problem

500 path queries for one report spanned 19 versions, and their union had 25 cycles. A planner also had no way to ask what had changed since an
approved plan. The goals were reads at one version at any node, the survival of one node's loss, and a diff in 30 s at 40M sites.

## Where a snapshot is stored

A `ForestView` is immutable, so a snapshot is a reference to one. The question was who keeps the table of those references.

| Option | Outcome |
|---|---|
| A table in the log | Not built. It makes a release linearizable, but the views are still only in the replicas' memory, so the table could name a snapshot that nobody has. It needs the same repair, and a log majority for each read. |
| Two or three chosen holders | Not built. Each node has its own budget, so the others save nothing that they could use, and every read would have to find a holder. |
| Every forest replica, which compare their tables | Built. A read takes the usual route, and an isolated replica answers alone. |

The price is that a replica that misses a release answers until it returns. That answer is still exact.

- **One version on all replicas.** Under load the replicas are at different epochs. They first start to record their views, and only then does the gateway take
  the read index, so no replica has passed it. Taking the highest version of the first replies instead would let a paused replica push that version out of the others' records.
  A replica that replays several deltas in one job skips views; it then refuses, and copies the snapshot later.
- **Two clients, one version.** On an idle cluster two creations return the same version, so a release by version would end the other client's snapshot. Hence `snapshot_id`.
- **Expiry times.** Merging the remaining times by their maximum extends a snapshot by each message's delay, or by a pause. So only replies carry times, and they count from the request.
- **Lost responses.** A retried creation leaves a snapshot that nobody releases. The clients create for 30 s and then renew, which is safe to repeat.
- **Failed creations.** The gateway releases what some replicas may have pinned. If one misses that release, the snapshot stays, so the answer is 504 and not 503.
  A provisional pin with a short time would only move that window to its confirmation.
- **Copies** export the links and build their canonical tour on one thread, as a forest rebuild does. At 10M sites that took 5.5 s, and at most 0.7 GB; the reservation is 130 bytes per link.

## Memory

A new snapshot retains nothing, and a whole base after the next rebuild. Counting only what it retains would admit snapshots that must end a few seconds later, so
its full size is reserved at once: 2.25 GB at 40M sites.

The compactor doubled its threshold while an old view held a replaced base, to avoid a third base. For a snapshot that memory is reserved, so `CreateReservedView` exempts it.

The p99.9 lag in ms, with three nodes on a shared 32-core machine at a load average of 18 to 59, `tree-hits` at 50,000 updates/s and 20,000 queries/s.
Each run had a new cluster, and the runs alternated.

| Sites; duration | Compactor | No snapshot | One held throughout | A creation and a diff each second |
|---|---|---|---|---|
| 1M; 12 s | Defers | 20, 28, 21, 25, 31, 31, 35, 86 | 78, 27, 23, 70, 89, 38, 28, 32 | 22, 34, 34, 27 |
| 1M; 12 s | Exempts | 17, 19, 20, 29 | 29, 60, 22, 28 | |
| 5M; 20 s | Defers | 29 | 44 | |
| 5M; 20 s | Exempts | 22 | 46 | |
| 5M; 25 s; load average 110 | Exempts | 48 | 103 | |

The guess that the deferral caused the runs above 60 ms is unproven: one occurred without a snapshot, and one after the change. A held snapshot leaves the
p99.9 about 10 ms higher at 1M sites and 15 to 55 ms at 5M. The likely cause is that one rebuild cannot reuse the pages of the retained base, and fresh pages are
[slow on this virtual machine](shard-memory.md).

## Diffs

| Option | Outcome |
|---|---|
| Composing the retained changes | Not built: they reach back about a minute, and a restarted replica has none |
| A replica looks up each link of one view in the other | Built, for two trees of the cluster. Only the differences travel. |
| The command partitions both sides by link id in temporary files | Built, for a file on either side |

At 40M sites with 2.1M changed links, the first takes 7 s and the second 14 s ([all times](../docs/performance.md)). Python took 22 s, of which about 15 s were its own.
Decoding line by line, so that the JSON objects are freed at once, cut its own part to about 6.5 s for 2.0M links.

## The proof of an expiry

The first rule took two negative replies for an expiry. That misses the holders if the forest has four or more replicas, if two of three have restarted, or if
the forest has moved while the node was cut off. A record under faults had 72 such answers in 100,331. A renewal had the same rule, and a release reported that the snapshot had already ended.

| Rule | Outcome |
|---|---|
| All replicas in the node's map deny it | Not enough: in a minority, that map can list only former replicas |
| The same, with a map that the log has confirmed | Sound, but one dead node of three would turn every 410 into a 503 until it returns |
| Replicas remember the versions whose snapshots have ended | Not built: a replica can have seen one snapshot end, and have missed another at the same version |
| A restarted replica denies nothing until it has merged all tables | Not built: it needs a poll of all replicas at each start |
| The confirmed map, and all replicas deny it, or all but one if they have run since before the version existed | Built. A creation reaches two replicas, so one of those would have had it. |

The proof costs a read index and one call per replica, only for a request that fails anyway. Its first form gave a 503 in a healthy cluster
(`OldestSnapshotEndsBeforeAPutIsRefused`), so it now waits up to 350 ms for the node's map and for the replicas to agree.

A snapshot that only former replicas hold counts as ended, so [they stay until it is copied](bug-snapshots-lost-in-node-replacement.md). A list has no proof, because it would then fail
whenever one node is down and another has restarted.

The tests are `TreeSnapshotTest.IsNotExpired*`, `ExpiresWhileOneReplicaIsDown` and `test_snapshot_in_partition.py`.

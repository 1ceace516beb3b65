# A large epoch waited for timeouts although a node was known to have failed

**Found by** an independent tester (a model), under writes of 100,000 updates. When the log leader and the coordinator died together, writes stalled for 2.2 to 4.4 s.
When half of the primaries died, they stalled for 2.2 to 2.5 s. A reviewer (a model) found by reading that an announced exit could be forgotten.

**Cause.** The failure monitor knew after 250 ms, but only the choice of a coordinator and of a cell asked it. The other waits had timeouts that grow with the epoch, so that a slow
cluster does not repeat its work.

| Wait | Its timeout | What ends it now |
|---|---|---|
| A replica holds the uncommitted delta of a dead coordinator | Up to 2.2 s per rank | The coordinator's failure or restart, plus 125 ms per available predecessor |
| A commit was refused for a competing delta, which is then lost | Up to 2.2 s | A retry after at most 250 ms |
| The coordinator lacks the result of a dead or loading primary | Up to three times the median result; 2.2 s if half are missing | The secondaries watch their primary, and their polls make their cells hedge the slot |
| The shards of a dead cell poll a replica that has had no request | Up to 2.2 s | The coordinator asks all replicas while a cell is unavailable |
| A cell holds results for a dead shard node | Half of their latency, which included the stall | The cell watches its pollers. In a large attempt nothing waits for a secondary. |
| A merge among slots has a dead member or cell | 150 ms and three searches | The members watch each other and their cell |
| A broadcast has a dead receiver or cell | 150 ms and 100 ms per MB, in two epochs | The cell repeats it without that node, and leaves the node out of later ones |
| A shard node notices its cell's death only at its next poll | 250 ms after its search | It watches the cell during the search |

The waits of a write were already bounded by constants, and are unchanged: a relay's receipts (250 ms), a fetch of chunks (at most 450 ms), the write throttle, and the calls to the log.
Labels and bulk runs are requested through the balancer, or of all replicas.

An exit is now remembered per boot id. Before, an earlier probe reply or the progress of a transfer made the node count as alive for another timeout.

**Options.** A cell that reports dead primaries would miss one that dies with the cell, as on three nodes. A coordinator that watches all primaries would have every shard node as a peer.
A secondary that becomes the primary would join merges with two slots, for which the other members would wait.

**Cost.** While more than about 4,000 updates await their epoch, a shard node probes its cell, two primaries and the members of its merge, and a cell its shard nodes, up to 20 times a second each.
Smaller epochs send no further message, since their retry precedes the failure timeout. The throughput was not compared.

**Result.** The tester's two scripts show 0.27 to 0.42 s. `bench/time_failover.py` failed 15 sets of one or two of five nodes per fault, at a load average of about 100 on 32 cores.
The longest stalls were 906 ms after SIGKILL, 547 after SIGSTOP and 160 after SIGTERM. The second longest after SIGKILL was 662 ms, and 30 more deaths of the leader took 370 to 755.
Before the fix the longest after SIGKILL was 2,618 ms.

On 12 such nodes, with every update repricing one of 600,000 links, acknowledgements were already up to 500 ms apart without a failure. The three failures that included the leader stalled writes for
895, 967 and **1,113 ms**, and the other 25 for at most 717. The leader's were not traced. A write without a session must be sent again after the election, and then passes every stage.

**What remains** is computation. A search that was sent to a dead cell is repeated, and a node can have to search all three of its slots in turn. With searches of 200 ms, that took 1,094 ms in the simulator, until [the result was kept](bug-restarted-cell-stalls-writes.md#a-search-was-repeated-after-its-cell-had-died).

**Tests.** `EpochFailoverTest` fails each role and each pair at six stages of an epoch, with searches of 150 ms. Before the fix, 75 of 267 such cases stalled for 1 s or more, and now the longest takes 876 ms.
`FailureMonitorTest.EarlierMessagesDoNotRevokeAnAnnouncedExit`.

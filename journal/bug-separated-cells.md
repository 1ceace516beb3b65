# No epoch committed while the forest nodes could not reach each other

**Found by** the simulator, [by accident](bug-open-seeds.md), and reproduced on real processes. An independent tester of clients' records (a model) saw the tolerance case.

**Symptom.** All links between the three forest nodes are cut, and one shard node reaches none of them. Each forest node reaches the log and the other shards, which hold every slot.
Writes got 504 until a link returned. Likewise, a forest node that reached no other one answered tolerance queries with 503.

**Cause.** Each shard node polls one cell, and leaves it only if it is silent. Each cell took over as the coordinator, but none had the results of every slot.

**Rejected.** The shards could agree on one cell. That needs a timeout that must not fire during a large epoch, fails if no cell reaches every slot, and does not help the tolerance query.

**Fix.** A forest replica probes each serving replica to which it sends (`ReachabilityProber`). If one does not answer within 500 ms, requests and results of epochs, slot queries and
staging travel through the log leader's node, which both reach. The receiver responds along the same route, so one blocked direction is covered too.
The relay is that node's forest service: a gateway survives a change of the history, and could stamp a message of the old one with the new one.

**Tests.** `test_separated_cells.py`, and three cases of `ForestConnectivityTest` in the simulator, each as a small and a large cluster.

**Cost.** One probe per second for each pair of replicas that exchange messages. During the partition the leader's link carries the certificates, and a successor duplicates the coordinator's work.
Checkpoints are not relayed.

**Since then** the relays of the [failure monitor](failure-monitor.md) have replaced `ReachabilityProber`. They carry every service's messages, and the tests are the same.

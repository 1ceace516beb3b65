# A node that reached both sides of a partition was never tried as a relay

**Found by** an independent tester (a model). A gateway that was cut off from all its peers answered 503 throughout, although a shard node reached both sides.

**Cause.** Only the senders of recent messages were candidates, and a relay forwarded probes only to its own recent peers. That keeps a death from connecting every node to every other.

**Fix.** A node without a candidate probes the map's other nodes in turn. In a cluster of up to 64 nodes every node does so from 500 ms after the failure on, and a relay forwards a probe to any node of the map.
The delay keeps the new connections out of the failover.

**Cost.** While a node of such a cluster is dead, each of its watchers sends four more probes a second, and may open a connection to every node.

**Limit.** In a larger cluster, a node that still has a recent peer tries only such peers, and the parents that its routing tree falls back to.

**Test.** `PartitionTest.NodeThatIsNoRecentPeerBecomesTheRelay`.

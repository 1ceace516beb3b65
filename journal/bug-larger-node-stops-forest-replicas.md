# A forest node with more memory stopped the other replicas

**Found by** a reviewer of the code, and reproduced by an independent tester (both models). Three forest nodes of 2,304 MiB were full at 12.6M sites.
One was restarted with 4 GiB, as the error advises. The other two stopped their current replicas, although the graph was unchanged. If the larger node was
down, an election of the log's leader stopped both as well, and no replica was left for 1.5 to 16 s.

**Causes.**

1. Once a larger node served, `ReserveSites` charged every site the 200 bytes of a replayed one. Equal nodes had admitted those sites at 150.
2. `serving_forests` is a routing hint, so a new leader also lists the replicas that have not reported yet. `ReserveSites` took that as proof that a larger node served.

**Fix.** Only sites beyond the replica's checkpoint, or beyond its last current state, count 200 bytes. A current replica is not checked until the graph grows.
The reply to a report names the `unreported_forests`. Beside such a node a replica that does not fit defers its catch-up, but is not destroyed.
A leader of 0.2.0 omits the field, so under it only the first part applies.

**Not changed.** The admission of puts still counts 200 bytes per site beside a larger node, since [150 exceeded the limit](bug-small-nodes-and-default-requests.md).
The smaller nodes thus keep the cluster full until they have more memory too.

**A wrong assumption.** The check derived a checkpoint's sites from its size at 64 bytes each, which is the disk reserve. The file has 44.

**Tests.** `tests/regression/test_unequal_forest_nodes.py`. Both of its tests fail with 0.2.0.

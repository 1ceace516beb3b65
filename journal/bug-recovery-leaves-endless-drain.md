# A drain never ended after a recovery

**Found by** an independent tester (a model). A recovery lost the nodes to which a draining node was to move its replicas, and the cluster never settled.

**Cause.** `nodes drain` and `nodes remove` are refused unless enough nodes remain for each role. A recovery removes nodes without that check, and kept the states.

**Fix.** A survivor that holds a replica keeps the role, and becomes active again, if fewer other nodes can take the role than the replica set has positions.
The report names it.

**Cost.** The operator repeats the drain after adding nodes.

**Test.** `test_recovery_cancels_a_drain_that_too_few_nodes_can_finish`.

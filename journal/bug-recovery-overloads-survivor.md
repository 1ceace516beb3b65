# A recovery gave the forest to a survivor that could not hold it

**Found by** an independent tester (a model). After the loss of the only forest node and of the log's majority, a shard node of 384 MiB got the forest of 4M sites.
It exceeded its limit in each attempt to recompute the tree. A large forest node that was added got a replica only after the replacement timeout.

**Causes.** `ForestRebuild` checked no memory. `RebalanceForest` added no home node while any replica was loading.

**Fix.** The rebuild checks the sites so far against the node's memory, at the size by which puts are admitted. If they do not fit, it frees its memory and
reports the remedy, which requests and the status repeat. It starts again once the node has more free memory, for example after its slots have moved.
A replica that waits in this way delays no other home node, and no node change. The plan also prefers the largest node with the forest role.

**What failed.** The first version relied on the replica's stall to admit the new node. The test's cluster then had no forest for 120 s.

**Cost.** The check allows for the forest's next compaction. So it also refuses a tree that would load, and would exceed the limit only after further updates.
The first test had such a size, and passed without the fix.

**Not chosen.** A refusal in the plan. The survivors' files do not give the number of sites, and the limit can change before the start.

**Not covered.** If the log has never been truncated, the replica replays it instead of recomputing the tree, and that has no such check while no larger node serves.
Nor has a slot that a recovery assigns to a node without its checkpoint, which also needs an untruncated log.

**Test.** `tests/regression/test_recovery_memory.py`. Its `xfail` test shows the replay, which reached 288 MiB at a limit of 100 MiB.

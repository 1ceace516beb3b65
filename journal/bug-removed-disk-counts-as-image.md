# A removed node's disk and one disk image can lose a write

**Found by** the Spin model, once it had the removal of nodes. It has not been reproduced on real processes.

**Symptom.** Of six nodes, one is removed from the map and keeps its disk. Two of the three log members are replaced and erase their logs. The third
returns with a disk image from before these changes. The three founders then elect a leader that lacks acknowledged entries.

**Cause.** The census tolerates one node with an undetectable old copy. A removed node receives no later evidence, but the founders' old map still
lists it, so its disk acts as a second such copy.

**Fix.** A node that is silent at its removal still counts toward the size of the majority that a member change needs, until such a majority has stored the map without it
(`Placement.silent_removal_count`). A census from the old map then meets one of them.

**What remains.** If half of the nodes are removed while they are down, the others are no such majority, and all of them suffice. Requiring more would keep a cluster that has lost half of
its nodes from ever changing its members, which was [a bug](bug-dead-learner-cannot-be-removed.md). The census cannot make up for it: those nodes and one image give the answers of an ordinary restart.
`LIMITS_REMOVED_NODES` now covers only that case.
A reviewer (a model) suggested keeping the larger majority until the operator confirms that the removed disks are destroyed. It was not built. If the confirmation is required,
such a cluster replaces only a minority of its log members without it. The next `nodes remove --wait` of a member then never returns, which breaks documented scripts. If it is optional, the default is unchanged. The cluster cannot check it either way.

**Tests.** `OneHistoryTest.NodeThatIsRemovedWhileDownCountsUntilAMajorityHasStoredThat`, and `GATE_COUNTS_REMOVED_NODES` in the model. The configuration that showed the bug has no violation in 3,479,326 states.
`test_disks_of_removed_nodes_need_not_count_as_images` is the expected failure for the remainder.

**Cost.** One field in the map. With half of the nodes down, removing only some of them no longer lets the log members change.

## A node that stops just before its removal

**Found by** an independent reviewer (a model), in this entry. On real processes, a node that was killed just before its removal did not count, and two of three log members were replaced
with three of six nodes as witnesses. The loss that can follow was shown only in the model.

**Cause.** A report in the last three intervals counted as proof that the node would store its removal. A crash, a partition or a hung disk prevents that. The model has no such exemption.

**Fix.** Every removed node counts. Once it has stored the map without it, it tells the leader, and then exits. That leader subtracts it, in memory; a later one counts it again, until the map drops the count.
Counting it regardless would block the replacement of a dead member after an ordinary shrinking.

**Tests.** `test_only_a_node_that_misses_its_removal_delays_a_new_log_majority` and `OneHistoryTest.RemovedNodeCountsUnlessItHasStoredItsRemoval`. A simulated node now stores its removal before it exits, as a process does.

**Cost.** One peer message, for whose reply the exit waits at most 2 s. After an election at that moment, the node counted like one that was removed while down, until the map [stored the ids](bug-removal-confirmations-lost.md).

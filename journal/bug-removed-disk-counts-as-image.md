# A removed node's disk and one disk image can lose a write

**Found by** the Spin model, once it had the removal of nodes. It has not been reproduced on real processes.

**Symptom.** Of six nodes, one is removed from the map and keeps its disk. Two of the three log members are replaced and erase their logs. The third
returns with a disk image from before these changes. The three founders then elect a leader that lacks acknowledged entries.

**Cause.** The census tolerates one node with an undetectable old copy. A removed node receives no later evidence, but the founders' old map still
lists it, so its disk acts as a second such copy.

**Fix.** A node that is silent at its removal still counts toward the size of the majority that a member change needs, until such a majority has stored the map without it
(`Placement.silent_removal_count`). A census from the old map then meets one of them.

**What remained at first** (see [below](#half-of-the-nodes-are-removed-while-down)). If half of the nodes are removed while they are down, the others are no such majority, and all of them suffice. Requiring more would keep a cluster that has lost half of
its nodes from ever changing its members, which was [a bug](bug-dead-learner-cannot-be-removed.md). The census cannot make up for it: those nodes and one image give the answers of an ordinary restart.
`LIMITS_REMOVED_NODES` now covers only that case.
A reviewer (a model) suggested keeping the larger majority until the operator confirms that the removed disks are destroyed. It was not built. If the confirmation is required,
such a cluster replaces only a minority of its log members without it. The next `nodes remove --wait` of a member then never returns, which breaks documented scripts. If it is optional, the default is unchanged. The cluster cannot check it either way.

**Tests.** `OneHistoryTest.NodeThatIsRemovedWhileDownCountsUntilAMajorityHasStoredThat`, and `GATE_COUNTS_REMOVED_NODES` in the model. The configuration that showed the bug has no violation in 3,479,326 states.

**Cost.** One field in the map. With half of the nodes down, removing only some of them no longer lets the log members change.

## A node that stops just before its removal

**Found by** an independent reviewer (a model), in this entry. On real processes, a node that was killed just before its removal did not count, and two of three log members were replaced
with three of six nodes as witnesses. The loss that can follow was shown only in the model.

**Cause.** A report in the last three intervals counted as proof that the node would store its removal. A crash, a partition or a hung disk prevents that. The model has no such exemption.

**Fix.** Every removed node counts. Once it has stored the map without it, it tells the leader, and then exits. That leader subtracts it, in memory; a later one counts it again, until the map drops the count.
Counting it regardless would block the replacement of a dead member after an ordinary shrinking.

**Tests.** `test_only_a_node_that_misses_its_removal_delays_a_new_log_majority` and `OneHistoryTest.RemovedNodeCountsUnlessItHasStoredItsRemoval`. A simulated node now stores its removal before it exits, as a process does.

**Cost.** One peer message, for whose reply the exit waits at most 2 s. After an election at that moment, the node counted like one that was removed while down, until the map [stored the ids](bug-removal-confirmations-lost.md).

## Half of the nodes are removed while down

**Problem.** The rule that all remaining nodes suffice left a loss of acknowledged writes in the model: four nodes, two of them removed while down,
a moved sole voter and one disk image. The rule existed only because such a cluster had no other way to change its log members.

**Fix.** The rule is gone, since offline recovery now is that other way: it gives the survivors a new generation, which no old disk can join.
A gate always needs a majority of the established nodes and the silent removals. The fault model no longer counts removed disks as images.

| Option | Result |
|---|---|
| Keep the rule (`GATE_ALWAYS_NEEDS_MAJORITY=0`) | `leader_has_acknowledged_entries` is violated |
| Drop it | No violation, also with confirmations of removals |
| Refuse a removal that leaves no majority | Not built. The removal is still what lets the log restart without the dead nodes, and replace a minority of its members. |

**Cost.** Such a cluster changes only a minority of its voters, and establishes no new node, until removed nodes confirm or an operator recovers it.
The smallest case is a cluster of one node whose second node dies and is removed: its log then stays at two voters. So the node list has a `warning`
from the removal on, and not only once a change waits. A node that has stored its removal but failed to confirm it exited at each later start,
and so could not end the wait, until [a later fix](bug-stored-removal-never-confirmed.md).

**Tests.** `test_disks_of_removed_nodes_need_not_count_as_images`, `WitnessTableTest.RemainingHalfOfTheNodesIsNoMajority` and
`test_removal_of_half_of_the_nodes_while_down_names_the_remedy`. `DeadLearnerThatIsHalfOfTheEstablishedNodesCanBeRemoved` and
`NodeThatIsRemovedWhileDownCountsUntilAMajorityHasStoredThat` relied on the rule. They now expect the wait and the warning, and then start a removed node.

The smallest case [is fixed](bug-dead-node-of-two-blocks-growth.md).

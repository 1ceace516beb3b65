# A removed node's disk and one disk image can lose a write

**Found by** the Spin model, once it had the removal of nodes. It has not been reproduced on real processes.

**Symptom.** Of six nodes, one is removed from the map and keeps its disk. Two of the three log members are replaced and erase their logs. The third
returns with a disk image from before these changes. The three founders then elect a leader that lacks acknowledged entries.

**Cause.** The census tolerates one node with an undetectable old copy. A removed node receives no later evidence, but the founders' old map still
lists it, so its disk acts as a second such copy.

**Fix.** A node that is silent at its removal still counts toward the size of the majority that a member change needs, until such a majority has stored the map without it
(`Placement.silent_removal_count`). A census from the old map then meets one of them. A node that reports at its removal learns of it and never starts again, so it does not count;
counting it would block the replacement of a dead member after an ordinary shrinking.

**What remains.** If half of the nodes are removed while they are down, the others are no such majority, and all of them suffice. Requiring more would keep a cluster that has lost half of
its nodes from ever changing its members, which was [a bug](bug-dead-learner-cannot-be-removed.md). The census cannot make up for it: those nodes and one image give the answers of an ordinary restart.
`LIMITS_REMOVED_NODES` now covers only that case. A node that crashes in the last second before its removal counts as having learned of it.

**Tests.** `OneHistoryTest.NodeThatIsRemovedWhileDownCountsUntilAMajorityHasStoredThat`, and `GATE_COUNTS_REMOVED_NODES` in the model. The configuration that showed the bug has no violation in 3,479,326 states.
`test_disks_of_removed_nodes_need_not_count_as_images` is the expected failure for the remainder.

**Cost.** One field in the map. With half of the nodes down, removing only some of them no longer lets the log members change.

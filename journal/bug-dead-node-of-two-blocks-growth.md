# Removing the dead node of two blocked the growth of the log

**Found by** a developer, as the cost of [counting removed nodes](bug-removed-disk-counts-as-image.md#half-of-the-nodes-are-removed-while-down). An independent reviewer (a model) pointed out that the case is ordinary.

**Symptom.** The second node of two dies and is removed. Further nodes join, but the log stays at two voters, until the removed node starts or an operator runs `spantree recover`.

**Cause.** The removed node counts toward the majority that must store a member change. One node of two is no majority.

**Fix.** A sole established node is a majority. The count protected against an outdated election by the removed node and an old disk of the remaining one, both cut off from the new nodes.
An image of the remaining node from after the removal wins that election without the removed node, which is the documented case of a disk image from before the cluster grew.

**Model.** `HAS_WITNESS_SET` has the rule, and `EXCLUDES_IMAGE_OF_LAST_NODE` that case. With it, `LAST_NODE` has no violation in 362,125 states, nor has a growth to three voters among four nodes in 5,743,662. Without it an entry is lost.

**Cost.** The documented case now includes a removed node that answers. The model showed one variant without an image: the removed node is a founder that died before it stored any commit, and the remaining node starts with an empty directory.
Both must be cut off from all later nodes. Refusing an emptied sole founder would close it, but would strand a founder that restarts before it has stored its first map.

**What remains.** If several nodes remain and at least as many were removed while down, the wait stays: there the removed nodes and one image can pass a census without the other remaining nodes.

**Tests.** `test_cluster_grows_after_the_removal_of_the_dead_node_of_two` and `WitnessTableTest.SoleRemainingNodeIsAMajority`. `DeadLearnerThatIsHalfOfTheEstablishedNodesCanBeRemoved` expected the wait, and now expects three voters.
`test_removal_of_half_of_the_nodes_while_down_names_the_remedy` removes two of four nodes instead of one of two.

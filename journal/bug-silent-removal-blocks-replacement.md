# The removal of a dead node blocks the replacement of a log member

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Symptom.** Of four nodes a log member and the other node die. The latter is removed and a node is added, but the member is not replaced. d7e3101 replaces it.

**Probable cause,** from reading. With the [count of silent removals](bug-removed-disk-counts-as-image.md), `ComputeMajorityEvidence` needs three established
nodes, and so does establishing the new node.

**Open;** no fix has been tried. The count stays, because it prevents a loss of acknowledged writes.

**Test.** `test_dead_member_is_replaced_after_the_removal_of_another_dead_node`, expected to fail.

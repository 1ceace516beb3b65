# The only checkpoint of a slot was accepted although it lacked a tree link

**Found by** an independent reviewer (a model), on real processes.

**Symptom.** One replica had another slot's empty checkpoint of an earlier release, and the other two were emptied. The cluster became ready, and after a put and a delete the tree's
cost was 0 instead of 1 (3 of 3 runs).

**Cause.** Replicas without a file abstain in the [comparison](bug-foreign-empty-checkpoint-downloaded.md), so the only file won. Nothing compared it with the tree.

**Fix.** The load of an empty checkpoint asks its cell for one tree link of the slot, with its first labels. Unless an update after the checkpoint has that id, the file counts as damaged.
The slot then stays unavailable until a node with its own file starts. The check is in the loader, which needs a forest anyway. The comparison cannot wait for one, since a forest's rebuild waits for the comparison.

**What remains.** The tree is no evidence if the slot has no link in it, or if it was recomputed from the slots. The only file is then used. All three copies of the slot are lost in that case,
and the disks equal those of a cluster whose slot is empty. `test_only_checkpoint_is_refused_if_the_forest_is_lost_too` is the expected failure.

**Test.** `test_only_checkpoint_is_refused_if_it_lacks_a_tree_link`.

**Cost.** One optional field in two peer messages. For each load of an empty slot, the cell reads up to 16 tree links per slot of the cluster. Speed was not measured.

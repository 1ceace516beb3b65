# An emptied replica downloads the empty checkpoint of another slot

**Found by** an independent tester of upgrades (a model), on real processes.

**Symptom.** The slot checkpoints of one shard node were replaced by an empty checkpoint of d7e3101. At the upgrade a second replica had an empty disk, and the intact third one
started 20 s later or stayed down. After a delete the committed tree had no link instead of one, in 5 of 5 runs. With both other replicas down, the same happened after 64 s (one run).
The tree was correct if all three started together (5 of 5 runs, 4 of them with the empty disk).

**Cause.** An empty checkpoint of an earlier release does not name its slot, so its node [did not load it at once](bug-empty-slot-waits-after-upgrade.md). But `CanOfferCheckpoint` offered it,
and a replica trusted its file after any download. So the emptied replica, or a substitute, loaded the file and offered it back.

**Fix.** Such a file is offered only for a `CheckpointComparison`, which installs no copy. Its node rewrites it with a name once more replicas have the same links than differ or are silent, and the others
then download that file. A replica without a usable file abstains. A silent one never does, not even after the replacement timeout, since it may have the only copy of the links.
This replaces the separate mechanism for empty files. Two simpler options were rejected without being built:

| Option | Why not |
|---|---|
| A node never offers such a file. | An upgrade with only one replica down would wait too. |
| An emptied replica refuses such a file. | It cannot tell the file before it has downloaded it, and a forest's rebuild needs the same rule. |

**That was incomplete** [after a forced recovery under 0.1.0](bug-silent-replicas-abstain.md), and [if both other replicas are emptied](bug-empty-checkpoint-lacks-tree-link.md).

**Tests.** `test_emptied_replica_does_not_load_the_empty_checkpoint_of_another_slot`, also with a replacement timeout of 3 s. `test_empty_slots_load_with_one_node_down_or_emptied` covers the ordinary upgrade, and
`test_node_with_an_empty_directory_ends_the_wait_for_an_empty_slot` the remedy that the node logs.

**Cost.** Only at the first start after an upgrade, with an empty slot. With one node down, the test of the ordinary upgrade takes 9.5 s instead of 3.5 s; with one emptied, 2.7 s instead of 2.6 s (one run each).
With two replicas down, or one down and one emptied, the wait no longer ends at the replacement timeout. It ends when a node that is down starts, with an empty data directory if its disk is lost.

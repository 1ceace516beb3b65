# An emptied replica downloads the empty checkpoint of another slot

**Found by** an independent tester of upgrades (a model), on real processes.

**Symptom.** The slot checkpoints of one shard node were replaced by an empty checkpoint of d7e3101. At the upgrade a second replica had an empty disk, and the intact third one
started 20 s later or stayed down. After a delete the committed tree had no link instead of one, in 5 of 5 runs. With both other replicas down, the same happened after 64 s (one run).
The tree was correct if all three started together (5 of 5 runs, 4 of them with the empty disk).

**Cause.** An empty checkpoint of an earlier release does not name its slot, so its node [does not load it at once](bug-empty-slot-waits-after-upgrade.md). But `CanOfferCheckpoint` offers it,
and `Checkpointer::Download` sets `trusts_local_file_` after any download. So the emptied replica, or a substitute, loads the file and offers it back.

**Open.** No fix has been built. Two were considered:

| Option | Cost |
|---|---|
| A node never offers such a file. | An upgrade with only one replica down waits too. |
| An emptied replica refuses such a file. | The wait with two replicas down no longer ends at the replacement timeout. |

**Test.** `test_emptied_replica_does_not_load_the_empty_checkpoint_of_another_slot` is the expected failure. It passes without the misplaced file, and if the third replica starts with the others.
It is not strict: on a slow machine it starts the third replica before the download.

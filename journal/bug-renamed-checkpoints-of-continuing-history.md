# The continuing history lost all replicas of its slots

**Found by** an independent tester of the forced recovery (a model), on real processes, in the [fix for a crash after the first write](bug-force-overrides-live-majority.md#the-same-if-that-majority-crashes-after-its-first-write).

**Symptom.** With separate roles, the shard nodes of the crashed side returned before its log members. They took the forced history and renamed their checkpoints. The log members then superseded that
history, and with it the shard nodes. After the documented remedy, a new directory for each, no slot had a replica (2 of 2 runs).

**Cause.** A node without a log has no evidence of a write that it had not stored, or of one during a partition from its leader. A checkpoint never came back from `*.diverged`, and the remedy left it behind.
One whose slot the forced history did not assign to the node was even deleted at the next truncation.

**Fix.** The remedy copies `forest/` and `shard/`. A replica without a usable file takes back a diverged one that was written in a prefix of its current history. A truncation renames a checkpoint of another history instead of deleting it.

| Option | Why not |
|---|---|
| Such a node waits for the former log members | After a legitimate forced recovery they never return, and the recovered cluster may need its replicas. |
| It returns to its former history by itself | It has served the forced graph and stored that map. Which history to keep is the operator's choice, and the forced side needs the remedy anyway. |

**That was incomplete.** A second independent tester (a model) ran it with the default checkpoint interval. The checkpoints were then from before the fork, and so in both
histories. The forced one loaded and overwrote them, and no remedy was left (2 of 2 runs). A replica now renames its last checkpoint from before a forced recovery, instead of
replacing or deleting it. That keeps one more set of checkpoints after a forced recovery, until the operator deletes it, and `disk_full` names those files.
After a move of the directories, that can fill disks that had been large enough (a third tester, 4 of 4 runs). Two exemptions for copies
[each lost data](bug-force-overwrites-last-checkpoint.md), so there is none.

**Test.** `test_replicas_that_took_a_superseded_recovery_return_with_their_checkpoints`, and `DivergedCheckpointTest`.

**Cost.** The remedy has one more step. Until it is applied, the continuing history has no replica of those slots.

# A history that 0.1.0 had discarded stopped the upgraded cluster

**Found by** a developer (a model), on real processes of both releases, while checking a suspicion about replaced members of 0.1.0.
Without a forced recovery, such members returned correctly: one, all three, a removed one, and an old disk at a rebuilt member's address, each during and after the upgrade.

**Symptom.** Under 0.1.0, a member had truncated its log beyond the point from which another then forced a recovery, and stayed down.

| It returned | Result |
|---|---|
| For the upgrade | The log did not start: "a node has a checkpoint of version 46". |
| After the upgrade, as a replaced member | All other nodes were superseded, and advised to join the discarded history. |
| The same, once the recovered log was the longer one | It erased its log instead of keeping it as `*.diverged`. |

**Cause.** Its snapshot's position and its checkpoints' versions counted as commits that the recovered log lacks. [The count of forced recoveries](bug-upgrade-revives-discarded-log.md)
was only in Raft messages, which a replaced member does not get, and which do not affect a witness.

**Fix.** The count has moved into the history and its stamp. A witness without a timeline drops its position when it hears a higher count, and ignores a history without a timeline that has a lower one.
A node whose map from 0.1.0 shows a lower count reports no checkpoint version to the census. Only logs supply the count, since a map can lag behind its node's log.

**Tests.** The two `test_longer_discarded_history_*` cases of `test_first_release_recovery.py`, on directories that 0.1.0 wrote, and the `FirstRelease` cases of `HistoryTest`.
Neither the simulator nor the models have the case: the first runs no code that writes the entry of 0.1.0, and the others identify entries by id, so two at one position never pass for equal.
In 24 random runs of both programs on six nodes, one or two replaced members returned before, after or without the others, in 10 runs after a forced recovery. All links remained.

**Cost.** Two bytes in each peer message of a cluster that has had a forced recovery under 0.1.0, and none in others. Speed was not measured.

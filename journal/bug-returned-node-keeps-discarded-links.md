# A node that had returned under 0.1.0 kept the discarded links

**Found by** a developer (a model), as the remainder of [an earlier bug](bug-upgrade-revives-discarded-history.md), on real processes.

**Symptom.** Under 0.1.0 a node missed a forced recovery, returned, and loaded its checkpoints of the discarded history. After the upgrade it still served those links, or a forest replica exited on a check.
In `release-1-roles.tar.xz` one of them is in the committed tree, whose cost was 365 instead of 369 on every node.

**Cause.** The node has stored the newer map, and has checkpointed the discarded links together with later ones. Nothing on its disk shows that.

**Fix.** This was first left open, since a comparison cannot tell which replica is right if two of three have missed the recovery. But it can if one has, and that is
the only possibility in a cluster of three nodes, where a recovery needs two. If the log counts a forced recovery of 0.1.0:

- A slot's checkpoint without a history is offered only for a comparison. Each replica replays the files to the last epoch's version, and rewrites its own with a history if a majority has the same links
  (`CheckpointComparison`). The others then download it. The rewrite precedes the load, which needs labels from a forest, whose rebuild needs these files.
- A forest's checkpoint without a history is not used, so the tree is recomputed from the verified slots.

The offers now take the count from the witness. A node that had not yet asked the leader used to refuse every file, which a comparison would take for an abstention.

Two more cases gave the cost 365 after that fix:

| Case | Cause | Fix |
|---|---|---|
| The log was never truncated. | The forest replayed the log's deltas, one of which a slot with discarded links had caused. | In such a cluster a forest never starts from the empty state. It downloads a verified checkpoint, or `ForestRebuild` computes the tree from the log's updates. |
| Release d7e3101 had rewritten the files. | They had a history, so they were not compared. | A file counts as verified only if its history has `first_release_recovery_count`, which no earlier release wrote. |

**What remains.**

| Case | Why |
|---|---|
| Most replicas of a slot have the discarded links. | Their files, maps and logs equal those of a cluster in which these links were kept and the minority is wrong, so no rule is right in both. `test_discarded_links_of_two_replicas_are_removed` is the expected failure. |
| The others have no file. | The only copy is used; see below. `test_discarded_links_of_the_only_replica_are_removed` is the expected failure. |

No rule can correct an only copy. The log is truncated at the checkpoints, so the file is the only record of the slot's links, and a link does not store its version or its history.
In `merged`, each kept link was put twice after the recovery. A client that had put the 20 discarded links in place of 20 of the first puts would have left the same links at the same version,
and the same tree, all acknowledged. Removing them is then a loss. The retained hashes of recent requests do not cover all requests and do not give their links.
Refusing the file would give no correct graph either, and would make the last copy of the kept links inaccessible. A replica that is only down still has the evidence, so the slot [waits for it](bug-silent-replicas-abstain.md).

**Tests.** The `returned` and `merged` cases of `test_first_release_recovery.py`, on directories that 0.1.0 wrote, and both cases of
`test_discarded_link_is_removed_from_the_committed_tree`.

**Cost.** Only in a cluster that had a forced recovery under 0.1.0, and only at its first start: each slot replica downloads up to two more files, and the tree is recomputed. On the small test graphs that start takes
about 5 s instead of 2 s, and 12 to 15 s with one node down.

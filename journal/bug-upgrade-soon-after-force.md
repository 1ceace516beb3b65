# An upgrade directly after a forced recovery left no usable checkpoint

**Found by** an independent tester of recoveries (a model), on real processes.

**Symptom.** Release 0.1.0 checkpointed and was stopped within 0.5 s of a forced recovery. In 5 of 14 runs the upgraded cluster had no serving replica.

**Cause.** Only the stored map showed whether a node [had missed such a recovery](bug-upgrade-revives-discarded-history.md), and 0.1.0 stores it up to a second late. So the nodes of the recovery distrusted their own checkpoints.

**Fix.** The node's log counts too, as 0.1.0 left it. That is the same evidence as the map: the node has run in the recovered cluster. Its files are still [compared](bug-returned-node-keeps-discarded-links.md).
The first map that the node stores keeps the count, since a log that a leader has since repaired shows nothing.

**Limit.** A shard node without a log has only its map. If every replica of a slot checkpoints within that second and stops, each file equals one of a node that missed the recovery, and the slot waits.
`test_shard_nodes_with_maps_from_before_the_recovery_load_their_slots` is the expected failure. It gives the shard nodes the maps that 0.1.0 had stored before the recovery.

**Test.** `test_log_shows_a_recovery_that_the_stored_map_lacks`, on directories that 0.1.0 wrote.

**Cost.** None.

# A recovered cluster could not load the checkpoint that its plan relied on

**Found by** independent testers (models), in three forms. The only holder of a slot's checkpoint was being removed, and the recovered cluster finished
the removal before that node had started. A former replica had the checkpoint only as `*.diverged`, which only a replica restores. And just after a split,
survivors with all checkpoints of the previous slot count were refused.

**Cause.** The plan verified the checkpoints, but built the map without regard to them.

**Fix.** One function now does both. A survivor whose checkpoint a slot needs becomes a replica of it, and so stays until its successors have loaded the
slot. If the active slot count is incomplete, the map returns to a count whose checkpoints are complete.

**Cost.** A node can get slots that it had already handed over, until they have moved again.

**Tests.** `PlanTest.FormerReplicaWithTheOnlyCheckpointBecomesAReplica` and `PlanTest.ReturnsToTheSlotCountWhoseCheckpointsAreComplete`.

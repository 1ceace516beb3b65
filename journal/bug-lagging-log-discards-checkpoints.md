# A recovery from a lagging log discarded later checkpoints

| | |
|---|---|
| Found by | A developer (a model), who reproduced a case that [the fix for damaged logs](bug-recovery-discards-checkpoints.md) had left out. |
| Symptom | A log member was down while 50 links were written and checkpointed, and then the other two members were lost. The recovery discarded the surviving shard node's checkpoints. It warned, but it promises to lose only the writes that no survivor holds. |
| Cause | The plan continued checkpoints only if a log was damaged. An intact log was preferred because its site names and offsets match its links. |
| Fix | The plan continues later checkpoints whenever all slots have one of the same version, and reports that the later names and offsets are lost. `--source-node` still chooses the log. |
| Unchanged | Checkpoints of different versions are no state of the graph, and the updates between them are lost. An intact log is then continued, with `WRITES WILL BE LOST`. The automatic recovery of a copied local cluster prefers its logs, since a copy of running nodes can have later checkpoints. |
| Tests | `OfflineRecoveryTest.LaggingLogLosesNoCheckpointedWrite` (the random `--old-disks` runs use the default too, but reached no such plan in 300 seeds), `test_recovery_continues_checkpoints_after_the_end_of_a_lagging_log`, `PlanTest.IntactLogIsReplacedOnlyByLaterCheckpointsOfOneVersion`. `test_plan_reports_a_loss_that_a_checkpoint_proves` expected the loss, and now asks for it with `--source-node`. |
| Cost | That of any recovery from checkpoints: sources and imports repeat their later records, the forest is recomputed, and release 0.2.0 cannot apply the plan. |

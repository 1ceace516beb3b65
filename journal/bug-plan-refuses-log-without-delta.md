# A recovery refused a log that had every write, but not the last delta

| | |
|---|---|
| Found by | An independent tester (a model) |
| Symptom | A follower stored a write, and stopped before its delta. The slots checkpointed that epoch, and the other log members were lost. The plan found no checkpoint that the log continues, and advised restoring a backup. |
| Cause | A log continued only checkpoints through its last epoch, and only those after its last update could replace it. Those in between were in neither class. |
| Fix | A checkpoint or witness that ends beyond the log, in the log's last term, proves that the whole log is committed. So does a timeline that starts after it. If a slot needs a checkpoint within the committed entries, the recovery adds an epoch at the newest such version and truncates all epochs. The forest is then recomputed, which also works for slots of different versions. The later entries, the site names and the offsets are kept. |
| Fallback | Nodes reject a checkpoint of a later timeline that the log lacks. If all slots have such a checkpoint of one version, it replaces the log, and the plan reports the loss of the later entries. |
| Still lost | After an ordinary election, no file records which entries the new leader has kept. If no survivor has seen the commit of the log's end before that election, complete checkpoints [replace the log](bug-recovery-prefers-uncommitted-log.md), and checkpoints of different versions are refused. Under protocol version 6 a witness is no proof, because it can hold a [false claim](bug-deposed-leader-delta.md). `test_recovery_keeps_site_names_that_a_later_leader_has_committed` is the expected failure. A fix needs the first index of each term in every history. |
| Model | Unchanged. The plan continues the same log, and the model has no epochs. |
| Cost | The forest is recomputed, only where the plan was refused before. Every plan that recomputes it has format version 2, which release 0.2.0 refuses to apply. That release can run the recovered cluster. |
| Tests | `OfflineRecoveryTest.LogWithoutTheDeltasOfTheCheckpointsKeepsAllItsWrites`, `BulkRunTest.RecoveryKeepsARunWhoseDeltaOnlyLostMembersHave`, `ApplyTest.PowerLossAtEachStepOfAddingTheEpochOfCheckpoints`, `UncommittedTailTest`, `test_recovery_keeps_a_write_whose_delta_the_log_lacks` |

# The simulator's model missed the commits that returned nodes delivered

| | |
|---|---|
| Found by | A run of fresh seeds: `--old-disks`, seed 41004516 |
| Symptom | In `forced_recovery.later_list`, a read returned the version of a write that had just been acknowledged, and the model did not know that version. |
| Cause | The oracle, not the service. The model learns of commits from the log's replies to forest replicas, and ignored every message of the former history's nodes until the incident ended. Those had taken the forced history by then, and all three forest replicas had moved to them. |
| Fix | The messages of such a node are observed as soon as its witness has a later forced timeline of a checked node. No check is removed, and the schedule is the same: the seed's trace is identical up to the former failure, and it then passes. |
| Rejected | Making those nodes checked ones at that moment. Clients would then draw them, which changes the schedule of every such seed. |
| Test | `ForcedRecoveryTest.ModelFollowsAnUncheckedNodeThatHasTakenTheForcedHistory` |
| Cost | None in the service. |

# The log of a replaced history was not always kept

**Found by** an independent tester of the known limits (a model), in two ways.

| Symptom | Cause | Fix |
|---|---|---|
| The only member with an acknowledged write missed a forced recovery. On its return it overwrote the write, and kept no `*.diverged` file. | A restart forgets the commit index, so `HistoryGuard::CheckLog` discarded the entries as uncommitted. | Any entry that a forced recovery contradicts makes the log diverged, and so does an update in a timeline that the cluster lacks. A removed member checks that before it erases its log. |
| After a kill during the rename, only `end.diverged` existed. The rest was repaired as a corrupt log, and deleted. | The files were renamed one by one. | An empty marker file precedes the first rename, and the next start completes the step. All files of one log get one suffix. |

A rename of the directory would be atomic too, but fails if `log` is a mount point. A marker with a list of files would need free space.

**Other changes of several files.** A repair, a snapshot and `membership` with its copy each take effect through one rename. Each
checkpoint stands alone.

**Tests.** `DivergedLogTest` cuts the power before every operation.
`test_node_that_missed_a_forced_recovery_follows_the_new_history` requires the diverged segment; it used to require its absence.

**Cost.** A member with contradicted entries copies the retained log again, even if they were never committed. Speed was not measured.

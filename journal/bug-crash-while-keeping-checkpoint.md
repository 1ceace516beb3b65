# A crash while a checkpoint was kept left its slot unloadable

**Found by** an independent tester of the log (a model), on real processes. It was a regression of [keeping the checkpoints of 0.1.0](bug-force-overwrites-last-checkpoint.md).

**Symptom.** Release 0.1.0 had once forced a recovery, and the first start after the upgrade forced another. The only replica of a slot was killed after it had renamed its checkpoint
to `*.diverged`, and before it had committed the next. Requests got 503 until the file was renamed back by hand (3 of 3 runs).

**Cause.** The replacement took two renames, and relied on `RestoreDivergedCheckpoint` after a crash between them. That accepts fewer files than a start does. It refuses those of 0.1.0 in such a cluster,
and those whose state precedes the fork but whose writer had heard of later entries.

**Fix.** The diverged name is a hard link, so one atomic rename replaces the checkpoint, as without a forced recovery. A retry finds the link and adds no other.

Taking back every file that a start would accept was rejected. Release 0.1.0 gave the same suffix to the checkpoints that it had discarded, and a later state can have their version.

**Limit.** A file system without hard links still renames the file.

**Tests.** `DivergedCheckpointTest.PowerLossDuringAReplacementLeavesACheckpoint` loses power before each operation. `DivergedCheckpointTest.FailedReplacementsKeepTheCheckpointOnce` covers retries.

**Cost.** None: one link replaces one rename.

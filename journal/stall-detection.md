# Telling a stalled replica from a slow one

**Problem.** A replica that answers but achieves nothing must be replaced. But loading or writing a checkpoint of the full graph
can take longer than the replacement timeout, and replacing a slow replica adds load to a cluster that is already short of it.

| Option | Verdict |
|---|---|
| A deadline for a whole checkpoint or load | It depends on the graph and the disk. |
| The controller fails the replica whose claim holds the log | The slowest replica always does, and the timer restarts with each leader. |
| The distance to the log's end must shrink | Under overload that holds for no replica. |
| The node times single disk calls and single steps | Chosen. Both have a bounded size. |

**Design.** The node measures, so a change of the leader restarts nothing. A replica's `stall_ms` is the longest of:

1. The age of its directory's oldest call in progress, from 3 s on (`DiskCallTimer`).
2. The time since a checkpoint first failed to be stored, until one succeeds.
3. The time with work but without a step, from 5 s on (`ProgressMonitor`). A step is an epoch, a batch of a load, a downloaded
   chunk or, for a forest, a reply of the log. The time in which the disk was busy is subtracted, since a load can wait behind
   another replica's checkpoint. Time without a leader or without a serving forest does not count.
4. The time for which it has been [falling behind](bug-slow-replica-holds-log.md), or has had work while the log is full, from the replacement timeout on.

The controller replaces a stalled replica only if another of its set works; otherwise the cause is not that replica. Its node then
gets no replica for half of the timeout, because a replica that moved back at once would hold the log before any truncation.

**Regressions of the first version,** found by an independent tester of the disk fixes (a model). Their cost was not measured.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One 4 s sync on a log member dropped the retained third copy of every slot; acknowledged data was lost with the other two disks | `CanRetainLog` took any storage failure for a lack of space | It read the reported free bytes; [now](bug-slot-with-two-replicas.md) no lack of space drops the copy | `ReplacementTest.LogIsRetainedDuringADiskStallOnALogMember` |
| Replicas stayed `stalled` after 3 s of full disks | A failed checkpoint was no longer due once the log had space | It stays due | `FullDiskTest.FailedCheckpointIsRetriedAfterTheLogHasSpaceAgain` |
| After an outage of all disks, the first replica to recover evicted the others | The timeout had run while nothing worked | A peer counts as working only half a timeout after a failed write or a stall beyond the timeout. A stall of log members that leaves no majority starts no timeout | `FullDiskTest.NoReplicaMovesAfterAllDisksWereFull`, `StalledLogTest.NoMemberIsReplacedAfterAllLogDisksHung` |
| A replica whose syncs kept failing moved back after half of the timeout, again and again | A service without replicas writes nothing, so its failure lapsed | While it has a recent failure, it writes and syncs a small file eight times per timeout | `StalledReplicaTest.SlotMovesBackOnlyOnceItsSyncsSucceed` |
| A log member with a full disk lost and regained its role without end | The leader's probe checked only for a hung disk | It also checks the free space | `FullDiskTest.LogMemberWithAFullDiskIsReplacedOnce` |

**Not covered.** The recovery of a forest replica
is judged only by its disk calls and by the timeouts of its downloads, since it computes for long without a measurable step.
A peer whose disk has a failure counts as working for none of its slots.

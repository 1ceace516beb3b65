# A replica that answered but made no progress held the log for good

**Found by** independent testers of storage and of the known limits (models).

**Symptoms.** With `fdatasync` or a checkpoint read hanging on one node, the log was never truncated, and the status said
`healthy`. So it was with a slot replica that stayed at an old version. A log member whose disk hung stayed a `follower`.

**Cause.** The controller renewed a service's health with every report. Only a completed failure counted against it.

**Fix.** See [stall-detection.md](stall-detection.md). The status shows such a service as `stalled`, `healthy` is false, and the
replica or log member is replaced after `--replacement-timeout`.

**Failed attempt.** At first the controller forgot a log node's state when it lost the role. The node's other services answer, so it
got the role back in the next round. It is now probed until its log answers.

**Changed test.** `LeaderPartitionTest` required an unchanged map even where the former leader reached no forest replica, so that its
slot replicas held the log for good. In those cases it now requires a truncation, and that exactly those replicas have moved.

**Tests.** `StalledReplicaTest.*`, `StalledLogTest.*`, `test_stalled_disk.py`, and the simulator's fault `stalled_disk`.

**Cost.** Two clock reads and two locks per file operation, and fields in the peer protocol. Speed not measured.

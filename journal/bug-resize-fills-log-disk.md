# A slot split filled the log's disk

**Found by** a reviewer (a model) who read release 0.2.0, and reproduced by an independent tester (a model).

**How it showed.** Three nodes whose disks just passed the split's check took 200,000 updates/s, while two added nodes wrote checkpoints at 2 MB/s. All writes got `disk_full` for 18 to 22 s.

**Cause.** The log is not truncated while a wave loads. The check ignored the log's growth and the space for the next checkpoints, and a full log cancelled the split only after 60 s.

**Fix.** Every gateway reports the free space beyond its node's reserves, so the leader also knows it for log members without another role. A log member keeps a quarter of the log's size as headroom.
A split starts only if it fits beside that. It is cancelled, with a [backoff](bug-resize-cancelled-without-failure.md), when the leader, half of the voters or a node with a next slot has lost its headroom.

The log's own `is_full` is no suitable signal: writes are already refused then, and a follower's slow sync sets it too.

**Cost.** On such disks the split completes only when the writes slow down. A log member of release 0.2.0 without another role does not report its space.

**Test.** `SlotResizeTest.ASplitIsCancelledBeforeTheLogRefusesWrites`.

# A full log prevented the checkpoints and replacements that would free it

**Found by** an independent tester of storage and resource limits (a model).

**Symptoms.** After one node's short outage, every write got `disk_full` for good, with all nodes running: the returning node
logged "slot-2.checkpoint needs 10613696 bytes, and 7036928 are free". With a dead node instead, and one change of the leader,
its replicas were never dropped, not even by `nodes remove`.

**Causes.**
- The log grew until a constant amount was free, but a checkpoint needs its own size.
- Free space below `--min-free-disk` counted as a storage failure. So at `disk_full` every node failed at once, and a replica set
  without a usable member keeps all of them, including the dead one. With one stalled node, the good nodes even lost the forest.
- A download did not check the free space, and could fill the log's disk.

**Fix.**
- Each forest and shard service publishes the space for its next checkpoints: their growth, plus one copy of the largest, less
  what a running write has already taken. The log and bulk runs leave that free in addition to `--min-free-disk`.
- While writes get `disk_full`, the controller's reply makes all checkpoints due.
- Low space is a storage failure only below half of `--min-free-disk`, where checkpoints stop.
- A replica whose node answers counts as failed only if it is stalled itself and another of its set works. If it still serves,
  the dead members leave first.
- A download checks before each chunk that the rest of its file fits. Of concurrent downloads that do not all fit, the one
  with the most bytes remaining fails first and frees its space at once, so the others finish.

**Rejected.** A follower that stops storing entries to protect its checkpoint space would cover a member with a smaller disk than
the leader's, but the leader would have to tell it when the majority needs it. Such a replica is replaced or dropped after the
timeout instead, and returns after the truncation.

**Tests.** `FullDiskTest.*`, `CheckpointTransferTest.LeavesTheMinimumOfFreeSpace`.

**Cost.** A log member that also holds replicas refuses writes earlier: by one forest checkpoint (64 bytes per site) and one slot
checkpoint. `spantree plan` already counted both. Report fields in the peer protocol. Speed not measured.

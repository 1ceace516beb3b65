# A slow replica held the log, and a slow link never finished a load

**Found by** the developer of [stall detection](stall-detection.md) and an independent tester of it (models). The last two rows were found by reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A replica that made steps more slowly than updates arrived was never replaced, and the log was not truncated. | Only the absence of steps was judged. | The node measures catch-up rounds: each ends when the replica has the version that ended the log at its start. A round that outlasts the timeout, with a larger lag than at its start, is a stall. | `ProgressMonitorTest` |
| A slow load kept a full log from being truncated. | The lag does not grow while writes are refused. | Having work for the timeout while the log is full is a stall too. | `StalledReplicaTest.SlowLoadIsReplacedOnceTheLogIsFull` |
| An emptied shard node behind 100 KB/s was replaced, got its slots back and was replaced again, without end. | A chunk of 512 KiB took longer than the 3.2 s after which a download leaves a silent source, and each retry queued more copies. | A transfer in progress is not silence, neither for the download nor, for up to 2 minutes per step, for a load. | `test_slow_links.py::test_checkpoint_download_completes_...` |
| A stalled slot stayed while each of its peers had another stalled slot. | A peer's recent stall was that of its whole service. | It is reported per replica. | `SlotIsReplacedAlthoughEachPeerHasAnotherStalledSlot` |
| After a hang of all disks that ended around the timeout, the first node to recover evicted the others. | A peer's stall counted only beyond the timeout. | It counts from half of the timeout, so an evicted replica has had a working peer for the other half. | `NoReplicaMovesAfterAHangOfAllDisksThatEndsAroundTheTimeout` |

**Rejected.** Requiring a new minimum of the lag would evict a replica that works off a burst. Comparing the lag between steps would
evict a forest during a long bulk epoch. A first version excused the transfers of loaded slots too; the cluster then stayed `healthy`
with a replica 100 s behind. A growing delay before a node gets its replicas back would postpone the recovery after a repair, so a
node that stays too slow is still tried again half a timeout after each replacement.

**Cost.** Two fields per replica report. With 400,000 links in four slots, the emptied node behind 100 KB/s served after 138 s. Speed was not measured.

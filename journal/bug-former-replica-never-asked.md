# A slot stayed unavailable although a former replica had its checkpoint

| | |
|---|---|
| Found by | The simulator: `--resize`, seed 41003558. Seeds 42,000,000 to 42,007,999 passed without the fix. |
| Symptom | A slot never loaded again. A running node had a checkpoint that the log continued, until its pending removal completed. |
| Cause | The slot's third replica had failed, and the other two were voters, so the leader proposed to [drop it](bug-slot-with-two-replicas.md#where-the-replica-is-still-dropped). The log then lost its majority for 8 s. Meanwhile both other replicas lost their `shard/` directories, and the next leader committed the outdated proposal. The dropped replica kept its file, but downloads asked only assigned nodes, and a node without roles is never assigned again. |
| Fix | After a download of a slot has found no source, each retry also asks 8 nodes of the map, in rotation. Their files pass the same checks as those of assigned nodes. The forest needs no such search, since it can be recomputed. |
| Not chosen | Letting the simulator's fault model count proposed maps. At both faults the nodes' map had three replicas, and an intact copy existed. |
| Test | `ResizeTest.SlotRecoversFromTheCheckpointOfAFormerReplica`. The seed passes with the same faults. |
| Cost | None while an assigned node has the file. A retry that finds nothing waits for dead unassigned nodes as for dead replicas, for 8 retry intervals. Not measured. |
| Limits | The file is deleted once the log is truncated beyond it, and a node whose removal completes is not asked. The slot then has two copies, as documented. |

## A hung disk on an unassigned node

| | |
|---|---|
| Found by | An independent tester of this fix (a model) |
| Symptom | While the disk of a gateway hung, a slot's recovery took 61 s instead of 8 s, and a rebuild 81 s instead of 0.1 s. |
| Cause | A download waits for any source that reports a busy disk. It asked neither the returning replicas nor its local file again. |
| Failed attempt | An unassigned source with a busy disk counted as silent at once. A second tester (a model) delayed each open of the last copy by 100 ms, and only 5 of 48 slots recovered in 140 s. |
| Fix | It counts as silent after a timeout, which starts at 2 s and doubles with each attempt. In one run each, the two cases took 9.6 s and 1.2 s, and the 48 slots 37 s. |
| Test | `CheckpointTransferTest.WaitsForAHungSourceUntilItsBusyTimeout` |
| Cost | With 500 ms per open, 18 slots recovered in 133 s instead of 45 s. A hung disk can still extend a long outage by up to its length. |

# With 4,096 slots an idle cluster held elections

| | |
|---|---|
| Found by | An independent tester of the log (a model) |
| Symptom | More than one election per second on three nodes, and 13 to 40% of the writes got 504. |
| Cause | The controller searched a report linearly for each replica, on the Raft thread, every 250 ms and for every `/healthz`. |
| Fix | A binary search, since reports are ordered by slot. The health is cached in small clusters too, until the next report. |
| Test | `ReplicaReportTest` |
| Cost | None known. The reproduction then had no election and 182 of 182 writes acknowledged. |

# With 4,096 slots an idle cluster held elections

| | |
|---|---|
| Found by | An independent tester of the log (a model) |
| Symptom | More than one election per second on three nodes, and 13 to 40% of the writes got 504. |
| Cause | The controller searched a report linearly for each replica, on the Raft thread, every 250 ms and for every `/healthz`. |
| Fix | A binary search, since reports are ordered by slot. The health is cached in small clusters too, until the next report. |
| Test | `ReplicaReportTest` |
| Cost | None known. The reproduction then had no election and 182 of 182 writes acknowledged. |

**It returned.** A later fix made `Controller::GetCondition` scan the whole report for a stalled replica, again for each replica. The unit test covered only the
search. A developer (a model) ran the reproduction again, which showed 15 to 23 elections in 15 s. The report table now does that scan once per report, and the
reproduction had no election and 181 of 181 writes acknowledged. `test_many_slots.py` compares the CPU time of the log's threads with that of the shards' threads:
the ratio is 1.0 with the fix, and 2.2 to 3.0 without. The idle leader of 4,096 slots still uses a third of a core.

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
the ratio was 1.0 with that fix, and 2.2 to 3.0 without.

**On a loaded machine it still showed**, with 1 to 4 elections in four runs. A profile had the Raft thread busy for about 150 ms per report interval, and up to 500 ms:
the planner asked for each replica's condition again in each of its steps. `CacheSlotConditions` now evaluates it once per plan. Three runs, alternating with the former
build under a load average above 100, had no election, and the longest busy period was 99 ms. The test's ratio fell from 0.81–1.28 to 0.29–0.44 (12 runs each), and its limit from 2 to 0.8.

**The test's margin.** It compares processor times, not wall-clock times, and fixes the nodes' thread counts. On three cores the ratio was 0.36–0.37 alone (4 runs), 0.30–0.44
beside three busy processes at nice 19 (4 runs), and 0.45–0.48 beside 14 at nice 0 (3 runs). Each count was at least 51 ticks, so rounding cannot reach the limit.

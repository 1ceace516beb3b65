# A coordinator that restarts beside a dead leader stalls large writes (open)

**Found by** an independent tester (a model). Five nodes took back-to-back writes of 100,000 updates. The coordinator was killed and started again at once, and the leader was killed.

| 16 trials each, on an overloaded machine | Stalls above 1 s | Longest |
|---|---|---|
| The coordinator has an empty directory | 9 | 2.49 s |
| It keeps its disk | 3 | 2.53 s |
| Both nodes stay down | 0 | 0.39 s |
| Only the restart | 0 | 0.40 s |

It is no regression: before the epoch's waits followed the failure monitor, the first case had 12 such stalls.

**Cause, from reading.** The new process answers within the failure timeout, so its shards keep it as their cell. It refuses while it loads, and `CellSelector::ListCells` lists no other cell for 2.5 s,
since a refusing cell may be about to finish a bulk run. With a second node down, a slot can then have no replica in a serving cell.

**Fix to try.** Leave a refusing cell at once if its boot id has changed, or if it has no replica.

**Test.** `tests/regression/test_restart_beside_dead_leader.py` is an expected failure. It showed the stall in 11 of 20 runs.

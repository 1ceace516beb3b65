# A leadership transfer never completed under load on slow disks

**Found by** an independent tester of the request record (a model), on real processes.

**Symptom.** With syncs of 400 ms and steady writes, a leader that was cut off from the forest nodes was never replaced, so every write got 504. A drained leader still led after 45 s.
From 200 ms on, SIGTERM ended the leader without a transfer, and dozens of writes got 504.

**Cause.** A transfer waits for the commit of the whole log, and its fixed timeout of 300 ms included that wait. The leader then accepted writes for 1.7 s, so each attempt failed alike.

**Fix.** The timeout is 300 ms plus twice the duration of that commit, at most 3 s, and the successor always gets 300 ms to start its election. SIGTERM waits 2 s instead of 1 s, which a later fix raised to 4 s.
A fixed timeout of seconds was rejected: one successor with a hung disk would stop the writes of a fast cluster for that long.

| The tester's script, 400 ms syncs, one run each | New leader after | Writes |
|---|---|---|
| Partial partition | 6.0 s | 138 that waited for the unreachable forest got 504, and the other 576 got 200 |
| Drain | 7.6 s | All 200 |
| SIGTERM | 2.4 s | All 200 |

**Tests.** `TransferTest.CompletesUnderLoadOnSlowDisks`. `MembershipTest.WritesResumeIfTheSuccessorsDiskHangs` keeps a failed transfer short.

**Cost.** On slow disks a failed transfer delays writes for up to 3 s instead of 300 ms.

# The status was healthy although it listed a replica as unreachable

**Found by** a record under faults, in which 66 responses had `healthy: true` and listed a service of a dead node.

**Two causes are possible,** and the record was not available to tell them apart.

1. After a replacement, the dead node keeps its roles and is listed as `unreachable`, but holds no replica. `healthy` is then correct, and the manual now says so.
2. The leader caches the health of the reports for up to 250 ms, and probes only the nodes whose reports have not timed out. A request just after
   that timeout got the cached result, and no probe of the dead node. The simulator reproduced this 1.2 s after a crash.

**Fix.** A round of probes that omits the node of an assigned replica discards the cached health. A status that lists an assigned service in any
state but `serving` is never healthy.

**Test.** `HealthTest.StatusIsNotHealthyJustAfterTheReportsOfADeadNodeHaveTimedOut` requests the status at 35 delays after a crash.

# A log whose majority had hung disks still accepted writes

**Found by** an independent tester of the request record (a model), on real processes.

**Symptom.** The disks of both followers had hung for 8 s, and the status showed them as `stalled`. A new write got 504, and applied after the repair.

**Cause.** The [majority check](bug-write-without-majority-applied.md) counts heartbeats, which need no disk. Admission looked only for full disks.

**Fix.** The leader refuses writes, sessions and catalog changes with 503 while every majority of responsive voters has a stalled disk.

The status, and a majority without forest replicas, [were fixed later](bug-requests-beside-stalled-roles.md).

**Test.** `RequestOutcomeTest.WriteIsRefusedWhileTheDisksOfAMajorityAreStalled`.

**Cost.** One more pass over the followers per request; not measured. A disk counts as stalled after a call has taken 3 s, so earlier writes still get 504.

# A leader whose disk hung stopped all writes

**Found by** an independent tester of storage and resource limits (a model).

**Symptom.** One follower lagged by more than the leader's cache, and the leader's disk hung. Every write got 504 although two
members had good disks. Killing the leader restored writes in 0.3 s.

**Cause.** The leader stepped down only at 128 MiB of entries that were not durable, which it never reached without commits.

**Fix.** A leader steps down once a disk call has taken 3 s and a majority of the voters, without it, have stored all that they
received. It then delays its own candidacy. Without the second condition, disks that are all slow would change the leader at
every sync. Stepping down is always safe, so the Spin model needs no new transition.

**Test.** `StalledLogTest.LeaderStepsDownIfAFollowerNeedsItsDisk`.

**Cost.** One election, also where the followers could have committed without the leader's disk.

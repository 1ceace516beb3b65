# A compaction of the log stalled its Raft thread

**Found by** reading the code (a model). With 110,000 sessions, one compaction took 85 to 115 ms of CPU time here, and 230 ms in an earlier measurement.
An election starts after 250 ms. It was not seen to cause one on real processes.

**Cause.** `Replica::CompactLog` decoded the previous snapshot, applied the entries and encoded the result on the service's thread.

**Fix.** A background lane does that, on copies. The result is dropped if the leader's snapshot has replaced the log meanwhile.

**Tests.** `LeaderChangeTest.SlowCompactionCausesNoElection`, `SnapshotOfTheLeaderOvertakesASlowCompaction`.

**Cost.** One more thread on a log member, and a copy of the previous snapshot and of the entry headers during a compaction.

**Suspicions beside it that are no bugs.**

| Suspicion | Finding |
|---|---|
| A snapshot above the send queue's 128 MiB never installs | No setting allows one: sessions take at most 16 MiB (5.4 MB were measured for 110,000), site names 8 MiB, and there are at most 16,384 interrupted jobs. |
| Progress reports extend probes without a bound | They end after 2 minutes, and each report shows that the peer runs. `SilenceDetectorTest` and `SlowTransferTest` check the bounds. |

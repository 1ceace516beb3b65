# Bulk runs ended at their idle timeout while the client had rows to send

**Symptom.** On 499 one-core nodes of 4 GiB, an import of 51M links took 8 bulk runs and 295 s. Six of them had about 2.6M puts, and
the fastest replicas logged `backlog_s=3.0`, the idle timeout. On 32 nodes of 32 GiB with 115M sites, a second run ended after 14.5M
puts. A forest build, a reload of all slots and ordinary epochs followed each such run.

**Cause.** The leader admits puts only as far as each replica's free memory holds two new sites per put after its accounted version.
A forest replica advances that version when a job ends. The first job of a run reads the whole base tree: `add_s` was 3 to 20 s on the
27 forest nodes of the first cluster, and 31 to 44 s in the second. The slowest replica's budget ran out, the leader refused the client,
and the replicas took the pause for an idle client.

The first guess was `ComputeBulkVersionLimit`, at 400 bytes per put. The sizes fit `ComputePutLimit` instead, which charges 1,000 bytes:
2.6 GB and 14.5 GB are about the free memory of these nodes. That is inferred, since the leader logs no refusal.

**Fix.**

1. All replicas at one committed version find the same sites in a run. So a slow one is accounted through the version of the fastest, and
   is charged the measured growth: 200 bytes per further site, or the difference in required memory if that is larger. Both limits use
   this. A node that also has slots keeps the worst case, since its links need the same free memory.
2. The idle timeout starts when the replica has counted the last put, not when it has read it. That covers the case in which all replicas
   are slow: the timeout and the client's next budget then start together.

**Not built.** Dropping the 600 bytes for an ordinary epoch from a run's budget gives 2.5 times the lead, less than a job of 20 s needs.
The leader could record in the log that it is delaying a client. That covers every cause of a pause, but needs a new command and a bound
on the delay.

**Measured** on one machine at a load average of 180 to 245: 1 log, 3 forest and 4 shard nodes of 1.5 GiB with one compute thread, and
`metro` with 15.3M links. One forest's compute thread shared a core with a busy loop. Each pair ran at the same time.

| Pair | Before | After |
|---|---|---|
| 1 | 86.5 s, 3 runs (5.61M, 0.93M and 7.77M puts) | 52.2 s, 1 run |
| 2 | 37.8 s, 1 run | 29.4 s, 1 run |
| 3 | 45.6 s, 1 run | 34.4 s, 1 run |
| No slow replica | 35.7 s, 1 run | 35.9 s, 1 run |

The forest nodes peaked at 292 to 506 MiB before and 300 to 366 MiB after. The two changes were timed only together, and not on separate
machines.

**Tests**, in `BulkRunTest`. `SlowForestReplicaDelaysNoPutsBetweenKnownSites` stores 600,000 puts, and 140,000 without the first change.
`IdleTimeoutExcludesTheTimeUntilThePutsAreCounted` takes one epoch, and two without the second.
`SlowForestReplicaLimitsNewSitesToItsFreeMemory` fails if the growth is not charged.

**Cost.** A run whose client stops without a last request becomes visible later, by the rest of the current job. Any other write still
ends it at once. A slow replica can lag further, and serves the run's version later: 12 s after the others in pair 1.

**Later.** A slow node with both a forest and slots is now accounted through the fastest replica's version too, but only as far as its own slots
have staged the run, and with the lower free memory of its two reports. `SlowForestReplicaWithSlotsDelaysNoPutsBetweenKnownSites` shows it.

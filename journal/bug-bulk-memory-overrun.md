# A bulk run exceeded the memory limit

**Found by** independent testers of files and of the core (models).

**Symptom.** With `--memory-limit 1GiB`, a plain import took a shard node to 1.8 to 2.6 GiB. With 400 MiB, a run of new sites took a
forest node to 535 to 622 MiB. The puts were durable, so every reload needed that memory again.

**Cause.** A slot counted only the puts that it had staged, and the log ran ahead of staging without a bound. A forest replica reserved
nothing for the run's sites.

**Fix.** Each replica reports the version through which its free memory allows for the puts. The leader adds the number of puts that fit
in the worst case, and waives the backlog limit only up to the lowest result (`bulk_version_limit.cc`). A new leader waives nothing until
it has reports. The forest reserves 200 bytes per site of the run. A fixed bound on the lead was rejected: one that is safe for 1 GiB
would slow every large machine.

**Measured**, once each and without an enforced limit:

| Case | Before | After |
|---|---|---|
| Shard node, 1 GiB | 17.6M to 25.7M puts, 1.8 to 2.6 GiB | 8.79M puts, 952 MiB |
| Forest node, 400 MiB | 5.05M to 6.15M sites, 535 to 622 MiB | 1.55M sites, 212 MiB |
| Three nodes with all roles, 400 MiB, highest peak | 569 MiB | 498 and 432 MiB (two runs) |

The last case still exceeds so small a limit. An import with `--no-bulk` reached 516 MiB there: the ordinary backlog of a million
updates and the work of its epochs are bounded, but are not charged in advance. [A later fix](bug-puts-outrun-memory.md) covers that.

**Tests.** `BulkRunTest.RunsAheadOfAPausedReplicaOnlyAsFarAsItsMemoryAllows`, `ForestReservesTheMemoryForTheSitesOfAnOpenRun`.

**Cost.** One field per replica report. With little free memory a run is slower, and may end at its idle timeout.

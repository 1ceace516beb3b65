# Stored puts outran the memory, and ended a node at every start

**Found by** a developer (a model), from a tester's suspicion. A watchdog killed and restarted each node whose resident memory exceeded its
`--memory-limit`, as a control group would. The import had 6 million links, each between two new sites.

**Symptom.** The forest node was killed 15 to 74 times in 45 s, and the cluster never became healthy again. The puts were durable, so only more memory helped.

| Cause | Fix |
|---|---|
| The backlog of 1 to 4 million updates was admitted whatever the free memory, and `memory_full` came only once they were applied. | The leader derives a version limit from the reports of the serving replicas (`PutLimit`), and answers 429 beyond it. Without reports, the backlog must fit into a tenth of each node's memory. |
| A forest reserved two bases, 134 bytes per site, but its layers counted toward that reserve. The peaks were 177 to 200. | It reserves the 200 bytes that placement already assumed. |
| A replay outran the compaction, and so needed more memory than the epochs had: 1,260 instead of 1,080 MiB. | A replica that has not caught up waits for an overdue rebuild. That gave 933 MiB. |
| Nothing refused the sites beyond 2²⁹, at which a check ends every forest replica. This is from reading; it needs over 100 GB. | A forest with 500 million sites reports itself as full. |

| Roles, limit, import | Before: puts stored, kills in 45 s after a restart | After: puts, peak MiB, peak after a restart; no kill |
|---|---|---|
| All, 1 GiB, bulk | 4.4M, 15 | 2.19M, 932, 957 |
| All, 1 GiB, `--no-bulk` | 2.1M or more, 15 | 1.6M, 916, 906 |
| Forest alone, 400 MiB, bulk | 1.38M or more, 62 | 0.9M, 295, 191 |
| Forest alone, 1 GiB, `--no-bulk` | 1.9M or more, 17 | 2.3M, 991, 953 |

Each figure is one run. A graph with ten links per site filled its slots first, and at 1 GiB was killed neither before nor after.

| Tried or considered | Result |
|---|---|
| Only the version limit | Peaks of 1.2 to 1.45 GiB remained at 1 GiB, which led to the second cause. |
| 400 bytes per put, without the work of its epoch | 1,209 MiB at 1 GiB, so a put counts as 1,000. |
| Only the reported free memory | Not built. A node releases its free pages only when it would be full, so one with room can report none. |
| Counting replicas that catch up, as a bulk run does | A restart would stop all puts. `ReplicaThatCatchesUpDelaysNoPut` fails with it. |
| Letting a serving replica wait for its rebuild too | Not built. Its shards leave it after a second without the log. |

One request was still always admitted, which [a later fix](bug-request-exceeds-memory.md) changed.

**Tests.** `tests/simulator/put_limit_test.cc`.

**Cost.** A forest node holds up to a third fewer sites before it is full. With little free memory, puts get 429 earlier. Without a tight limit, on three
nodes of a loaded machine in three alternating runs, 3 million puts took 4.2 to 4.9 s (before: 4.9 to 5.5 s). A restart that replayed them all took
5.2 to 7.3 s (before: 4.6 to 5.3 s).

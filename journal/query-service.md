# Reads on their own service

## The problem

Forwarded reads, the planning and answering of slot queries, lookups, export pages and watch replies ran on the threads that compute
epochs, and shared their connections. A pause of four times that work kept it bounded ([slot-queries](slot-queries.md)). Large
scenarios and an export of 400M links could not be added that way.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where reads run | More lanes of the forest and shard services | Not built. Messages would still wait for those threads, and pages would share the epochs' connections. |
| | The gateway's thread | Not built. Writes wait for it. |
| | **A service of its own** | Chosen |
| One version for all slots | Snapshots at each epoch until all slots share one, as before | Not kept. A standby may skip that epoch, so an export could not fail over. The cells must plan at every epoch. |
| | **Snapshots at any epoch, which the origin advances** | Chosen. It needs no cell. It costs a round trip for a lookup, and about one epoch's updates and splice per query. |
| Continuing a slot elsewhere | An offset | Replicas have different tiers. |
| | **The last `(cost, link_id)`** | Tiers are already in that order. |
| Links of a site | An index by site | Not built: memory and work for every update. |
| | **A scan with a bitmap filter** | 17 ms for three slots of 4M links |
| Path index | Build it on the reading thread, as before | It blocks an event loop, and with it every other read. |
| | **The newest indexed view, else wait on a lane** | Chosen. Its own gain was not measured. |

## Wrong guesses

- Heartbeats came only from the shards, while a task waited or ran. A large reply in transit then looks like a failure, and is
  requested again from all replicas. Found by reading; relays now send the heartbeats, and use the failure monitor.
- A relay that had lost a shard just fell silent. The origin tried the next relay, whose new heartbeats restarted the timeout, until the
  round ended. `AnswersAlthoughAShardStopsDuringItsSearch` found it; a relay now reports the loss.

## Measurements

Three local nodes on 4 cores of a machine at load averages of 40 to 50 on 32 cores. Nothing was measured on separate machines.

`tree-hits` with 300,000 sites at 10,000 updates/s for 5 s, beside six clients of `bench/repeat_reads.py` for 8 s; single runs. *Before* is d7e3101, which also
has the older epoch protocol.

| Reads | Lag p50, p99.9 in ms: before | After | Requests answered: before | After |
|---|---|---|---|---|
| None | 29, 174 | 36, 119 | | |
| 1,000 tolerances | 37, 136 | 62, 137 | 146 | 373 |
| 10,000 details | 53, 150 | 54, 236 | 145 | 503 |
| 100,000 path-max queries | 100, 358 | 54, 217 | 164 | 203 |
| Links of 100,000 sites | | 42, 199 | | 48 |
| Graph export | | 44, 138 | | 20 |
| Tree export | 47, 147 | 49, 120 | 228 | 200 |
| Watch | 24, 71 | 39, 141 | | |

Another run without reads had a p99.9 of 210 ms, so the noise is as large as any difference in the tails.

Three alternating runs of the same load on a later build, at load averages of 32 to 43:

| Reads | Lag p99.9, ms | `min_version` read p99, ms |
|---|---|---|
| None | 51, 56, 65 | 2.3, 2.7, 4.9 |
| Tolerances | 58, 49, 70 | 4.6, 5.3, 5.5 |
| Details | 48, 69, 55 | 4.9, 5.4, 4.2 |
| Path-max queries | 261, 154, 134 | 7.6, 8.2, 6.5 |
| Links of sites | 137, 256, 161 | 10.6, 10.0, 9.2 |
| Graph export | 73, 123, 170 | 10.0, 7.6, 8.1 |
| None, release 0.1.0 | 303, 545, 442 | 3.7, 4.8, 4.9 |

So the last three kinds miss the target of 1.5 times here. The guess was that a nice value of 5 is too little for so many threads. Changing
the readers' priority in the running nodes did not confirm it (p99.9 of two runs each):

| Reads | Nice 5 | Nice 12 | `SCHED_IDLE` |
|---|---|---|---|
| Path-max queries | 77, 179 | 215, 191 | 228, 147 |
| Links of sites | 123, 210 | 122, 171 | 246, 167 |

Other programs ran on the same cores, and the kernel shares a core among sessions before it applies nice values, so busy readers may have used up the
cluster's share. That is not proven; it needs machines that run nothing else.

Link exports on an idle cluster, `bench/time_link_export.py`, median ms of three. The command uses the C++ client.

| Graph | Request | Links | HTTP | Command | Python: `write_csv` | Iteration |
|---|---|---|---|---|---|---|
| 10,200 links | One site | 22 | 2.6 | 13 | 2.5 | 2.0 |
| | Graph | 10,200 | 6.9 | 23 | 11 | 43 |
| 12.2M links | One site | 22 | 17 | 28 | 16 | 15 |
| | 100,000 sites | 2.1M | 725 | 596 | 862 | 4,464 |
| | A hub | 2M | 432 | 458 | 511 | 3,831 |
| | Graph | 12.2M | 2,292 | 2,760 | 3,517 | |

The cost was in small queries. On 3M links, against release 0.1.0, median ms: details of a tree link 0.39 to 0.70, of another link 0.64 to 1.29,
and of 10,000 others 16 to 23; one tolerance 1.1 to 1.7, and 1,000 of them 50 to 28; a path 1.6 to 2.7.

## Small queries

Two causes were found by counting the hops of one request, and confirmed by removing each.

1. Every step ran on a lane, which costs two thread wake-ups. A lookup of one link outside the tree used five lanes in sequence.
   The steps of up to 32 links, and merges of up to 4 KiB, now run on the service's thread.
2. A lookup needed one round trip for the pin and one for the task. The task now travels with the pin, and runs if the snapshot is at the
   view's version. Otherwise the second round trip follows as before.

`metro` with 300,000 sites and 3M links. Four clusters of three local nodes ran at once, at load averages of 45 to 50 on 32 cores, and got each request in random order.
Each cell has the medians of three runs of 400 requests (200 paths), in ms. On the idle clusters all answers were equal.

| Idle cluster | 5f70cec | Query service | With 1 | With 1 and 2 |
|---|---|---|---|---|
| Details of a tree link | 0.64, 0.57, 0.60 | 0.67, 0.67, 0.71 | 0.65, 0.63, 0.62 | 0.66, 0.61, 0.66 |
| Details of another link | 0.89, 0.90, 0.84 | 1.08, 1.04, 1.05 | 0.98, 1.03, 0.94 | 0.88, 0.89, 0.83 |
| Tolerance of a tree link | 1.68, 1.73, 1.74 | 1.72, 1.75, 1.71 | 1.55, 1.61, 1.68 | 1.52, 1.61, 1.51 |
| Tolerance of another link | 0.97, 0.89, 0.92 | 1.13, 1.03, 1.09 | 1.04, 0.94, 0.98 | 0.89, 0.86, 0.87 |
| Path | 3.02, 2.86, 2.79 | 3.32, 3.27, 3.05 | 3.34, 2.95, 2.98 | 3.15, 3.12, 2.95 |

| Beside one client that sends requests of 100 reprices | 5f70cec | Query service | With 1 | With 1 and 2 |
|---|---|---|---|---|
| Details of a tree link | 1.04, 1.53, 1.72 | 0.87, 1.19, 1.22 | 0.77, 1.07, 1.04 | 0.81, 1.01, 1.04 |
| Details of another link | 2.13, 1.93, 1.71 | 1.97, 1.73, 1.55 | 1.80, 1.68, 1.40 | 1.73, 1.57, 1.29 |
| Tolerance of a tree link | 1.85, 1.96, 2.21 | 1.57, 1.83, 1.98 | 1.44, 1.67, 1.80 | 1.42, 1.60, 1.72 |
| Tolerance of another link | 1.65, 1.82, 1.74 | 1.57, 1.60, 1.54 | 1.36, 1.45, 1.41 | 1.30, 1.35, 1.31 |
| Path | 4.13, 3.61, 3.78 | 3.19, 2.85, 3.18 | 3.20, 2.80, 3.19 | 3.18, 2.91, 3.16 |

The factor of 1.5 to 2 did not reappear against 5f70cec: it was at most 1.2 here, and 1.45 in an earlier run of two clusters. Paths and the details of tree links remain up to
9% slower on an idle cluster; the cause was not found.

Not built: a lookup on the shard's thread without a snapshot. It would save the copy of one bit per link, but needs a second way to catch up.

## Link exports and truncated responses

A proxy can make a truncated response look complete ([bug](bug-export-truncated-behind-tls-proxy.md)). So a link export needs a link count before its
first row, and over HTTP/1.0 two passes with equal text.

| Question | Option | Verdict |
|---|---|---|
| The count | In the task that selects the sites | All replicas run that task, and one that is 250 ms late is left out. A scan would cost the export its spare replicas. |
| | **One more task beside the first pages** | Chosen. The pages reuse its bitmap, so there is no second scan. |
| The order of the slots' pages | As they arrive | The CSV's markers depend on the first rows, so two passes could differ in length. |
| | **In turn, cut into full pages** | Chosen. A slow slot delays the others, which it did at the end anyway. |
| The snapshots of a finished slot | Released at once | A second pass needs them. |

## Iterating links in Python

Iterating a `LinkStream` was nine times slower than `write_csv`, since it called three Python functions per link. It now converts each block by
columns, with the code of the what-if's answer. For 1.02M links on a loaded machine, in four alternating runs, that took 1.04 to 1.43 s instead of 2.25 to 2.61 s.
Transposing the rows of `csv.reader` gained nothing in a microbenchmark, so a block without quotes is split with `str.split`.

## The readers' memory

The budgets for pages and snapshots are 3/16 of the memory limit, and a full node has only 10% left. Reserving them always would lower every node's capacity by
a fifth, for readers that are rarely there. Instead a reader gets more than an eighth of a budget only from the memory that is free after the reserves.

Overlapping slots were removed together with slot splits.

## An export that depended on one replica

`test_export_keeps_its_version_through_updates_and_a_shard_failure` failed in 2 of 63 runs on a loaded machine: after one node was killed, no replica of a
slot answered. A call to all replicas did not wait for a node that had been late for any query in the last 2 s, nor for one that had reported `PENDING`. An
export could therefore start with a single snapshot of a slot. The call now waits up to 250 ms for every replica whose node has not failed, and 96 of 96 runs passed.
`ReplicasThatWereLateForAnEarlierQueryKeepSnapshots` reproduces the first cause. The cost is those 250 ms for each export and no-op query while the query
service of a live node is silent. A replica that takes longer still has no snapshot.

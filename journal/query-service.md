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
- An export of a graph with both names and ids is refused by `import` without `--site-names`, as its original input was. Taking a later word
  for a name would also accept damaged ids, so that stayed.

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

The cost is in small queries. On 3M links, against release 0.1.0, median ms: details of a tree link 0.39 to 0.70, of another link 0.64 to 1.29,
and of 10,000 others 16 to 23; one tolerance 1.1 to 1.7, and 1,000 of them 50 to 28; a path 1.6 to 2.7.

# Figures of the commits between releases 0.1.0 and 0.2.0

[The manual](../docs/performance.md) has the current figures. These are of the commits that each section names, and many were not repeated since.
Every cluster run was verified against an independent Kruskal. Lags and latencies are in milliseconds.

## Method

The graph has 5M sites and about 51M links. Unless stated, the cluster has 64 virtual machines of one core and
4 GiB in the default roles: 5 log, 43 shard and 16 forest nodes, of which 4 lead cells and 1 coordinates. The load comes from one
8-core machine. The *planner's load* is 50,000 updates/s and 20,000 single queries/s.

These machines are slow and unequal. Their traffic passes through user-space tunnels, so a round trip takes 2 ms, a
packet costs 50 to 70 µs of the core, and a core moves about 105 MB/s. The same work took up to four times as long on
one machine as on another, and each row is one run.

```sh
W="--sites 5000000 --seed 7"           # and --graph NAME where a table names one
spantree generate metro $W && spantree import graph.csv
spantree bench metro $W --duration 300 --attempt-timeout-ms 2000 --output-dir run    # and the options of the section
spantree verify --run run
```

Runs above 50,000 updates/s add `--writers 8 --batch-interval-ms 40 --query-rate 2000 --attempt-timeout-ms 4000`. A rate is *sustained* if the
maximum lag of 300 s stays within 2,000. A *drain* is the rate at which an overload is absorbed, in epochs too large for that lag.
The import runs on another machine than the load.

## 64 nodes of one core

Commit 799c069 on `metro`, with seed 905. The runs directly followed the import, in this order. Imports at 3df6cbd took 68 to 71 s.

| Load | Seconds | p50 | p99 | p99.9 | Maximum | Read p99 | Target |
|---|---|---|---|---|---|---|---|
| The planner's, `metro` | 120 | 54 | 113 | 148 | 180 | 32 | p99.9 of 100 |
| The planner's, `tree-hits`; only 17,600 queries/s were answered | 150 | 201 | 459 | 549 | 633 | 1,147 | p99.9 of 300 |
| The planner's, `tree-burst` | 38 | 1,081 | 3,185 | 3,185 | 3,185 | 215 | Maximum of 2,000 |
| The planner's, `burst` | 28 | 135 | 1,054 | 1,054 | 1,054 | 31 | Maximum of 500 |
| 320,000 `tree-hits`/s: a drain of 157,000/s | 8 | 4,719 | 8,847 | 8,978 | 9,009 | 311 | 250,000/s sustained |
| 1,300,000 `metro` updates/s: a drain of 461,000/s | 6 | 6,128 | 11,338 | 11,534 | 11,562 | 173 | 1,000,000/s sustained |
| 100,000 `tree-hits`/s: not sustained | 300 | 872 | 2,073 | 2,916 | 3,190 | 120 | |

**Every target is missed.** The limit is the core of a forest node, since each applies every delta. The peaks were 95 bytes per link replica and
349 per site after `tree-hits`, and 111 and 379 after the overloads.

Commit d7e3101 drained 105,000 tree hits/s and 523,000 `metro` updates/s on the same machines. On other machines, [earlier commits](earlier-figures.md)
did better than this table: a median lag of 94 on `tree-hits` with 245 bytes per site, and 115,000 tree hits/s sustained. How much of that is due to the machines is not known.

## Against release 5f70cec

Release 5f70cec alternated with commit 2be43037 on the first command below, and with 048f1bb on the second. Each had three rounds with a new seed per run,
on a 32-core AMD EPYC virtual machine that ran only
three nodes and the load generator. Each commit used its own scripts. The first load of each command is the planner's:

- `bench/run.sh tree-hits --sites 5000000 --duration 20 --second-run '--update-rate 1200000 --duration 3 --attempt-timeout-ms 4000'`
- `bench/run.sh metro --sites 1000000 --duration 6 --second-run '--duration 4 --linearizable-share 0.1'`

Each cell lists the three rounds. The runs are short, so one slow epoch can decide a p99.9.

| Load | Figure | 5f70cec | 2be43037 |
|---|---|---|---|
| Import, 5M sites | Seconds | 19.5; 16.8; 15.8 | 14.3; 14.4; 14.6 |
| `tree-hits` | Lag p50 | 57; 66; 61 | 16; 16; 15 |
| | Lag p99 | 134; 144; 157 | 29; 31; 28 |
| | Lag p99.9 | 160; 241; 187 | 34; 43; 39 |
| | Maximum lag | 175; 252; 196 | 37; 57; 48 |
| | Read p99 | Not recorded | 2.9; 2.9; 2.8 |
| | CPU per node, % of a core | 686; 677; 748 | 237; 238; 234 |
| Overload | Drain, 1,000 updates/s | 526; 539; 547 | 564; 567; 593 |
| | Read p99 | Not recorded | 163; 158; 157 |
| | Highest peak of a node, MiB | 5,693; 5,632; 5,661 | **6,571; 6,621; 6,918** |

| Load | Figure | 5f70cec | 048f1bb |
|---|---|---|---|
| Import, 1M sites | Seconds | 3.3; 3.8; 3.7 | 3.8; 3.6; 3.7 |
| `metro` | Lag p50 | 7.9; 7.6; 7.4 | **8.0; 8.3; 7.6** |
| | Lag p99 | 17; 19; 31 | 19; 16; 17 |
| | Lag p99.9 | 23; 23; 49 | **37; 47; 33** |
| | Read p99 | 16; 26; 2.0 | 1.4; 1.3; 1.3 |
| | CPU per node, % of a core | 143; 145; 125 | 131; 135; 124 |
| `metro`, 10% linearizable reads | Lag p99.9 | 29; 23; 28 | 19; 24; 19 |
| | Linearizable read p50 | 2.0; 1.9; 1.7 | 0.79; 0.83; 0.78 |
| | Linearizable read p99 | 7.8; 6.6; 6.0 | 2.6; 3.2; 2.7 |

`tree-hits` meets this machine's target of a p99.9 lag of 50, with a third of the release's CPU time. `tree-raises` (59 to 127) and `price-regions` (190)
[missed it](search-tail.md) at slightly earlier commits. **The drain misses its target** of 900,000/s, and its peak memory is a sixth higher.
**On `metro` the median lag is about 0.4 higher**, and the p99.9 was higher in two rounds.
[The journal](release-comparison.md#against-release-5f70cec) has the stages of an epoch, and further runs.

## Against `baseline` and a recompute

`baseline` (f78cc0d) and commit db21234 ran alternately, three rounds with a new seed per run, on a 32-core, 125 GiB
AMD EPYC virtual machine that ran only the nodes and the load generator. `baseline` uses its own generator, which
sends CSV every millisecond, and its own script, which does not wait for a healthy status after the import.

- 5M sites: `bench/run.sh metro --sites 5000000 --duration 30 --nodes 3`
- 1M sites: `bench/run.sh WORKLOAD --sites 1000000 --duration 15 --nodes 9`

Each cell lists the three rounds. The host was contended in the third: the virtual CPUs waited for 781 s during
`baseline`'s runs and 478 s during db21234's, against at most 4 s in the other rounds.

| Workload, sites | Figure | `baseline` | db21234 |
|---|---|---|---|
| `metro`, 5M | Lag p50 | 126; 55; 983 | 7.3; 7.6; 24 |
| | Lag p99.9 | 2,425; 1,106; 4,620 | 83; 81; 180 |
| | Read p99 | 2.0; 1.7; 602 | 5.5; 1.7; 130 |
| | Import, s | 178; 175; 198 | 16; 16; 30 |
| `metro`, 1M | Lag p50 | 9.2; 9.1; 102 | 7.8; 7.9; 8.1 |
| | Lag p99.9 | 32; 42; 354 | 22; 22; 185 |
| | Read p99 | 1.8; 2.1; 358 | 2.0; 2.0; 2.6 |
| | Import, s | 21; 25; 30 | 3.2; 3.3; 3.1 |
| `tree-hits`, 1M | Lag p50 | 358; 326; 819 | 15; 18; 14 |
| | Lag p99.9 | 553; 532; 1,958 | 44; 52; 219 |
| | Read p99 | 2.2; 2.3; 379 | 4.9; 5.1; 185 |
| `burst` (one burst), 1M | Lag p50 | 13; 13; 105 | 8.8; 8.8; 9.2 |
| | Lag p99.9 | 415; 323; 512 | 216; 217; 199 |
| | Read p99 | 2.6; 3.5; 283 | 1.8; 2.0; 13 |

At 5M sites the median p99.9 lag is 29 times lower, and the import 11 times faster. **Reads are slower** on `tree-hits`,
where their p99 doubled in both uncontended rounds, and in the first round at 5M sites.

The recompute ran on one 8-core, 32 GiB virtual machine, in rotation with the 5M command at commit 6d5f8f4:

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| 6d5f8f4: lag p50, p99.9 | 9.6, 93 | 9.0, 58 | 17, 145 |
| One recompute, the fastest of three | 2,315 | 2,209 | 2,649 |
| The p99.9 lag over one recompute | 4.0% | 2.6% | 5.5% |

It is the filter-Kruskal of PBBS on 8 threads, the fastest of the three static programs that were tried.
It starts from dense ids and 32-bit float costs in memory, and neither stores nor replicates anything.

## One node on 1 to 16 cores

Commit 523b932 on a quiet 32-core AMD EPYC virtual machine: `python3 bench/scale_cores.py`, three seeds. One node has
all roles and 2M sites, and its clients run on other cores. This is the only measurement with one replica.

| Cores | Import, s | A backlog of `metro`, 1,000 updates/s | Batched queries, million/s |
|---|---|---|---|
| 1 | 11.0 to 11.4 | 218 to 279 | 0.93 to 0.97 |
| 2 | 7.5 to 8.2 | 477 to 687 | 1.9 to 2.0 |
| 4 | 6.7 to 6.9 | 840 to 863 | 2.5 to 3.1 |
| 8 | 6.4 to 6.6 | 1,022 to 1,050 | 4.7 to 4.9 |
| 16 | 6.2 to 7.6 | 907 to 971 | 5.8 to 6.7, with today's 8 HTTP threads (3ae5987) |

Updates keep about four cores busy. The tour walk, the sorts, Kruskal's algorithm and the order of an epoch's stages
are serial, and a node's three slots do not run in parallel.

## Interfaces

The rounds of 048f1bb [above](#against-release-5f70cec) also ran `python3 bench/time_interfaces.py --sites 50000 --rows 5000`, with three nodes and graphs of
1,000 and 50,000 sites. The times are the range of three runs' medians, in ms. Bold ones are **slower**: their median is above the release's range, and
more than 10% above its median.

| Interface | Small: rows | 5f70cec | 048f1bb | Large: rows | 5f70cec | 048f1bb |
|---|---|---|---|---|---|---|
| `import` | 10,200 | 42 to 59 | **52 to 70** | 510,000 | 582 to 644 | 626 to 630 |
| `apply` | 2,000 | 29 to 35 | 21 to 24 | 100,000 | 133 to 150 | 131 to 145 |
| `export` | All | 8.6 to 10 | 8.9 to 9.6 | All | 38 to 39 | 35 to 40 |
| CSV updates | 10 | 2.9 to 3.0 | **3.0 to 3.4** | 5,000 | 11 to 12 | 11 to 13 |
| JSON updates | 10 | 2.9 to 3.3 | 3.1 to 3.2 | 5,000 | 12 | **13 to 14** |
| Batched queries | 10 | 0.24 to 0.34 | 0.22 to 0.23 | 5,000 | 3.2 to 4.4 | 4.0 to 4.2 |
| A local path-max query | 1 | 0.21 to 0.28 | 0.20 to 0.21 | 1 | 0.20 to 0.22 | 0.21 to 0.23 |
| A linearizable query | 1 | 0.46 to 0.55 | 0.46 to 0.52 | 1 | 0.45 to 0.50 | 0.50 to 0.57 |
| `import` with new site names and no link ids | 10 | 32 to 35 | 22 to 26 | 5,000 | 54 to 69 | 43 to 53 |
| `import` with known names, gzip | 10 | 26 to 32 | 21 | 5,000 | 50 to 52 | 37 to 45 |
| `export` with names | | | | All | 36 to 41 | 34 to 37 |
| `export` as GeoJSON | | | | All | 141 to 176 | 126 to 139 |
| Python put of rows | 10 | 3.6 to 3.8 | 3.2 to 4.1 | 5,000 | 29 to 37 | 29 to 37 |
| Python put of a DataFrame | 10 | 5.2 | **6.1 to 7.4** | 5,000 | 23 to 31 | 25 to 34 |
| Python put of a NetworkX graph | 10 | 3.9 to 5.3 | 3.6 to 5.7 | 5,000 | 38 to 52 | 38 to 40 |
| Python reprice | 1 | 2.7 to 3.4 | 3.1 to 3.5 | 1 | 2.6 to 3.6 | 3.1 to 3.4 |
| Python batched queries by name | 10 | 0.99 to 1.3 | 1.0 to 1.1 | 5,000 | 28 to 40 | 28 to 30 |
| Python export | | | | All | 137 to 205 | 145 to 157 |
| Python watch, after this many deletes | 10 | 0.93 to 1.4 | 0.70 to 1.1 | 5,000 | 9.3 to 11 | 9.0 to 11 |

They then ran `python3 bench/time_analysis.py graph.csv --runs 300` against three nodes with `metro` of 200,000 sites, after
100,000 generated updates. These answers were not verified.

| Query, ms | 5f70cec | 048f1bb |
|---|---|---|
| Path | 2.0 to 2.5 | 2.0 to 2.5 |
| Details of one tree link | 0.58 to 0.65 | 0.55 to 0.67 |
| Details of 10,000 tree links | 9.6 to 12 | **9.5 to 13** |
| Details of one non-tree link | 0.92 to 0.95 | 0.79 to 0.96 |
| Details of 10,000 non-tree links | 22 to 29 | 14 to 16 |
| Tolerance of one tree link | 1.9 to 2.2 | 1.4 to 1.7 |
| Tolerance of 1,000 tree links | 8.4 to 9.4 | 6.3 to 6.7 |
| The no-ops among the last 10 updates | 0.75 to 0.83 | **1.2 to 1.4** |
| The no-ops among those 100,000 updates | 0.70 to 0.85 | **1.2 to 1.6** |

[The journal](earlier-figures.md#interfaces) has larger inputs, with earlier commits.
[backup.md](../docs/recovery.md#backup) has the times of backup and restore.

## Python package

`python3 bench/time_python_client.py MEASUREMENT` with Python 3.11 and local nodes, on a shared 32-core virtual machine
at a load average of 22 to 53.

| `rates`: one process, three nodes | Per second | Latency p99, ms | Client's cores |
|---|---|---|---|
| 50,000 updates/s and 20,000 queries/s offered together; four runs of 10 s | 49,413 to 49,946; 19,905 to 19,976 | 33 to 196; 37 to 176 | 0.53 to 0.82 |
| Only updates, saturated; three runs of 5 s | 89,000 to 133,000 | | 0.46 to 0.66 |
| Only queries, saturated; three runs of 5 s | 87,000 to 98,000 | | 0.83 to 0.94 |

A stall is the longest time in which a client gets no new version. Each client was given only the endpoint of the node that
fails. The table has the highest of 18 faults, at 3 and 9 nodes and including the leader.

| Stall in ms | Writes | Linearizable reads | Reads at the version floor |
|---|---|---|---|
| `kill` | 302 | 317 | 343 |
| `pause` | 340 | 394 | 333 |
| `partition` from the peers, but not from the client | 328 | 440 | 336 |

## TLS

Commit 1060312 on one idle 8-core machine, alternating, three seeds:
`bench/run.sh metro --sites 500000 --duration 20 --nodes 3 --query-rate 5000`, with and without `--tls`.

| | Plaintext | TLS and tokens |
|---|---|---|
| CPU per node, % of a core | 108, 108, 109 | 112, 111, 112 |
| p99.9 lag | 31, 36, 31 | 39, 35, 39 |
| Read p50 | 0.48, 0.51, 0.47 | 0.62, 0.46, 0.58 |
| Read p99 | 4.0, 4.7, 4.2 | 22, 5.3, 46 |
| Import, s | 3.1, 2.1, 2.0 | 2.1, 2.1, 2.1 |

A handshake takes 2 to 5 ms, so a client that starts at its full rate has a backlog while it opens connections
([journal](tls.md)).

## Faults

Commit 3df6cbd with [the full graph](#the-full-graph), during 62 s of 400,000 `metro` updates/s. The median lag was 160, and the longest
write stall 413. The targets are a stall of 500 and a lag of 1,000.

| Fault, once each | Maximum lag |
|---|---|
| The coordinator is paused for 3 s | 656 |
| The log leader is cut off from all forest nodes | 492 |
| A shard node is killed | 258 |
| The log leader is killed | 649 |
| A cell is killed | 550 |

[The journal](failure-monitor.md) has further faults on one-core nodes, including two stalls above 500 whose fixes have run only on one machine.
Disk faults and recovery times were last measured with [the release](earlier-figures.md#faults).

## The full graph on 12 nodes

`metro` with 40M sites and 408M links, on 12 machines of 8 cores and 32 GiB in the default roles: 9 shard nodes, most of which also hold the log, and 3 forest nodes.
A thirteenth ran the commands of [the method](#method), with `spantree generate metro --sites 40000000 --output - | spantree import - --bulk` as the import.
A round trip between machines took 2.5 to 4 ms. The builds had one more log line per epoch.

The hosts were shared. Under commit d9106cf7 they withheld up to 4 of a forest node's 8 cores for half a minute at a time, which raised those tails.
During the first row it was at most 1.3 cores. The rows of each commit ran after one import, and only the first of them hits the tree as precisely as its workload intends.

| Commit | Load | Seconds | p50 | p99 | p99.9 | Maximum | Read p99 |
|---|---|---|---|---|---|---|---|
| 5776a70a | The planner's, `tree-raises` | 300 | 54 | 117 | 193 | 239 | 6.0 |
| | 350,000 `tree-hits`/s, with 145,000 cuts/s: not quite sustained | 300 | 672 | 1,638 | 1,909 | 2,063 | 44 |
| | 800,000 `tree-hits`/s, twice: drains of 426,000/s and 491,000/s | 12 | 5,767; 3,965 | 10,813; 7,995 | 10,991; 8,159 | 10,991; 8,196 | 102; 90 |
| d9106cf7 | The planner's, `tree-raises` | 90 | 80 | 293 | 367 | 427 | 21 |
| | The planner's, `tree-hits` | 50 | 142 | 446 | 489 | 508 | 22 |
| | The planner's, `metro` | 20 | 53 | 109 | 126 | 139 | 33 |
| | The planner's, `tree-burst` | 24 | 145 | 1,232 | 1,232 | 1,232 | 35 |
| | The planner's, `tree-hits`; a shard node and the coordinator die, and are replaced | 125 | 83 | 297 | 346 | 380 | 35 |

| | Target | Measured | What limits it |
|---|---|---|---|
| p99.9 lag | 100 | **193** at best on `tree-raises` | The lag is about two epochs. An epoch of 1,400 cuts takes 28 ms: search 11, apply and commit 7, transfers 6, other forest stages 4. In the slowest epochs one search or transfer takes 60. |
| Cores of the busiest shard node | 1 | **1.3** at the log leader; the mean is 1.04 | The search, and rebuilds of its index |
| Maximum lag when two nodes die | 500 | 380 | |
| Sustained tree hits/s | 500,000 | **Under 350,000** | The coordinator's cut, plan and apply take 1.5 to 2.2 µs per update |
| Import until healthy, s | 120 | 118; **126** at 5776a70a | Storing about 4M rows/s |
| First write after all nodes restart, s | 25 | **27** after `tree-burst`; **36 to 50** right after an overload | The forest replays the log for 8 to 30 s, and the slots then fetch their labels for 14 s |
| Peak bytes per site | 128 | **144** at the planner's load; **214** in overload | The layers that accumulate during a rebuild |
| Peak bytes per link replica | 96 | 90 at the planner's load; **101** in a drain after a restart | |

The next two sections describe a prototype that scanned all links in each epoch.

## The full graph

Commit 3df6cbd, with one more log line per epoch, on `metro` with 40M sites, 408M links and seed 901. The 64 machines had 8 cores and 32 GiB each, and took
the default roles: 5 log, 51 shard and 8 forest nodes. `spantree generate metro --sites 40000000 --output - | spantree import - --bulk` took 152 s, after which
writes were accepted. The runs followed at once. That commit also had [speculative epochs](speculative-epochs.md), which the product omits.

The machines shared their network with up to 143 others, and each one's tunnel was busy for about 25 ms every 2 s. That raised the tails.

| Load | Seconds | p50 | p99 | p99.9 | Maximum | Read p99 |
|---|---|---|---|---|---|---|
| The planner's, `tree-hits` | 300 | 73 | 147 | 219 | 305 | 16 |
| The planner's, `metro` | 40 | 42 | 85 | 119 | 140 | 23 |
| The planner's, `tree-burst`: bursts visible after 1,961, 825, 1,125 and 914 | 38 | 185 | 1,961 | 1,961 | 1,961 | 19 |
| The planner's, `burst`: four bursts | 37 | 72 | 413 | 413 | 413 | 14 |
| 700,000 `tree-hits`/s: a drain of 513,000/s | 15 | 3,736 | 6,390 | 6,849 | 6,938 | 250 |
| 420,000 `tree-hits`/s: not sustained | 300 | 1,020 | 2,490 | 2,802 | 2,959 | 84 |
| 3,000,000 `metro` updates/s: a drain of 1,800,000/s | 8 | 2,523 | 5,472 | 5,702 | 5,743 | 65 |
| 1,470,000 `metro` updates/s | 300 | 307 | 696 | 872 | 989 | 31 |
| 330,000 `tree-hits`/s | 300 | 549 | 1,368 | 1,647 | 1,859 | 54 |

| Read p99 at 16 shard nodes, half of the reads by default | Seconds | Default | With `min_version` |
|---|---|---|---|
| The planner's load, `tree-hits` | 20 | 153 | 48 |
| The planner's load, `metro` | 15 | 76 | 27 |

| Busiest node | The planner's load, `tree-hits` | 420,000 tree hits/s |
|---|---|---|
| Cores used: shard, forest | 2.8, 1.7 | 1.2, 4.0 |
| Peak bytes per link replica | 75 | 91 |
| Peak bytes per site | 207 | 290 |
| An epoch, ms | 36: search 15, transfers and waits 11, forest stages 9 | 581: forest stages 288, transfers and waits 161, search and merge 131 |

| Target | Result | [Roofline](epoch-roofline.md) |
|---|---|---|
| p99.9 of 100 on every workload without bursts | **missed** | 26 |
| A `tree-burst` visible in 1,000; a `burst` in 250 | **missed** | 230 for the former |
| 500,000 updates/s sustained on every workload; 2,000,000 on `metro` | **missed** | 2,700,000 tree hits/s |
| Read p99 of 50 by default, and 10 for local reads | **missed** | |
| Import in 150 s | **missed** by 2 s | |
| 96 bytes per link replica; 256 per site | met; **missed** at 420,000 tree hits/s | |
| [A stall of 500 and a lag of 1,000 when a node fails](#faults) | met | |

The other workloads have not run at this size.

## The full graph on 8 nodes

The same commit, graph and kind of machine. All 8 nodes hold slots, five also the log and three the forest. The import took 303 s.

| Load | Seconds | p50 | p99 | p99.9 | Maximum | Read p99 |
|---|---|---|---|---|---|---|
| The planner's, `tree-hits`; the target is a p99.9 of 500 | 300 | 238 | 436 | **598** | 681 | 19 |
| The planner's, `metro` | 60 | 50 | 330 | 446 | 469 | 14 |
| 450,000 `tree-hits`/s: a drain of 342,000/s | 15 | 3,195 | 5,210 | 5,308 | 5,369 | 332 |
| 280,000 `tree-hits`/s: not sustained | 300 | 1,401 | 9,110 | 11,403 | 12,373 | 237 |
| 2,000,000 `metro` updates/s: a drain of 1,058,000/s | 8 | 4,456 | 7,373 | 7,668 | 7,702 | 172 |

So 64 nodes drain tree hits 1.5 times as fast as 8; the target is 2.5. Every forest replica still applies every delta.

`spantree plan --update-rate` uses 69% of three earlier drains of the full graph: 354,000 tree hits/s on 15 nodes (commit b5899d3, not verified), and 452,000 tree hits/s
and 1,740,000 `metro` updates/s on 64 (commit a65be4d).

The next three sections describe commits from before release 0.1.0.

## From 8 to 64 nodes

Commit 6087329 with `metro`, 5M sites, and one-core machines in the default roles.

![Rate, lag, bytes and CPU by node count](scaling-nodes.svg)

| Nodes | 8 | 16 | 32 | 64 |
|---|---|---|---|---|
| Shard nodes, forest nodes | 5 (with the log), 3 | 7, 4 | 19, 8 | 43, 16 |
| Sustained updates/s | 100,000 | 200,000 | 325,000 | 325,000 |
| Lag at that rate: p50, maximum | 268, 1,157 | 356, 1,363 | 338, 1,219 | 258, 771 |
| Busiest process at that rate, without the tunnel | shard, 56% | shard, 82% | forest, 49% | forest, 46% |
| Lag at the planner's load, with coalesced queries for 60 s: p50, p99.9 | 82, 303 | 43, 212 | 42, 168 | 39, 100 |
| Bytes per tree delete at the busiest shard node | 65 | 59 | 39 | 37 |
| The same at the busiest forest node | 239 | 283 | 334 | 507 |
| Limit of the rate | The shards' cores, shared with the log | The slowest shard's core | Shards and cells, in turn | The serial stages of an epoch |

The bytes are from 30 s of `tree-deletes` at 40,000 updates/s, which were 27,000 deletes/s. Every cell finds all cuts
and applies every delta, so beyond 32 nodes more shards lower the lag but hardly raise the rate.

| Forest replicas that are queried at once, of the 32 nodes | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Batched queries/s | 275,000 | 564,000 | 1,023,000 | 2,271,000 |

## 1,000 machines

Commit f880992 with `metro` and 5M sites. At most 1,000 machines were available, and one generated the load. The
other 999 ran the same command and took the default roles: 5 log, 956 shard and 38 forest nodes. The cluster was
healthy within 45 s of their start, and the import took 88 s.

During 170 s of the planner's load, ten nodes died for good: six shard nodes, two of which shared slots, two cells,
a coordinator candidate and the log leader. The history checker used ten of the surviving nodes and passed.

| p50 | p99 | p99.9 | Maximum | Read p99 | Most peers of a node afterwards | Busiest process |
|---|---|---|---|---|---|---|
| 78 | 181 | 1,090 | 1,220 | 23 | 42 | A cell, 37% of its core |

With the tunnel, the busiest cells' cores were 95 to 97% used. Every lag above 260 followed the leader's power loss,
which closes no connection: that commit's client waited for its `--attempt-timeout-ms 1000`.

![Lag over time with failures, on the full graph and on 999 nodes](scaling-lag.svg)

The upper plot is the full graph at commit 290ccb6.

[The current failover](write-failover.md) does not wait for that timeout. It has not run on 1,000 machines, but
on 72, which also use hubs (commit de524ec, the planner's load):

| Faults | Seconds | p50 | p99 | p99.9 | Maximum |
|---|---|---|---|---|---|
| Ten nodes die for good, the leader and three forest nodes among them; attempt timeout of 1,000 | 170 | 55 | 174 | 309 | 379 |
| 20 kills and pauses, 9 of the leader; attempt timeout of 2,000. The history checker passed. | 215 | 56 | 254 | 371 | 425 |

## Resizing under load

Commit 1060312 with TLS, 15M links and the planner's load with coalesced queries. The cluster grew from 8 to 16
machines in 62 s and shrank back in 153 s. During the moves it had ten faults: kills, pauses, partitions and power
losses. The history checker passed, and the lag had a p50 of 68, a p99 of 332 and a maximum of 1,368.

With 51M links, growing took 305 s and shrinking 394 s (commit 18241d6).

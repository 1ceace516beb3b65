# Figures from before the second design was complete

The method is that of [the later figures](figures-before-0.2.0.md#method). The figures are of release 0.1.0 (commit b05e39d) unless another commit is named, and the targets
P1 to R3 were the release's. The runs of one graph share an import, and follow 30 s of `tree-deletes`. † marks a run that directly followed its own import.

## Targets

Each row links to its measurements. The share of the roofline compares them with the [bound](#roofline) for these
machines and this design.

| | Target | Result | Share of roofline | Limiting resource |
|---|---|---|---|---|
| [P1](#p1-lag-at-the-planners-load) | p99.9 of 100 on `metro` and `random` | **missed** | 21%, 13% | Round trips and the slowest shard |
| | p99.9 of 500 on every workload | **missed** with bursts, and directly after an import | 3% | An election; then the shards' search |
| | Maximum of 2,000 | met | | |
| [P2](#p2-sustained-rate) | 1,000,000 updates/s on `metro` and `random` | **missed** | 30%, 34% | The serial stages of an epoch |
| | 200,000 updates/s on `tree-hits` | **missed** | 21% | A forest node's core |
| [P3](#p3-bursts) | 400,000 updates visible in 1 s | **missed** | 31% | The leader's bytes, then a cell's core |
| | 400,000 updates/s for 30 s, maximum of 2,000 | met | | |
| [P4](#p4-reads-with-min_version) | Read p99 of 5 ms | **missed** | 9% | Packets at the forest nodes |
| | 500,000 batched queries/s per forest core | **missed** | 3 to 4% | Traffic and layers at a forest node |
| [P5](#p5-one-middle-cut) | Visible in 20 ms | **missed** | 57% | Round trips |
| | At most 1% of the links examined | met | | |
| [P6](#p6-shard-traffic-and-balance) | 5 MB/s per shard node at 50,000 tree deletes/s | met | 71% | A forest node's core |
| | Busiest shard within 1.25 times the mean | met, **except in CPU time** | | Unequal machines |
| [P7](#p7-peak-resident-memory) | 80 bytes per link replica | **missed** on 64 nodes | 38 to 45% | The position index, and a node's fixed memory |
| | 128 bytes per site | **missed** | 18% | Two trees during a rebuild |
| [P8](#p8-import) | Import in 60 s | met on 32 nodes, **missed** on 64 | 61 to 94% on 64 | The log's bytes |
| [P9](#p9-eight-nodes) | The planner's load on 8 nodes | **missed**, unless queries are coalesced | 48% | Packets at the forest nodes |
| [R1](#faults) | One node fails: a stall of 1 s and a lag of 2 s | met, **except for a cut-off leader that the client still reaches** | | The client's attempt timeout |
| [R2](#faults) | An emptied node, and the whole cluster, recover in 60 s | met | | |
| [R3](#faults) | Nothing lost, repeated, wrong or backwards | met | | |

## P1: lag at the planner's load

Commit 86a55a0 with seed 2291 and the default attempt timeout:

| Workload (graph) | Seconds | p50 | p99 | p99.9 | Maximum |
|---|---|---|---|---|---|
| `tree-hits` (`metro`) † | 300 | 94 | 223 | 860 | 1,113 |
| `metro`, directly afterwards | 300 | 39 | 81 | 110 | 151 |

Every lag above 300 was in the first 10 s, in which the log elected another leader. The busiest process is that of a forest node:
32% of its core on `metro` and 55% on `tree-hits`, without the tunnel. An epoch of `tree-hits` takes 51 ms: 15 to search, 15 in transfers and waits,
10 to apply and commit, and 7 to plan.

The other workloads have run for this long only with the release:

| Workload (graph) | Seconds | p50 | p99 | p99.9 | Maximum | Tree changes/s |
|---|---|---|---|---|---|---|
| `random` | 300 | 53 | 139 | 185 | 224 | 20,300 |
| `tree-hits` (`random`) | 300 | 134 | 289 | 346 | 422 | 97,200 |
| `middle-cuts` (`random`) † | 300 | 40 | 89 | 219 | 456 | 3,600 |
| `middle-cuts` (`clusters`), 55 nodes † | 300 | 48 | 109 | 369 | 578 | 2,800 |
| `hubs`, 55 nodes † | 300 | 42 | 109 | 352 | 557 | 13,300 |
| `burst`, all updates | 300 | 89 | 979 | 1,104 | 1,104 | 27,400 |
| `burst`, without the bursts' own | 300 | 54 | 510 | 713 | 831 | |

In the two runs on 55 nodes, every lag above 250 was in the first 3 s.

## P2: sustained rate

With `--update-rate R --writers 8 --batch-interval-ms 40 --query-rate 2000 --attempt-timeout-ms 4000`. Rates rose in
15 s trials until one had a lag above 1.2 s, and the previous rate then ran for 300 s. If its lag exceeded 2 s, one lower
rate ran.

| Workload | Updates/s | p50 | p99 | p99.9 | Maximum |
|---|---|---|---|---|---|
| `metro` | 350,000 | 202 | 561 | 885 | 1,092 |
| | 400,000: not sustained | 420 | 1,491 | 2,081 | 2,404 |
| `random` | 400,000 | 299 | 795 | 1,081 | 1,324 |
| `tree-hits` (`random`) | 115,000 | 313 | 959 | 1,679 | 1,975 |
| | 150,000: not sustained | 8,716 | 18,870 | 20,578 | 21,638 |

## P3: bursts

Workload `burst`, on top of the planner's load.

| Load | Options | Result |
|---|---|---|
| 400,000 updates at once, 30 times | | 28 bursts were visible within 1 s, the fastest in 593. P1 has the slowest. |
| 400,000 more updates/s | `--burst-period 1 --duration 30` | p50 582, p99 1,028, maximum 1,094 |

## P4: reads with `min_version`

| Load | p50 | p99 | p99.9 |
|---|---|---|---|
| The planner's load on `metro` (commit 86a55a0) | 2.5 | 14 | 32 |
| With bursts | 3.7 | 24 | 44 |
| The planner's load on `tree-hits` (commit 86a55a0) † | 3.4 | 37 | 93 |
| 350,000 updates/s and 2,000 queries/s | 2.8 | 22 | 61 |
| Idle, with 4,000 queries/s † | 2.2 | 7.0 | 24 |
| The planner's load from four machines, `--sticky-reads`, 40 s (commit 6d5f8f4) | 5.7 to 13 | 144 to 360 | 725 to 1,098 |

A sticky reader cannot leave a replica that is slow.

Each of four forest nodes answered 285,000 to 434,000 batched queries/s after 27 minutes of load
(`--endpoints NODE --update-rate 0 --query-batch-size 1000 --query-rate 800000 --readers 4 --duration 5`).
The process gets about 40% of such a core, and the traffic takes most of the rest. Queries are also slower while the
forest has large layers ([journal](batched-queries.md)).

## P5: one middle cut

`spantree bench single-cuts $W --update-rate 4 --query-rate 4000 --duration 32` †. The 64 deletes had 22M crossing
links each, and were visible after 26 ms at the median and 68 at most. They examined 0.39% of the links.
[The journal](idle-latency.md) has the profile.

The cost of one tree delete in one of 16 slots, as mean µs and mean links examined, on a shared 32-core machine
(commit f676ea1, `shard_benchmark --single-cuts --epochs 200 --sites N --workload W --topology T`):

| Cut (W, T) | 5M links | 50M links | 200M links |
|---|---|---|---|
| Dense, in the middle (`middle-cuts`, `random`) | 87; 3,019 | 280; 9,411 | 401; 17,218 |
| In the middle (`middle-cuts`, `metro`) | 83; 2,267 | 159; 7,781 | 254; 13,464 |
| Sparse (`tree-hits`, `metro`) | 36; 110 | 59; 223 | 81; 175 |
| Sparse, in the middle (`middle-cuts`, `clusters`) | 94; 5,375 | 1,532; 227,048 | 2,665; 149,360 |

The worst cut of `clusters` examined 48% of its slot, in 12 ms.

## P6: shard traffic and balance

`tree-deletes --graph random --update-rate 100000 --duration 30 --writers 4 --batch-interval-ms 20 --query-rate 2000`
gave 52,300 cuts/s, with a maximum lag of 1,049. The busiest shard node received and sent 2.3 MB/s.

On `hubs` the busiest shard node had 1.11 times the mean traffic and examined 1.22 times the mean number of
links. Its CPU time was 1.43 times the mean; on `metro`, which has no such hubs, it was 1.52.

## P7: peak resident memory

In bytes, for the whole process since its start, which includes the import and the earlier runs: mean of the nodes,
and largest.

| After | Per link replica | Per site on a forest node |
|---|---|---|
| `tree-hits` (`metro`), then `metro` (commit 86a55a0) | 92, 96 | 232, 245 |
| `tree-hits` (`random`), then `random` | 87, 90 | 234, 284 |
| Then the overload of P2, and P6 | 96, 104 | 294, 332 |
| `hubs` | 81, 84 | 191, 199 |
| `metro` at 100,000 updates/s on 8 nodes (commit 6087329) | 79, 79 | 209, 210 |

A shard node of the 64 has only 3.6M link replicas, so its fixed memory counts for more than on 8 nodes. A forest
replica holds two trees of 67 bytes per site while it rebuilds one, and 20 bytes per site of history. Rebuilding
in place lowered the peak of the forest alone to 115, but stopped reads for up to 0.8 s
([journal](forest-memory.md)).

## P8: import

From the start of `spantree import` to the first answer, with a shard node as the first endpoint. Writes resume when
the slots have reloaded, 6 to 12 s later.

| Nodes | Graph | Seconds |
|---|---|---|
| 32 | `metro` | 58 |
| 55 | `clusters`; `hubs` (58M links) | 81; 87 |
| 64 | `metro`; `random`, twice | 71; 108, 110 |

With three log members the leader moves each byte three times instead of five.

## P9: eight nodes

Commit 6087329, `metro`, in the default roles: five nodes with a log member and a shard each, and three forest nodes.

| Queries | Options | p50 | p99.9 | Maximum | Queries answered/s |
|---|---|---|---|---|---|
| Coalesced, 60 s | `--sticky-reads --coalesce-reads 1` | 82 | 303 | 362 | 19,999 of 20,000 |
| One per request, 30 s | `--sticky-reads` | 285 | 1,393 | 1,415 | 11,986 of 20,000 |

A coalescing client sends the queries that wait for its connection in one request.

## Roofline

Bounds per update. Cache lines and instructions are counted from the code, since the machines have no hardware
counters. A cache line costs 6.4 ns, a network hop 1 ms and an fsync 1 ms. The measured times are wall time on the
busiest node of commit 6087329 at 325,000 `metro` updates/s, and come from the [stage metrics](../docs/architecture.md#stage-metrics).

| Stage | Runs on | Work per update | Hops and fsyncs per epoch | Bound, ns | Measured, ns |
|---|---|---|---|---|---|
| Log | leader | 89 bytes: the update and its delta, to each follower and the coordinator | 4 and 1 | 850 | 549 in the process, without the tunnel |
| Finding cuts | each cell | 3.6 cache lines | 1 | 23 | 195 |
| Routing and labels | each cell | about 2 cache lines | 1 | 13 | 111 |
| Cut search | each primary | per link of the slot, in a large epoch: 24 bytes and 48 instructions | 1 | 105 | 564 |
| Filter (path maxima) | a quarter on each cell | 14 cache lines | | 22 | 288 |
| Merge | cells, coordinator | One pass over the sorted certificates | 1 | | 57 |
| Swap (cycle rule, delta) | coordinator | 3.2 cache lines | 4 and 1, to commit | 20 | 169 |
| Splice (apply) | each forest replica | 6 cache lines, and 14 in the background | | 38 | 686 |
| Read, per query | one forest replica | 2 packets; about 14 cache lines | 2 | 120,000 single, 90 batched | |

On one uncontended core of a 32-core machine, finding cuts, filter, swap and splice take 150, 480, 200 and 335 ns.

| Target | Bound | Derivation |
|---|---|---|
| P1 | 24 ms | The write (5 ms), the epoch in progress and the update's own (9 ms each), and the answer |
| P2 | 1,180,000/s on `metro`; 540,000/s on `tree-hits` | 105 MB/s over 89 or 196 bytes at the leader |
| P3 | 340 ms | A burst moves 36 MB through the leader |
| P4 | 2 ms | One round trip |
| P5 | 15 ms | As P1, without an epoch in progress |
| P6 | 9 bytes per tree change | Six tour positions of 24 bits per swap, for the splice and the fragments |
| P7 | 40 bytes per link, 52 per site | Ids, cost and tour positions, without any index |
| P8 | 67 s | 51M puts of 27.6 bytes, through the leader five times |
| P9 | 25,000 single queries/s | Three forest cores at 120 µs |

So with four followers, P8 needs a leader on a machine that is faster than the typical one.

## Against release 0.1.0

Three rounds with a new seed per run, on a 32-core AMD EPYC virtual machine that ran only three nodes and the load generator.
The release is commit d2b9344, and alternated with the other commit.

- `bench/run.sh metro --sites 2000000 --duration 12`
- `bench/run.sh tree-hits --sites 2000000 --duration 10`, and for the overload
  `--second-run '--update-rate 600000 --duration 3 --attempt-timeout-ms 2000'`

| Workload, commit | Figure | 0.1.0 | That commit |
|---|---|---|---|
| `metro`, f861e99 plus 6f95f6e | Lag p50 | 7.0; 6.8; 6.8 | 7.0; 7.5; 7.2 |
| | Lag p99.9 | 31; 74; 69 | 24; 95; 77 |
| | Acknowledgement p50 | 4.2; 4.2; 4.1 | **7.1; 7.7; 7.4** |
| | Read p99 | 3.0; 1.8; 1.8 | 3.8; 2.0; 1.6 |
| | CPU per node, % of a core | 130; 125; 120 | **144; 149; 137** |
| `tree-hits`, 2f73038 | Lag p50 | 23; 24; 22 | 29; 24; 25 |
| | Lag p99.9 | 99; 96; 97 | 117; 97; 122 |
| | Acknowledgement p50 | 8.7; 9.0; 8.6 | **29; 24; 25** |
| | Read p99 | 5.5; 7.1; 6.1 | **31; 11; 11** |
| | CPU per node, % of a core | 259; 258; 268 | **607; 661; 663** |
| Overload, 2f73038 | 1,000 updates/s | 391; 404; 397 | 514; 524; 497 |
| | Lag p99.9 | 1,745; 1,917; 1,982 | 901; 729; 938 |
| | Read p99 | 7.2; 79; 7.2 | **70; 66; 100** |

The overload's rate is 30% higher. An acknowledgement takes as long as the lag, since it waits for its epoch.
**At the planner's load, `tree-hits` takes 2.5 times the CPU time and has slower reads, with no lower lag.** 6f95f6e does not
change that: with it, the read p99 was 33 to 48. [The journal](release-comparison.md) has those runs, and the host's contention.

## Faults

Five runs of `metro` had 108 faults, aimed in turn at the log leader, the coordinator and nodes of each role.
The [history checker](../docs/testing.md#the-history-checker) passed on all five, and the final trees were exact. One record first failed because
a fault was mislabelled; [the journal](fault-runs.md) has that, and every other run.

| Nodes | Load | `--attempt-timeout-ms` | Seconds | Faults |
|---|---|---|---|---|
| 64 | The planner's; in the first run a burst of 400,000 every 120 s | 2,000 | 590, 100 | 33, 2 |
| 32 | The planner's. The four read replicas were saturated, and answered 18,500 queries/s. | 2,000 | 580 | 45 |
| 32 | 325,000 updates/s, with the options of P2 | 4,000 | 395, 300 | 18, 10 |

Each cell is the worst *stall*, the longest delay of an acknowledgement, and the maximum lag. Most faults lasted 2 to 5 s.

| Fault | Count | The planner's load | Count | 325,000 updates/s |
|---|---|---|---|---|
| Kill | 7 | 350, 470 | 2 | 1,120, 1,190 |
| SIGTERM | 7 | 150, 420 | 2 | 1,470, 1,470 |
| Pause | 7 | 320, 420 | 2 | 1,340, 1,380 |
| Power loss | 6 | 420, 540 | 3 | 810, 1,010 |
| Partition of one node, in one or both directions | 3 | 400, 490 | 2 | 1,390, 1,480 |
| **Partition of the leader, which the client still reaches** | 1 | **1,900, 2,020** | | |
| Emptied disk | 7 | 420, 520 | 2 | 1,400, 1,470 |
| Rolled-back disk | 7 | 350, 450 | 2 | 1,920, 2,000 |
| Flipped bits; once during a burst | 7 | 700, 740 | 2 | 2,020, 2,260 |
| Full disk; once during a burst | 7 | 820, 820 | 2 | 1,260, 1,370 |
| Failing syncs | 7 | 420, 470 | 2 | 1,070, 1,170 |
| Clock a day off | 7 | 90, 190 | 2 | 1,170, 1,250 |
| Slow disk; lost, repeated and reordered packets | 2 | 70, 90 | 2 | 770, 980 |
| An emptied forest node on a 10 MiB/s disk, during a burst | 1 | 830, 840 | | |
| Only one log member reaches the others | 1 | 850, 970 | | |
| All forest nodes paused for 4 s | 1 | 3,920, 4,360 | 1 | 6,160, 6,290 |
| No log majority, for 6 and 4 s | 1 | 6,200, 6,420 | 1 | 6,780, 6,910 |
| All nodes lose power for 3 s | 1 | 23,750, 24,570 | 1 | 30,600, 30,730 |

A client leaves a silent node after 250 ms. A cut-off leader still answers its liveness probes, so a client that writes
to it waits for a refusal or for its attempt timeout. That defaults to 300 ms in `bench` and 400 in the C++ client; only
2,000 was measured. The [Python package](figures-before-0.2.0.md#python-package) detects such a leader.

| Seconds until every node is ready | The planner's load | 325,000 updates/s |
|---|---|---|
| After one node is killed | 10 | 18 |
| After one disk is emptied | 7.5; 45 on the 10 MiB/s disk | 15 |
| After all nodes lose power | 24 | 36 |

The [simulator](../docs/testing.md#the-simulator) passes seeds 1 to 100,000, and seeds 1 to 5,000 with each of `--bulk`, `--resize`
and both. The tests catch all 37 of their planted bugs (`tests/mutations/mutate.py simulate`).

## The full graph

Commit 758bd78 with `metro`, 40M sites, 408M links and seed 814. The 64 machines had 8 cores and 32 GiB each, and took
the default roles: 5 log, 51 shard and 8 forest nodes. One more machine generated the load.
`spantree generate metro --sites 40000000 --output - | spantree import - --bulk` took 188 s to the first answer, and the
cluster was healthy 42 s later. The runs followed at once, in this order.

| Load | Seconds | p50 | p99 | p99.9 | Maximum | Read p99 |
|---|---|---|---|---|---|---|
| The planner's, `tree-hits` | 60 | 69 | 578 | 811 | 869 | 14 |
| The planner's, `metro` | 45 | 37 | 67 | 97 | 113 | 6.7 |
| The planner's, `tree-burst`: four bursts of 400,000 | 42 | 176 | 1,973 | 1,973 | 1,973 | 17 |
| 600,000 `tree-hits`/s, with the options of P2: an overload, drained at 247,000/s | 12 | 9,568 | 18,612 | 19,242 | 19,242 | 254 |
| 170,000 `tree-hits`/s, likewise | 300 | 173 | 375 | 477 | 571 | 21 |

In the first run, every lag above 180 was in the first 27 s.

| Busiest node | The planner's load, `tree-hits` | 170,000 updates/s, after the overload |
|---|---|---|
| Cores used: shard, forest | 2.2, 1.6 | 1.6, 2.2 |
| Peak bytes per link replica | 95 | 100 |
| Peak bytes per site | 164 | 219 |

In the overload an epoch of 288,000 updates took 1,130 ms: 294 to plan, 283 to apply and commit, 290 in waits and
transfers to and from the cells, 70 to find the cuts, and 191 to search and merge.

| Target | Result |
|---|---|
| p99.9 of 100 on every workload without bursts | **missed** on `tree-hits`; `metro` met it in a short run |
| A `tree-burst` visible in 1,000 | **missed** |
| 500,000 updates/s on every workload, within a lag of 2,000 | **missed** |
| Read p99 of 10 with `min_version` | met on `metro` only |
| Import in 150 s | **missed** |
| 96 bytes per link replica; 256 per site | **missed**; met |

The other workloads have not run at this size.

## Resizing under load

Commit 1060312 with TLS, 15M links and the planner's load with coalesced queries. The cluster grew from 8 to 16
machines in 62 s and shrank back in 153 s. During the moves it had ten faults: kills, pauses, partitions and power
losses. The history checker passed, and the lag had a p50 of 68, a p99 of 332 and a maximum of 1,368.

With 51M links, growing took 305 s and shrinking 394 s (commit 18241d6).

## The epoch rewrite against release 0.1.0

Release 0.1.0 (d2b9344) alternated with commit 799c069, in three rounds with a new seed per run, on a 32-core AMD EPYC virtual machine that ran only
three nodes and the load generator: `bench/run.sh tree-hits --sites 2000000 --duration 10 --second-run '--update-rate 900000 --duration 3 --attempt-timeout-ms 4000'`.

| Load | Figure | 0.1.0 | 799c069 |
|---|---|---|---|
| Import | Seconds | 7.5; 5.5; 6.4 | 5.0; 5.2; 5.0 |
| The planner's | Lag p50 | 23; 22; 22 | 24; 24; 24 |
| | Lag p99.9 | 78; 95; 85 | 81; 66; 84 |
| | Read p99 | 5.1; 6.4; 5.0 | **27; 10; 17** |
| | CPU per node, % of a core | 251; 250; 250 | **664; 639; 632** |
| Overload | Drain, 1,000 updates/s | 447; 419; 433 | 646; 644; 641 |
| | Lag p99.9 | 3,506; 3,649; 3,719 | 1,343; 1,360; 1,376 |
| | Read p99 | 6.9; 28; 10 | **94; 62; 67** |

The drain is 48% faster. **At the planner's load, `tree-hits` takes 2.6 times the CPU time and has slower reads, with no lower lag.**
[The journal](release-comparison.md) weighs that.

## Interfaces

`python3 bench/time_interfaces.py` on an otherwise idle 32-core AMD EPYC virtual machine, with three nodes and graphs of
1,000 and 500,000 sites. Release 0.1.0 and commit 2f73038 ran alternately. The times are the range of three runs' medians, in ms.
The host was contended during one run of 2f73038, which gave most of its upper bounds.

| Interface | Small: rows | 0.1.0 | 2f73038 | Large: rows | 0.1.0 | 2f73038 |
|---|---|---|---|---|---|---|
| `import` | 10,200 | 34 to 39 | 47 to 63 | 5,100,000 | 1,491 to 1,651 | 1,465 to 1,580 |
| `apply` | 2,000 | 23 to 28 | 25 to 33 | 1,000,000 | 972 to 1,089 | 819 to 1,808 |
| `export` | 1,010 | 6.9 to 7.2 | 8.4 to 11 | 504,700 | 199 to 218 | 192 to 348 |
| CSV updates | 10 | 1.1 to 1.2 | 2.8 to 3.3 | 100,000 | 90 to 99 | 87 to 126 |
| JSON updates | 10 | 1.1 to 1.2 | 2.6 to 3.4 | 100,000 | 92 to 104 | 86 to 140 |
| Batched queries | 10 | 0.22 to 0.25 | 0.23 to 0.35 | 100,000 | 45 to 51 | 49 to 73 |
| A single local query | 1 | 0.19 to 0.22 | 0.19 to 0.28 | 1 | 0.19 to 0.22 | 0.18 to 0.30 |
| A linearizable query | 1 | 0.44 to 0.49 | 0.50 to 0.63 | 1 | 0.47 | 0.46 to 0.70 |
| `import` with new site names and no link ids | 10 | 27 to 30 | 33 to 54 | 100,000 | 394 to 431 | 434 to 569 |
| `import` with known names, gzip | 10 | 23 to 26 | 29 to 46 | 100,000 | 264 to 287 | 312 to 342 |
| `export` with names | | | | 553,700 | 270 to 322 | 310 to 339 |
| `export` as GeoJSON | | | | 553,700 | 1,708 to 1,870 | 1,745 to 2,290 |
| Python put of rows | 10 | 2.3 to 2.7 | 3.0 to 6.0 | 100,000 | 450 to 461 | 415 to 601 |
| Python put of a DataFrame | 10 | 2.4 to 3.1 | 3.3 to 4.0 | 100,000 | 391 to 438 | 402 to 510 |
| Python put of a NetworkX graph | 10 | 2.4 to 2.7 | 4.7 to 6.7 | 100,000 | 615 to 731 | 732 to 1,040 |
| Python batched queries by name | 10 | 0.48 to 0.71 | 1.2 to 1.4 | 100,000 | 950 to 993 | 904 to 1,232 |
| Python export | | | | 553,700 | 1,721 to 1,770 | 1,759 to 2,146 |
| Python watch, after this many deletes | 10 | 0.73 to 1.0 | 0.76 to 0.83 | 100,000 | 134 to 203 | 121 to 203 |

**Small requests and commands are slower** than in 0.1.0. A write waits for its epoch, and Python's reads are linearizable by default.

`python3 bench/time_analysis.py graph.csv` with commit db21234 on such a machine, three times against nine local nodes, after
100,000 generated `metro` updates:

| Query | 10,200 links, ms | 10.2M links, ms |
|---|---|---|
| Path, of about 70 and 5,400 links | 0.9 to 1.1 | 5.9 to 6.3 |
| Details of one non-tree link | 1.5 to 2.0 | 1.8 to 2.6 |
| Details of 10,000 non-tree links | 16 to 19 | 22 to 25 |
| Tolerance of one tree link | 1.6 to 2.3 | 3.1 to 3.4 |
| Tolerance of 1,000 tree links | 4.2 to 6.1 | 22 to 26 |
| The no-ops among those 100,000 updates | 1.0 to 1.1 | 1.0 to 1.4 |

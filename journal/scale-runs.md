# The large runs

[figures-before-0.2.0.md](figures-before-0.2.0.md) has the results. This entry has what went wrong, and what each miss was traced to.

## The full graph

- The import worked at the first attempt, at 1.08M rows/s during its first bulk run.
- At the planner's load the lag rose from about 80 to 200-260 ms every 65 s, and the read latency with it. That put
  the cause on the forest nodes. [rebuild-stalls.md](rebuild-stalls.md) has the profile and three changes, which came
  after these runs and have not been measured at this size on separate machines.
- **A short trial misled again.** 500,000 updates/s had a maximum lag of 1,640 ms over 20 s, and 4,146 ms over 300 s.
  An epoch of 349,000 updates took 147 ms to advance the slowest shard, 130 to search it, 118 to apply, 61 to plan,
  52 to find cuts and 44 to classify.
- A run at 350,000 updates/s was lost after 30 s: a file left by an earlier attempt made it look finished, and its
  machines were released.

## From 8 to 64 nodes

- The rate ladder stops at the first 15 s trial above 1.2 s, which understates 64 nodes: 325,000 updates/s had a maximum
  of only 771 ms. So 425,000 was tried for 300 s. It lost a forest machine, the replica moved to a shard node, and the lag
  then reached 36 s. It was not traced; [cell-choice.md](cell-choice.md#a-lost-cell) has the possible causes.
- The first measurement of reads was unusable, because most generators missed their common start time.

## Resizing

The first run, with 51M links, **failed the history checker** with five refused reads. They were half-open connections
that the recorder could not recognize under TLS ([test-changes.md](test-changes.md)). It had no wrong answer, and a maximum
lag of 1,652 ms. The repeat had the corrected recorder, a later build and the same ten faults, but only 15M links, so
that it was shorter.

A paused log member stalled the generator's writes for 1.2 to 1.4 s in both runs, with an attempt timeout of 1 s. The
checker's clients stalled for 0.5 s.

## 1,000 machines

- The rehearsals were the simulator, 200 processes on one machine, and 96 processes on 32 machines. Before the run, a
  review found that founding would have livelocked ([review-of-membership.md](review-of-membership.md)).
- The 96 processes at first formed no cluster, because a seed without a port takes the node's own peer port.
- The estimates were an import of 130 to 250 s and a median lag of 100 to 150 ms. Both were pessimistic: 88 s and 78 ms.
- The p99.9 of 170 s is decided by any stall over 170 ms, so one leader failure sets it. The generator's attempt timeout
  had been raised from 300 to 1,000 ms for fear of slow first packets, and the stall was that long. The default was not tried.
- The killed coordinator candidate had coordinated when the run began. The lag did not rise, so it probably no longer did.
- A warm-up of 15 s without faults had a p99.9 of 436 ms, all in its first seconds.

## The release (b05e39d)

- **The full graph at 500,000 updates/s** had a p50 of 684 and a maximum of 2,021 ms, against 1,417 and 4,146 at 290ccb6.
  The rebuild changes and the larger epochs both lie between those runs, and the machines differed, so neither has its own
  gain at this size. The run was not repeated to get under 2 s; 450,000 ran instead.
- The planner's load was slower there than at 290ccb6: a p99.9 of 231 against 195 ms, and an import of 585 against 456 s.
  The importing machine computed the initial tree at the same time, and a pipe now checks its link ids. Neither was isolated.
- **Short trials misled twice more**: `metro` at 400,000 updates/s had a maximum of 959 ms over 15 s and 2,404 over 300 s, and
  `tree-hits` at 150,000 had 1,185 and 21,638.
- Against 6087329, one run each on other machines: `metro` 112 against 120 ms at p99.9, `random` 185 against 156, `tree-hits`
  440 and 346 against 387 and 397. The sustained rates had been 325,000, 325,000 and 100,000.
- `hubs` and `middle-cuts` on `clusters` had a p99.9 of 352 and 369 ms, against 157 and 101 at 6d5f8f4. Both had a stall in
  their first 3 s, which followed the import. It was not traced, and may be a regression.
- The curves from 8 to 64 nodes and the 1,000 machines were not repeated.

## The full graph on 64 nodes of 8 cores (758bd78)

The release had run on 58 machines of one core and 6 of four, and only with `metro` and `burst`: a p99.9 of 231 ms, 450,000 updates/s,
a maximum of 949 ms with bursts and three killed nodes, and peaks of 79 bytes per link replica and 198 per site. The machines
differ, so the two runs are no comparison of the code. [figures-before-0.2.0.md](figures-before-0.2.0.md#the-full-graph) has the new figures.

- **The rehearsal misled.** With 10M sites on 21 nodes, slots of the same size drained 493,000 tree hits/s
  ([shard-exchange.md](shard-exchange.md)). The full graph drained half of that. Planning took 1.0 µs per update instead of 0.33,
  and the search itself was 46 ms of 1,130. The rehearsal had one cell and a quarter of the sites; neither cause was isolated.
- 170,000/s was chosen as 70% of the drain rate. Its maximum lag of 571 ms leaves room, but no higher rate ran.
- **The first 27 s after the import** had repeated lags of 340 to 870 ms, and the next 33 s none above 180. The cause was not traced.
- At the planner's load, an epoch of 1,730 cuts made each shard examine about 9M links, so the stores chose the full scan. That
  takes 12 ms of an epoch's 41, and 1.7 cores per shard node.
- The peak of 100 bytes per link replica exceeded the 80 that `spantree plan` assumed. It now assumes 100.

## 5M sites on 64 nodes of one core (2f73038 and 86a55a0)

Lags are p50, p99, p99.9 and maximum. The release's runs followed 30 s of other load; these began with `tree-hits` as soon as the import had ended.

| | Release | 2f73038 | 86a55a0, 300 s |
|---|---|---|---|
| Import until healthy, s | 77 to 83 | 114 | 91 |
| `tree-hits` | 128, 270, 440, 653 | 145, 766, 950, 974 (25 s) | 94, 223, 860, 1,113 |
| `metro` | 44, 87, 112, 157 | 44, 90, 106, 118 (25 s) | 39, 81, 110, 151 |
| `tree-burst`, maximum | | 4,024 | |
| `tree-hits` in overload, updates/s | 124,000 | 156,000 | |

**The first seconds decide the p99.9.** In the last run the followers elected another leader 2 s after the load began, 9 s after the import
had been applied. It was no transfer of the leadership, and why the leader fell silent is not known. After the first 10 s the maximum was 299 ms.
The leader also exchanged cells 26 times in those ten minutes, so that choice is still unstable.

## The full graph with the second design (a65be4d and 3df6cbd)

| 64 nodes of 8 cores, other machines each time | 758bd78 | a65be4d | 3df6cbd |
|---|---|---|---|
| Import until healthy, s | 230 | 182 | 153 |
| `tree-hits` at the planner's load: p50, p99.9 | 69, 811 | 77, 319 | 73, 219 |
| Drain of tree hits; of `metro`, 1,000/s | 247 | 452; 1,743 | 513; 1,800 |
| Slowest `tree-burst` | 1,973 | 2,666 | 1,961 |

A trace of every epoch showed:

- At a65be4d half of the small epochs hedged, and the standby's search then delayed its node's primary by 25 to 55 ms. With the adaptive delay 2% hedge.
  Single waits of 57 to 87 ms for a busy shard remain, and their cause was not found. One slow shard node was the last in about 30% of the epochs in both runs.
- The first `tree-burst` spends 945 ms in three Borůvka merges, and the third burst 140. First use of their connections or of fresh memory is the
  guess; it was not tested.
- In overload the forest stages are half of an epoch. On 15 nodes, two thirds of the coordinator thread's time was serial: clearing fresh pages,
  copies, and the union-find of the cycle rule (25 ms of 383).

**Running four clusters on one network was a mistake.** With 207 machines, every tunnel was busy for about 25 ms every 2 s, all at once. Two independent
clusters of one-core nodes had lags of 170 to 280 ms at the same instants. On those, at 3df6cbd (p50, p99.9):

| Workload | Seconds | First cluster | Second cluster |
|---|---|---|---|
| `tree-hits` | 300; 38 on `random` | 254, 1,155, with [a slow cell](cell-choice.md) | 205, 569 |
| `metro`, during which that cell was paused to move its job; `random` | 300; 60 | 61, 285 | 67, 266 |
| `tree-burst`; `burst`, maximum | 58 | 3,902; 752 | |
| Drains of `tree-hits` and `metro`, 1,000/s | | 160; 442 | |
| 130,000 tree hits/s; 360,000 `metro` updates/s, maximum | 300 | 4,966; 3,280 | |

After those overloads a forest node's peak was 531 bytes per site, 2.5 GiB of its 4.

The second cluster also ran `repeat_reads.py` for 20 s per kind, beside `metro`. The maximum lags were 258 and 228 without reads, 313 with tolerances,
and 217 to 259 with details, batches, site lists, both exports, watches and what-if. The tunnel's peaks hide any smaller effect. What-if requests of 100,000
tree changes took 2.8 to 3.7 s there over HTTP, and one from Python 16 s, which was not traced.

## The full graph on 12 nodes with the range index

**The question.** Three nodes with 5M sites fit on one machine; 400M links in three replicas do not. What are the lag, the shards' CPU,
the drain rate, the import time and the restart time of the full graph on 12 nodes of 8 cores, and which stage decides the slowest epochs there?

The second run asks whether the paced jobs and the rarer merge among slots have removed the slow state, and what overlapped epochs gain when each role has its own cores.
The third asks for the 5-minute lag and sustained rate, and alternates drains with and without the overlap, each after a restart.

Each run had other machines and another seed, and was verified. Lags are p50 and p99.9.

| | 02b1a6a | d9106cf7 | 5776a70a |
|---|---|---|---|
| Import until healthy, s | 276, in three bulk runs | 118 | 126 |
| `tree-raises` | 189, 897 (90 s) | 80, 367 (90 s) | 54, 193 (300 s) |
| `tree-hits`; `metro` | 196, 1,012; 49, 152 | 142, 489; 53, 126 | |
| `tree-burst`, maximum | 3,030 | 1,232 | |
| First write after a restart, s | 59 | 27 | 43, 50, 36, 46 |
| Peak bytes per site at the planner's load | 221 | 146 | 144 |

**A wrong guess.** In the first run the epochs took 30 ms for 13 s, and 90 to 400 ms from then on. That looked like a deeper splice stack, and the profile's thread
names suggested a serial search. Neither was the cause: the pool's threads inherit their creator's name, and `/proc/stat` showed that the slow periods of both first runs
were those in which a host withheld 2 to 4 of a node's cores. The merge among the slots then made every slot wait for that node. So the columns differ by their
hosts as well as by their code, and a run should record the steal time.

An epoch takes its fixed time over 1 - c / 20 µs, where c is the time per update and 20 µs the interval between updates. Without steal c is 9 to 13 µs. A node that is
half as fast therefore multiplies the lag, and three forest nodes are all cells, so none can be left out.

In the third run the host withheld little. Its slowest epochs are runs of three to five in which the search takes 40 to 60 ms instead of 10, and single transfers of
60 to 110 ms. Neither was traced. The restarts of that run each followed an overload, and the forest's replay took 8 to 30 s.
[overlapped-epochs.md](overlapped-epochs.md) has its drains.

## The national graph, 64 nodes and 1,000 nodes

**The questions.** None of these fits on one machine.

- 115M sites and 1.17B links in three replicas need about 400 GB. Do they import into 32 nodes in three zones, what is the lag at three times the planner's load,
  how long does the repricing of a tenth take, and does a forest replica stay within 32 GiB meanwhile?
- Does the range index also lower the lag of the full graph on 64 nodes, where it has many small slots, and what limits the rate there?
- One machine holds about 200 processes. Do 1,000 nodes still found a cluster, and what is the lag when ten die?

A further question followed from those runs, whose lags were higher than earlier ones: is that the hosts or the code? Only two commits that alternate on the same 12 machines can tell.

[The manual](../docs/performance.md) has the results, except [those of 12 nodes](#release-020-on-12-nodes). The hosts were busier than in the earlier runs, and `/proc/stat` was sampled on every node.

### The national graph (b07a6beb)

- The first import ran at 1.2M rows/s, because the client's host withheld 3 of its 8 cores. It was started again from another machine, and ran at 1.8M rows/s
  and later at 0.9M. Log members then lost up to 2 cores each.
- The disk ended the first bulk run after 769M puts, as designed. [The second ended after 14.5M](bug-bulk-run-ends-while-puts-await-memory.md), which wasted about 100 s.
- An epoch of 82,000 tree hits took 550 ms: search 138, merge among the slots 70, cut 52, plan 136, apply and commit 92, waits 59. The search is a scan at that size,
  so the epochs cannot become small. The repricing had epochs of 461,000 updates in 604 ms.
- `spantree plan` had asked for 24.8 GiB per forest node and 17.7 per shard node. The peaks were 24.5 and 13.1.
- The export of the tree for the verification took 3 minutes. The verification took 28 minutes of CPU time; a first attempt was killed at 25 GB on a machine that other work had filled.

### 499 nodes (09e0b945)

Only 500 machines were available. 200 local processes had first passed a verified run. The cluster was healthy 12 s after its start.

- The import took 299 s, against 88 s on 999 nodes at f880992. It fell into eight bulk runs, for the cause above. The fix has not run on separate machines.
- The lag was also far higher than at f880992, with a median of 561 against 78. Apply and commit took 86 ms of an epoch's 216. Each of the seven log members used 0.5 to 0.7 of its core and lost
  0.1 to 0.4 to its host, and one cell lost 0.56. The log then had five members. How much of the difference is due to the code is not known.
- The cluster was not yet healthy again 25 s after the last death.

### The full graph on 12 and 64 nodes

A traced run of 242f0582 had a median of 342 on `tree-raises`. Its forest nodes used 1.5 cores and lost 2.5, and about half of all CPU time was system time.

In the run of b81093ba, the hosts withheld almost nothing in a probe before the import, and then up to 3.6 cores of the log leader and of one other shard node. While the leader lost cores,
apply and commit took 14 to 17 ms; after the restart had elected another leader, 8. **The service does not route around a node that is merely three times slower.** Such a leader keeps its role,
and only one epoch in ten hedged, although a slot has two other replicas. Both are the most promising next steps, since they would also help on ordinary cloud machines.

On 64 nodes, the prototype 3df6cbd had a p99.9 of 219 and a drain of 513,000/s on other machines, and b81093ba had 363 and 334,000/s. Waits for a busy shard or cell were 333 ms of the
drain's epochs of 1,298 ms. The two commits did not alternate, so a regression is not excluded.

### Two commits on the same 12 machines

Each commit had its own import of the same graph, and all nodes were restarted between the runs. The load was 45 s of `tree-hits` at the planner's rate. The first run of f5c67e6c directly followed its import.

| | b07a6beb | f5c67e6c |
|---|---|---|
| Import until healthy, s | 136 | 156 |
| Lag p50 | 125; 77; 65 | 58; 86; 103 |
| Lag p99.9 | 356; 379; 248 | 1,663; 205; 238 |
| Read p99 | 25; 10; 14 | 14; 44; 26 |
| Search, ms per epoch | 19; 12; 10 | 6; 11; 13 |
| Cores of the busiest shard node | 0.99; 0.95; 1.07 | 1.18; 1.06; 1.06 |
| Most cores that a node lost | 2.7; 1.2; not recorded | 1.0; 0.8; 1.8 |

One commit varies more between its runs than the two differ, so the hosts explain the higher lags, and the faster search shows no gain here. The 1,663 is one stall of 1.4 s in the load's first second,
2 s after the last slot had loaded. Its cause was not found.

## Release 0.2.0 on 12 nodes

Commit b81093ba in the default roles: 9 shard nodes, 7 of which also hold the log, and 3 forest nodes.

| Load | Seconds | p50 | p99 | p99.9 | Maximum | Read p99 | Target |
|---|---|---|---|---|---|---|---|
| The planner's, `tree-raises`; two nodes lost 2 cores each on average | 300 | 170 | 420 | **520** | 597 | 10 | p99.9 of 100 |
| The planner's, `tree-hits` | 60 | 121 | 243 | **283** | 317 | 4.8 | The same |
| The planner's, `metro` | 30 | 80 | 166 | **195** | 217 | 8.4 | The same |
| The planner's, `tree-burst` | 28 | 399 | 2,048 | 2,212 | 2,212 | 7.4 | |
| The planner's, `burst` | 18 | 157 | 626 | 626 | 626 | 6.7 | |
| 800,000 `tree-hits`/s: a drain of **435,000/s** | 12 | 6,291 | 10,551 | 10,876 | 10,876 | 48 | 500,000/s sustained |
| The planner's, `tree-hits`, right after a restart of all nodes | 60 | 69 | 133 | **158** | 182 | 276 | p99.9 of 100 |
| 330,000 `tree-hits`/s | 300 | 799 | 2,277 | 2,753 | **2,957** | 43 | Maximum of 2,000 |
| The planner's, `tree-hits`; a shard node and the coordinator die and are replaced | 130 | 97 | 373 | 590 | **655** | 21 | Maximum of 500 |

On quieter hosts, the earlier commit 5776a70a had a median of 54 and a p99.9 of **193** over 5 minutes of `tree-raises`.
In one run, writes stalled for 1.4 s just after the import, for an unknown reason.

| | Measured | Target | What limits it |
|---|---|---|---|
| Cores of the busiest shard node, `tree-raises` | **1.2** | 1 | The search, and rebuilds of its index |
| Import until healthy | **167 s** | 120 s | Storing the rows in the log took 143 s |
| First write after all nodes restart, right after the drain | **30 s** | 25 s | The forest replays the log for 11 to 18 s, and the slots then fetch their labels |
| Peak bytes per site | **149**; 183 in overload | 128 | The changes that accumulate during a rebuild of the forest |
| Peak bytes per link replica | 92; **99** in the drain | 96 | |

The lag is about two epochs. With `tree-hits`, an epoch took 34 ms after the restart: the search 9, transfers 9, and apply and commit 8.
In the drain, the coordinator's stages were 43% of an epoch and the search 41%. The [hardware's bounds](epoch-roofline.md) are a lag of 26 ms and 2.7M tree hits/s.

## Failures at scale

**The questions.** Three failures of release 0.2.0 at scale have no diagnosis, and none of their clusters fits on one machine.

- Why did 4% of the national graph's queries go unanswered at three times the planner's load (32 nodes), and do they still?
- Is a cluster of 499 one-core nodes healthy again soon after ten deaths?
- Do writes still stall just after the import of the full graph (12 nodes)?

Two faults have never been tried on the full graph: a node that dies at peak load, and one that dies during a slot split.

Neither release was run on the other's machines, so the hosts may explain a part of each difference. [The manual](../docs/performance.md) has the new figures.

| Run | Release 0.2.0 | Now |
|---|---|---|
| National graph, three times the planner's load: lag p50, p99.9; read p99 | 1,597, 5,177; 1,081 | 232, 1,012; 59 |
| Its unanswered queries | 4% | 0 of 18M, and 0 of 6M while three nodes died |
| Its import; a forest node's peak | 1,042 s; 24.5 GiB | 408 s; 19.7 GiB |
| 499 nodes with ten deaths: lag p50, p99.9 | 561, 2,671 | 113, 815 |
| Their import | 299 s | 90 s |

**The unanswered queries** are gone at that size. `bench` counts a query as unanswered if it could not be sent for 1 s, because its reader had 256 requests open.
So they were no errors, but a read latency that had stayed high. Which change lowered it was not isolated.

**The 499 nodes** were unhealthy by design. A dead node's replicas are rebuilt only after the `--replacement-timeout` of 60 s, and the earlier run looked after 25 s.
This run was healthy 69 s after the last death. The fault plan missed the leader, whose role had moved, so a second run killed it. The coordinator changed
about every 7 s among the one-core forest nodes, which was not traced. The program had two further commits, for drains and recoveries, which the run did not use.

Both clusters were verified: the final tree, and sampled answers at 4 and 8 versions. They cost 95 and 120 core-hours.

**The stall after the import** did not recur in one run of 688177e6. The load began 3 s after the last slot had loaded, and the longest write stall was 48 ms.
The old stall was seen once and never explained, so one run is weak evidence. The likely cause is the freeing of the truncated log's blocks on the lane of the appends,
which has been fixed since.

**Deaths at peak load** (506af316; [figures](../docs/performance.md)). An epoch of 300,000 tree hits/s takes about 240 ms. In the second run no gap between two epochs
exceeded 807 ms, with or without a failure. The first run had a write stall of 1,302 ms, whose time was not recorded. Its largest lag came before any failure, just after two log members
had briefly lost their direct connection. That run also missed the coordinator, whose role had moved.

**A death during a split.** The node died 51 s into the split, which continued under a new leader without a cancellation. No slot was assembled for about 80 s, until the
replacement timeout had passed and substitutes had loaded the dead node's slots. The shard nodes peaked at 18.3 GiB. This cluster cost 48 core-hours.

## Release 0.3.0 on 12 nodes

**The question.** On the release's commit, what are the full graph's lag for the planner's load (`central-cuts`, `tree-hits`), its burst (`tree-burst`), and the highest rate that it sustains for 5 minutes?
Three replicas of 408M links do not fit on one machine, and 12 nodes of 8 cores are the smallest cluster that holds them.

Commit ad6e1822 ran once, with seed 7 and a thirteenth machine for the load. [The manual](../docs/performance.md) has all five runs. They were verified together: the final tree after 211M updates,
and 7,737 sampled answers at 8 versions. Every query was answered. The cluster cost 43 core-hours. The importing machine also computed the initial tree, at the lowest priority,
and the first load began 21 s after the cluster was healthy.

| Run | Cores that the hosts withheld: nodes 0 to 11, and the load generator |
|---|---|
| `central-cuts` | 0.1 0.1 0.0 1.3 0.1 0.3 2.6 0.2 0.0 0.1 0.1 1.1 0.3 |
| `tree-burst` | 0.0 0.0 0.0 0.6 0.0 0.2 2.0 0.0 0.1 0.1 0.0 0.4 0.3 |
| `tree-hits` | 0.1 0.2 0.1 1.5 0.1 0.7 2.6 0.0 2.3 0.1 0.2 0.2 0.4 |
| 275,000 updates/s | 0.0 0.3 0.0 0.5 0.0 0.2 0.7 0.0 1.1 0.1 0.2 0.4 0.0 |
| 350,000 updates/s | 0.2 0.3 0.3 0.3 0.9 0.4 0.0 0.0 0.1 0.2 0.8 1.6 0.3 |

- The three bursts took 928, 557 and 1,267 ms.
- **275,000 updates/s were sustained.** The mean lag was 446 ms in the first minute and 393 in the last.
- **350,000 were not.** The maximum was 1,626 ms in the first 200 s, and 11,789 in the next 20. The lag was below 2 s again from second 260. The forest node 11 lost 1.2 to 2.2 cores throughout,
  and node 10 about 2 from second 180. The run was not traced, so that is a coincidence in time and no proven cause. Writes got `overloaded` 1,816 times, timed out 110 times, and got `unavailable` 9 times.
- A forest node's peak after `central-cuts` was 157 bytes per site. 4cb04d58 had 142 in [its run of 5 minutes](where-the-time-goes.md#the-runs), on other machines. The difference was not examined.
- The earlier figures of the manual, those of 4cb04d58 and 0.2.0, are in [where-the-time-goes](where-the-time-goes.md). The machines differ, so the lower lags do not compare the code.

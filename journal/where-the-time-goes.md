# Where the time goes

## The question

Three replicas of 400M links do not fit on one machine, and local nodes have no round trip. On 12 nodes of 8 cores, the smallest cluster that holds the full graph:
which stage and which node decide an epoch under many central cuts, in a `tree-burst` and in a drain, and what do the machines do meanwhile?
The same runs, alternating with release 0.2.0, then show what the changes to the search, the choice of nodes and the commit gain.

## Method

The graph had 40M sites and 408M links. The nodes were shared virtual machines of 32 GiB with a round trip of 2 to 3 ms, in the default roles: nodes 0 to 8 held the slots, 0 to 6 also the log, and 9 to 11 the forest.
A thirteenth machine generated the load. Both programs had a temporary patch that logged each epoch's critical path, each search and each apply. `/proc` was sampled on every machine.

A run was 75 s of `central-cuts` and 28 s of `tree-burst` at the planner's load, and then 10 s of `tree-hits` at 800,000 updates/s, the *drain*. The last two had `--max-batch-size 20000`,
since a session's 32 pending requests otherwise hold only 320,000 updates. Each run was verified at 8 sampled versions and at its end. Unless stated, it began with a restart from the same imported files, so all runs have one seed.

## The runs

Lags are in ms. The runs are in their order, on the same machines.

| Run | `central-cuts`: p50; p99; p99.9; maximum | `tree-burst`: p50; maximum | Drain, updates/s |
|---|---|---|---|
| 1: 0.2.0, after its import | 185; 432; 586; 626 | 647; 3,678 | 307,000 |
| 2: 3287cabb | 92; 244; 289; 315 | 330; 1,396 | 405,000 |
| 3: 0.2.0 | 152; 336; 418; 452 | 1,012; 3,461 | 232,000 |
| 4: 4cb04d58 | 84; 150; 182; 209 | 204; 1,620 | 441,000 |
| 5: 0.2.0 | 124; 305; 373; 406 | 340; 2,011 | 359,000 |
| 6: 4cb04d58 | 67; 132; 173; 213 | 179; 1,366 | 373,000 |
| 7: 4cb04d58, after its import; 300 s of `central-cuts` | 66; 238; 406; 493 | 301; 1,440 | 468,000 |
| Target | p99.9 of 100 | Maximum of 750 | 500,000 sustained |
| [Limit](epoch-roofline.md) | 26 | 230 | 2,700,000 |

**Every target is missed.** The limit counts the hops, the bytes through one node, and the cache lines on 8 cores. In run 2 the load generator's host withheld 3 cores, and 5% of its queries went unanswered.
The slowest drain of the new program was only 4% above the fastest of 0.2.0.

The cores that each host withheld, for nodes 0 to 11 and then the load generator:

| Run | `central-cuts` | `tree-burst` | Drain |
|---|---|---|---|
| 1: 0.2.0, after its import | 0.0 1.4 0.3 0.3 0.2 0.0 0.1 1.4 0.0 0.4 0.6 0.3 0.5 | 0.2 1.0 1.3 0.0 0.2 0.1 0.1 1.9 0.0 0.2 0.2 0.1 0.3 | 0.2 0.3 0.3 0.2 0.1 0.0 0.1 3.5 0.3 0.1 0.0 0.2 0.0 |
| 2: 3287cabb | 1.7 0.3 0.2 0.2 0.2 0.1 0.4 3.2 0.4 1.4 0.4 0.7 3.0 | 1.4 0.3 0.1 0.1 0.4 0.1 0.6 1.6 0.0 1.1 0.9 0.3 0.6 | 0.1 0.6 0.2 0.1 0.8 0.0 0.9 1.1 0.0 0.4 0.1 1.0 0.1 |
| 3: 0.2.0 | 0.1 0.8 0.1 0.1 0.5 0.1 0.0 0.0 0.1 0.8 1.7 2.7 0.4 | 0.0 0.3 0.0 0.4 2.0 0.0 0.0 0.0 0.7 1.8 0.5 2.3 0.3 | 0.0 0.2 0.1 0.2 0.5 0.1 0.7 0.1 0.7 2.8 0.0 2.0 0.1 |
| 4: 4cb04d58 | 0.6 0.1 0.2 0.2 0.2 0.3 2.5 0.3 0.1 0.4 0.3 1.6 0.9 | 0.3 0.0 0.0 0.0 0.5 0.2 2.7 0.3 0.1 0.3 0.7 0.5 0.4 | 0.6 0.0 0.1 0.0 0.2 1.4 3.4 0.1 0.0 0.8 0.3 0.3 0.0 |
| 5: 0.2.0 | 0.6 0.1 0.1 0.1 0.6 0.2 0.5 0.0 0.1 0.5 0.4 1.8 0.6 | 0.1 1.5 0.0 0.1 0.1 0.0 1.2 0.0 0.0 0.2 0.1 0.6 0.3 | 0.5 0.8 0.0 0.1 0.5 0.0 2.3 0.1 0.1 0.3 0.1 0.3 0.1 |
| 6: 4cb04d58 | 0.0 1.6 0.1 0.0 0.9 0.1 0.3 0.1 1.8 0.3 0.5 1.4 0.2 | 0.0 0.9 0.1 0.0 0.6 0.1 0.1 0.0 0.5 0.4 0.4 0.4 0.5 | 0.1 0.1 0.3 0.0 0.3 0.2 1.0 0.0 0.0 0.5 0.0 0.2 0.0 |
| 7: 4cb04d58, after its import; 300 s of `central-cuts` | 0.2 2.4 0.3 0.3 0.3 0.3 0.6 0.1 0.6 0.6 0.5 0.4 0.3 | 0.1 0.8 0.0 0.0 0.5 0.0 0.4 0.0 0.0 0.9 2.0 0.7 0.2 | 0.1 0.6 0.1 0.2 0.7 0.0 1.5 0.0 0.0 0.1 2.1 0.1 0.0 |

**Five minutes are worse than 75 s.** Run 7 had a lag below 280 ms except between its seconds 225 and 240. The hosts then withheld 2.8 to 4.3 cores from the coordinator, and 1.3 to 2.6 from four other nodes.
Release 0.2.0 had no run of that length here. The imports took 188 s with 0.2.0 and 185 s with 4cb04d58.

Run 7 went on with 300 s of `tree-hits` at 350,000 updates/s. The lag was 643, 1,745, 2,212 and at most 2,359 ms, so **even that rate was not sustained** within 2 s. Node 1 lost 2.2 cores on average, and three others 0.4 to 0.9.
In the three slowest epochs, a transfer took 316 ms, and the merge among slots 757 and 597; neither was traced.

| Peak of the largest node, bytes | 0.2.0, runs 1, 3 and 5 | 4cb04d58, runs 4, 6 and 7 |
|---|---|---|
| Per site, after `central-cuts` | 147; 135; 134 | 134; 133; 142 |
| Per site, after the drain | 173; 179; 162 | 164; 170; 186 |
| Per link replica, after `central-cuts` | 87; 85; 83 | 86; 86; 90 |
| Per link replica, after the drain | 94; 91; 94 | 92; 94; 95 |

The busiest shard node used 2.1 to 2.3 cores under `central-cuts`, against 1.1 and 1.3 in runs 3 and 5.

## The epochs of runs 3 and 4

These two had similar hosts. The critical path, in ms: the mean, and in parentheses that of the slowest 1% of the epochs. Of a drain, only epochs of 100,000 updates or more count.

| | `central-cuts`, 0.2.0 | `central-cuts`, now | Drain, 0.2.0 | Drain, now |
|---|---|---|---|---|
| Epochs; median updates; median cuts | 873; 4,084; 2,818 | 2,072; 1,791; 1,216 | 23; 340,000; 199,207 | 15; 584,205; 391,253 |
| **Epoch: p50; p90; p99; maximum** | 82; 120; 176; 237 | 34; 48; 64; 99 | 1,550; 1,834; 1,982; 1,993 | 1,287; 1,680; 1,810; 1,813 |
| Finding the cuts | 6.0 (11.0) | 1.4 (3.4) | 177 (129) | 137 (142) |
| Waiting for a busy cell or shard node | 10.4 (28) | 0.9 (1.8) | 134 (341) | 99 (327) |
| Transfers | 16.5 (23) | 7.8 (12.9) | 168 (212) | 124 (75) |
| Advance | 0.8 (0.5) | 0.8 (1.3) | 11.3 (32) | 196 (469) |
| Search | 30 (102) | 11.8 (26) | 284 (315) | 233 (408) |
| Labelling and merging certificates | 3.6 (7.2) | 1.5 (3.6) | 171 (166) | 84 (91) |
| Plan | 8.2 (12.8) | 2.9 (7.1) | 286 (556) | 168 (150) |
| Apply and commit | 10.9 (11.9) | 8.9 (17.4) | 254 (241) | 190 (152) |

When the fifth, the eighth and the last of the nine slots had finished, in ms. The first two rows count from the arrival of a slot's work, the next two from the epoch's start.

| | `central-cuts`, 0.2.0 | `central-cuts`, now | Drain, 0.2.0 | Drain, now |
|---|---|---|---|---|
| Advance and search, typical epoch | 17.1; 21; 29 | 8.0; 10.7; 12.1 | 251; 275; 351 | 256; 372; 507 |
| Advance and search, p99 | 40; 50; 94 | 14.1; 26; 31 | 389; 531; 761 | 466; 628; 838 |
| The slot's result reaches the coordinator, typical epoch | 48; 59; 63 | 21; 22; 23 | 748; 991; 991 | 850; 876; 876 |
| The slot's result reaches the coordinator, p99 | 82; 131; 150 | 34; 42; 48 | 1,060; 1,275; 1,275 | 1,442; 1,461; 1,461 |
| Median apply of the three forest nodes | 5.0; 6.3; 7.9 | 2.0; 1.9; 2.8 | 211; 68; 177 | 128; 109; 104 |
| Million links examined: median slot; last slot | 3.5; 3.6 | 0.8; 0.8 | 45.9; 45.9 | 45.8; 45.8 |
| Share of the epochs in which nodes 0 to 8 were last, % | 5 38 5 18 17 7 2 4 5 | 5 29 7 13 5 8 3 28 2 | 4 9 0 26 0 0 30 0 30 | 0 27 0 0 0 0 0 73 0 |
| Hedges per epoch | 0.01 | 0.07 | 0.00 | 0.00 |

The mean use of a node's 8 cores over the whole load, for the shard nodes and then the forest nodes. The long tail is about a tenth of a typical epoch or less, so it is not separated.

| | `central-cuts`, 0.2.0 | `central-cuts`, now | Drain, 0.2.0 | Drain, now |
|---|---|---|---|---|
| Computing | 0.8; 1.0 | 1.5; 1.5 | 2.3; 1.8 | 3.0; 3.1 |
| In the kernel, mostly for the network | 0.4; 1.3 | 0.5; 1.2 | 0.5; 0.7 | 0.6; 0.9 |
| Waiting for the disk | 0.03; 0.00 | 0.03; 0.00 | 0.03; 0.01 | 0.03; 0.00 |
| Withheld by the host | 0.2; 1.7 | 0.5; 0.8 | 0.3; 1.6 | 0.6; 0.5 |
| Idle | 6.6; 4.0 | 5.4; 4.6 | 4.9; 3.9 | 3.7; 3.6 |
| MB/s sent | 2; 7 | 2; 7 | 16; 20 | 27; 30 |
| Disk busy, % | 5; 1 | 7; 1 | 4; 4 | 6; 0 |

**Why the last were last.** They had no more links to examine. In 0.2.0, the nodes that were last most often were mostly those whose hosts withheld time. Now such a node loses its slot, and the last ones are its substitutes:
nodes 1 and 7 searched two slots, for nodes 0 and 6. In a large epoch they do so in turn, and the first search counts as the second's advance.

**What the machines wait for.** An epoch is a chain. The shard nodes idle during the forest's stages and the commit, and the forest nodes during the search and the transfers.

## One node at a third of its speed

A real-time process took 2 ms of every 3 on each core of one node, from a few seconds before the load. These are single runs of 40 s of `tree-hits` on 4cb04d58, in this order, and verified together.

| Slow node | p50 | p99 | p99.9 | Avoided after | Most cores withheld from another node |
|---|---|---|---|---|---|
| None | 73 | 152 | 184 | | 3.3 |
| A shard node | 56 | 120 | 148 | 2 s | 1.5 |
| The leader | 74 | 142 | 169 | 4 s | 1.8 |
| The coordinator | 59 | 182 | **256** | 2 s | 1.0 |
| None | 49 | 93 | 114 | | 0.8 |

The two runs without a slow node differ by more than the permitted quarter, so **these runs cannot show the target**. Against the quieter one, all three miss it.
The slow coordinator's lag peaked in the first 4 s, and stayed below 135 ms after 16 s. [slow-nodes](slow-nodes.md) has quieter, smaller runs.

## What stands in the way

| Target | Obstacle | The measurement that shows it |
|---|---|---|
| p99.9 of 100 ms | The lag is two epochs and a write, so the slowest epochs may take 40 ms. The median one takes 34. Half of that is transfers and the commit, whose hops take about twice the network's time. | Transfers of 7.8 ms are two round trips; apply and commit take 8.9 ms, of which the apply is 2. Even `tree-hits` on the quietest hosts had 114 ms. |
| | A search waits for cache misses, and for threads whose cores are asleep or withheld. It also slows as the splices accumulate. | The search takes 10 µs per cut, and grew from 7 to 16 ms within a minute. On an idle machine of the first cluster, a dependent miss took 300 ns, and the last of 7 threads woke after 0.4 ms, with a p99 of 2.7. |
| A slow node | Its detection takes 2 to 4 s, and 0.1% of a run is far less. Its substitute has twice the work. | The table above |
| `tree-burst` in 750 ms | A burst takes two or three epochs, each with a scan of all links, and every stage waits for the previous one. | Run 4: an epoch of 305,000 updates took 785 ms, no stage of it over 126, and the next one 576. |
| 500,000 updates/s | The chain again: nodes are almost half idle in a drain. The scan takes 230 ms per epoch, and twice that on a substitute. | The stages above. Without the substitute's first search, the epoch would be about 15% shorter. |

The next steps would be to divide a slow node's scan between both other replicas, and to search during the previous epoch's plan and apply. The second [was built once and removed](overlapped-epochs.md), when the forest nodes' cores limited it.

## The first table, and a wrong guess

Before any change, 0.2.0 ran on other machines, with one verified run each.

| Load | Result | Mean epoch, ms |
|---|---|---|
| `central-cuts`, 120 s | p50 377, p99.9 926 | 209: search 117, apply and commit 31, plan 17, waiting 15, transfers 14 |
| `tree-burst` | Maximum 3,350 | The two slowest took 1,185 and 1,279, half of it in the merge among slots |
| Drain | 236,000/s | 1,475: search 352, waiting 256, transfers 205, cuts 184, merge among slots 159 |

Every node used about one core under `central-cuts`. One whose host withheld 2.9 cores was last in 77% of the epochs, with 0.03 hedges per epoch. That set the order of the work:
[bounded-search](bounded-search.md), [index-targets](index-targets.md), [slow-nodes](slow-nodes.md), [commit-path](commit-path.md), [forest-serial-steps](forest-serial-steps.md) and [tree-burst-path](tree-burst-path.md).

On those machines 04cf0e56 had a p99.9 of 287 ms. A later, unverified run of 56d2eeed had 586, while seven hosts withheld 1 to 4 cores. It moved a slot from any node at 1.5 times the median, which was a wrong guess: the
substitute then needs twice its time. Slots now move from twice the median.

Four runs were lost to the scripts that drove them. Two restored copies of the data directories, which the nodes rightly refused. One restored the files while two nodes still ran, and one lacked its program.

# A chunked copy-on-write forest

**Result: the chunks win on memory, and the layers on lag, read latency and rate.** The chunked forest is complete on the branch `forest`.

## Problem

A replica of the layered forest peaks at 150 to 290 bytes per site, because a rebuild holds two bases and the layers. The locations of the
United States, 115M, would fill a node of 32 GiB. The goal was 128 bytes per site without background rebuilds, and with no worse
lag or read latency at 50,000 updates/s and 20,000 queries/s. The tour, the deltas and the checkpoint format had to stay.

## The prototype

It stored the tour in chunks of 1 KiB under one flat table. Single runs on `metro`, with 8 threads:

| Sites, updates per epoch | Layers, ms | Prototype, ms | Peak bytes per site: layers; prototype |
|---|---|---|---|
| 16M, 2,000 | 9.2 | 7.8 | 169; 103 |
| 40M, 2,000 | 5.5† | 9.6 | 95†; 102 |
| 40M, 200,000 | 230 to 276 | 158 to 170 | 197; 124 |
| 40M, bursts of 400,000 | 286† | 287 | 98†; 132 |
| 115M, 200,000 | 201† | 192 | 174†; 108 |

† No rebuild finished, so these understate the sustained cost.

Each epoch copied the whole table and discarded all cached maxima: the first 1,000 queries took 17 ms instead of 1.5. Some reads raced,
and a lookup in an old view took time in proportion to the later epochs. A discarded delta copied the whole tree.
Smaller chunks gained nothing, and chunks of thousands of sites would nearly all be copied in a large epoch.
The prototype also had a parallel Kruskal for the cycle rule and a cache of mapped blocks. Both are independent of the chunks and were left out here,
which may be why its large epochs compare better.

## Changes

Times are CPU time on one thread, on a machine whose 32 cores had a load average of 40 to 150.

| Change | Gain | Cost |
|---|---|---|
| Groups of 31 chunks, with maxima that last until the group is copied | At 40M sites and 250 updates, all chunks, groups and the table take 1.5 to 2.2 ms. The first 800 queries after 2,000 updates take 4.5 to 5.4 ms. | Three more dependent cache misses per token lookup |
| Passing runs of shared chunks at once, and prefetching what a remainder absorbs | 7.83 to 7.33 ms per 2,000 updates | |
| Writing the chunks while the shards search | The critical path of 2,000 updates falls from 11.7-14.8 to 5.5-5.8 ms | The next cuts need the splice too: 1.15 ms instead of 0.9. Path queries wait for the chunks. |
| A stamp per record, and atomic directory entries | No data race. An old view keeps no record that was added after it, so a busy link does not lengthen its bucket. | 8 bytes per site |
| A list of moves per chunk; scans without lookups | A lookup follows only the moves into its chunks. A checkpoint of a view that is 1,500 epochs old takes 375 ms, against 404 for the newest. | 8 bytes per site during a checkpoint |
| A repriced chunk keeps its id, and its moves share records | A view across 22 repricings of 3,000 links retains under 0.9 MB instead of 4.2 | |
| Reverting a discarded delta by its inverse splice | No copy of the tree when the coordinator changes. Not timed. | |
| Directories in 64 partitions that grow separately | No epoch rehashes all records. Not timed. | |

Failed, or wrong guesses:

- Merging only below a third of the capacity instead of half: 7.30 ms against 7.33, and 2 to 4 more bytes per site.
- The table was not the main cost of a small epoch. Without it, an update still takes 3.5 µs to write, with a flat profile.
  The prefetch instructions stall most. An update copies 1.7 chunks and their groups, and changes the records of the tokens that moved.
- Maxima that survive help less than expected. At 5M sites, 2,000 updates fall into up to 40% of the groups, and rerooting copies further groups on the longest paths.
- The first version had no deferred work, since it needed no index. Its critical path was 2 to 3 times the layers'.

## Stages

`forest_benchmark` on the same traces, three runs each at 5M sites and two at 40M. Each cell is layers; chunks, and the mean of the runs.
The critical path is cuts, classification, plan and splice. Total CPU includes 800 queries per epoch and the layers' compaction.
Every final tree equalled Kruskal's, and both forests had the same positions.

| Trace, updates per epoch | Critical path, ms | Its p99 | Index, ms | First 200 queries, ms | Total CPU, s | Peak bytes per site |
|---|---|---|---|---|---|---|
| 5M `tree-hits`, 250 | 0.7; 0.7 | 1.2; 1.0 | 0.6; 1.1 | 0.24; 0.67 | 5.8; 6.0 | 164; 125 |
| 5M `tree-hits`, 2,000 | 5.6; 5.7 | 10.7; 7.8 | 3.3; 7.6 | 0.26; 1.6 | 6.9; 7.2 | 180; 126 |
| The same on `random` | 4.1; 5.6 | 8.5; 8.7 | 2.5; 7.6 | 0.17; 0.85 | 3.9; 5.0 | 172; 126 |
| The same on `hubs` | 3.6; 4.3 | 6.3; 5.8 | 2.4; 6.9 | 0.11; 0.17 | 3.5; 3.9 | 180; 126 |
| 5M `metro`, 1,000 | 0.7; 1.1 | 1.1; 1.5 | 0.4; 0.7 | 0.17; 0.6 | 2.7; 3.7 | 151; 125 |
| 5M `tree-hits`, 100,000 | 232; 286 | 305; 349 | 77; 247 | 0.16; 4.4 | 20; 24 | 208; 162 |
| 40M `tree-hits`, 250 | 0.8; 0.8 | 1.3; 1.1 | 1.4; 1.9 | 0.16; 1.1 | 0.7†; 1.2 | 75†; 112 |
| 40M `tree-hits`, 2,000 | 3.9; 4.4 | 5.4; 6.2 | 5.2; 8.4 | 0.18; 2.0 | 1.2†; 1.9 | 75†; 112 |
| 40M `tree-hits`, 200,000 | 610; 684 | 864; 808 | 196; 700 | 0.27; 19 | 42; 47 | 165; 132 |

The traces of 40M sites have only the four nearest links per site, and a few long ones. At that size a checkpoint loads in 6.3 to 8.1 s instead of 3.7 to 5.0,
and after small epochs it is written in 2.5 to 3.1 s instead of 1.4 to 1.7. So the memory target holds for small epochs, and is missed in overload.

A view of 5M sites that is retained keeps 50 bytes per site after 375,000 tree hits, 70 after 800,000, and 211 after 4 million in large epochs.

## Three nodes

`bench/run.sh` with 1M sites, alternately, before the range index replaced the position index. The load average was 70 to 175, so both versions were starved of CPU
and had epochs of 6,000 updates or more. These runs compare CPU costs, and say little about the tails on idle machines. All were verified.

| Run | Layers | Chunks |
|---|---|---|
| `tree-hits`, 50,000/s for 15 s: p99.9 lag, ms | 500, 655, 606 | 725, 881, 578 |
| Queries answered, of 300,000 | 300k, 247k, 277k | 199k, 165k, 237k |
| `tree-raises`, the same: p99.9 lag, ms | 500, 635, 696 | 856, 619, 750 |
| Queries answered | 300k, 247k, 241k | 187k, 205k, 190k |
| `tree-hits` in overload, updates/s | 264k, 209k, 194k | 183k, 151k, 113k |
| `tree-raises` in overload, updates/s | 121k, 93k | 105k, 88k |

## Decision

Lag and read latency come first, and by those the layers win. The chunks' critical path is about equal in small epochs, but their index takes up to three times
as long, so a short search no longer hides it. Their first queries take 1.5 to 11 times as long in small epochs.

What would change this:

- A run on idle machines at 40M sites over several rebuilds. It is the only case in which the layers' rebuilds could cost more p99.9 lag than the chunks do.
- A graph that does not fit otherwise. By `spantree plan`, a forest node for 115M sites needs 22 GiB with chunks.
- Maxima that the writer carries into a copied group, so that readers need not scan its chunks again.

Open in the chunked forest: its pools keep their peak size until a restart, and the log of moves grows for as long as an old view exists.

# The full scan in key order

## Problem

In a large epoch, release 0.1.0 relabelled in one pass on the service's thread, in every replica. It then scanned in a
second pass, and sorted the crossing links on one thread. Where regions have different prices, cost levels exclude almost
nothing, and that sort took most of a second.

## Method

`shard_benchmark --trace-file` replays one recorded slot with several builds, alternately, and checks each certificate
against the recording. "Before" is the release's `src/shard`. A figure is one run's mean of splice + updates + search per
epoch, in ms. *Full* is 40M sites and a slot of 8M links; *stand-in* is 5M sites and 1.2M links. To fit in memory, the
other slots held their tree links and 10 to 30% of the rest (`--untraced-link-percent`), so replacements are more distant
than in the whole graph. Large traces have 12 or 16 epochs, too few for a rebuild.

The machine was shared, at a load of 14 to 95 on 32 cores. **One binary's CPU time varied by up to 2x**, and a random read
of 16 MB or more took 10 to 16 ns, so the L3 cache was of little use.

## Results

Full, 8 threads, at a load of 14 to 22:

| Graph, cuts | Wall before | Wall after | CPU before | CPU after |
|---|---|---|---|---|
| `metro`, 158,000 | 117, 118, 122 | 35, 34, 37 | 256, 287, 282 | 225, 217, 246 |
| `random`, 158,000 | 148, 138, 101 | 34, 33, 28 | 464, 401, 298 | 223, 224, 181 |
| `regions-64`, 142,000 | 741, 578, 738 | 30, 26, 26 | 888, 695, 882 | 162, 145, 152 |
| `metro`, 2,500 | 23, 18, 18 | 8.7, 7.4, 7.6 | 23, 18, 18, and 4 in jobs | **57, 50, 51** |

Stand-in, one thread, CPU time. Two series of three runs, at loads near 70 and 45:

| Graph, cuts | Before | After |
|---|---|---|
| `metro`, 31,000 | 18, 33, 24; 22, 27, 35 | 26, 18, 22; 25, 18, 25 |
| `random`, 31,000 | 20, 22, 29; 15, 24, 25 | 18, 23, 17; 15, 16, 22 |
| `ties`, 31,000 | 29, 27, 22; 30, 30, 29 | 17, 16, 19; 16, 21, 19 |
| `regions-2`, 26,000 | 60, 72, 81; 73, 44, 47 | 25, 16, 18; 19, 18, 22 |
| `regions-64`, 26,000 | 64, 66, 66; 68, 61, 68 | 19, 20, 21; 14, 18, 22 |
| `metro`, 196,000 | 108, 153, 99 | 65, 94, 57 |
| `metro` workload, 200,000 updates, 21,000 | 25, 23, 15; 15, 21, 16 | 24, 19, 25; 16, 19, 19 |
| `hubs`, 2,800 | 5.7, 8.4, 8.6; 9.1, 6.0, 6.1, and 0.2 in jobs | 6.6, 4.6, 6.1; 4.1, 5.2, 5.1, and 1.5 in jobs |
| `metro`, 2,200 | 10.3, 9.6, 6.7; 8.8, 9.6, 7.5 | 6.9, 10.7, 8.2; 5.4, 6.1, 5.2 |
| `regions-2`, 455 | 9.2, 9.5, 9.6; 7.4, 5.8, 9.6, and 2.5 in jobs | 6.1, 6.7, 9.1; 4.4, 7.8, 8.8 |
| `metro` workload, 115 | 0.64, 0.73, 0.60; 0.58, 0.48, 0.44 | 0.68, 0.55, 0.51; 0.50, 0.46, 0.44 |
| `middle-cuts`, 17 | 0.15, 0.13, 0.15; 0.13, 0.14, 0.09 | **0.20, 0.17, 0.18; 0.16, 0.11, 0.13** |

One core gains clearly with price regions, ties and bursts. On `metro` and `random` the gain is within the noise: the old
position order made lookups nearly sequential, and key order gives up as much as fusing the passes saves.

## Each change by itself

CPU ms on full `metro`, then `random`, with 158,000 cuts on 8 threads.

| Change | Without | With | Verdict |
|---|---|---|---|
| One cache line per lookup, instead of the release's three arrays | 720, 437, 355; 663, 474, 326 | 347, 323, 300; 360, 388, 322 | Kept. It needs no AVX2. |
| Batches of 2,048 labels instead of 256, with retuned bucket sizes and prefetching 64 ahead instead of 32 | 347, 323, 300; 360, 388, 322 | 241, 227, 252; 281, 261, 266 | Kept. The table lacks 1 to 2% of the positions, too few per small batch to overlap their cache misses. |
| Prefetching 192 positions ahead instead of 64 | 243, 238, 262; 263, 257, 264 | 200, 237, 213; 230, 257, 235 | Kept |
| Relabelling in the scan, instead of before it | 257, 230, 261; 278, 260, 266 | 243, 238, 262; 263, 257, 264 | Within the noise here. Kept for 2,500 cuts: 77, 81, 85 without, and 51, 50, 49 with. |
| Copying the selected unions into each thread's union-find | 242, 206, 223; 241, 217, 225 | 241, 227, 252; 281, 261, 266 | Removed |

- **Standby replicas.** On full `metro`, the service's thread spent 68, 80 and 69 ms per epoch, and now spends 3.8, 4.5 and
  2.5. Jobs take 30 to 42 ms per epoch instead. The slowest takeover fell from 368, 313, 353 to 131, 178, 136. With stalled
  jobs and a limit of one pending piece per two links it was 350, **553** and 247; at one per four, under less load, 68, 73 and 92.
- **Standbys in small epochs** kept up to 130 epochs of splices pending, so a hedged search took 46, 62 and 44 ms instead of about 10
  (8.5M links, 2,000 cuts, 8 threads, at a load of 45). Relabelling at least every 12 epochs lowered that to 22, 29 and 19. The
  jobs took 1.5 to 1.9 ms per epoch instead of 0.6 to 1.8.
- **The first search after a rebuild** composed the splices of the 18 epochs that the rebuild took: 36, 44 and 34 ms, among
  searches of 9 to 20 (6.8M links, 1,400 cuts). Now the job applies all that have arrived when its merge ends: 13, 20 and 13.
  Before that, composing by halves instead of one by one lowered the slowest epoch from 77 to 60 ms in one run; the release's was 168.
- **Abandoned index searches.** Skipping the index for a while after each was worse than the release on `regions-2` with
  455 cuts (11.9 ms and 2.7 in jobs, against 7.1 and 2.2): the store went on indexing, and scanned through many pending
  splices. Now they lower the threshold for eager relabelling (4.8 and 4.5, no jobs).

## Key order against the position index

A tier can be stored in one order only, so the position index became a second copy of the labels with link indexes: 12 more
bytes per link, in lazy stores only. Without it, small epochs would cost a full scan:

| Links, threads, cuts | Index search | Full scan |
|---|---|---|
| 1.2M, 1, 115 | 0.5 | 5 to 6 (measured at 2,200 cuts) |
| 8M, 1, 2,500 | 15 to 20, and 4 in jobs | About 50 (the CPU time of 8 threads) |
| 8M, 8, 400 | 4.6, 4.1, 4.9 (before: 4.3, 3.9, 4.3) | 7 to 9 (measured at 2,500 cuts) |
| 8M, 8, 2,500 | 15 to 20, as on one thread | 8.7, 7.4, 7.6 |

A single dense cut (`--single-cuts`, 3.1M links, one run) rose from 265 to 419 µs, and from 9,300 to 11,300 examined links.

The policy minimizes wall time, so on 8 threads it spends more than twice the CPU time at 2,500 cuts.

With three slots of `random`, the allocated bytes per link at the end of a job peaked at 71 before, and at 88 after. Leaving
the index of a rebuilt slot to the next job lowers that to 82. The price is full scans until that job ends: on one core, the
slowest small epoch rose from 3.7 to 15 ms. Indexing again after splices no longer copies the links.

Not built: keeping the position order and partitioning the crossing links by their rank in key order. By estimate it is a third
faster on `metro`, and slower where most links cross.

## Roofline

A full slot needs 16M lookups, each in one random cache line of a table of 8 to 15 MB. A lookup took 2.3 to 3 ns with a cached
table, and 4 to 6 ns with this one: 60 to 95 ms of CPU time, under half of the total. The rest is the union-find filter,
the missing positions, the table and the sequential selection, in that order. Selection takes about 20 ms on one thread, while
the others scan, and so limits the gain from more than 8 threads.

## What failed

- **A branch for the positions that a bucket lacks**: about 32 instructions and 3.7 ns per cached lookup.
- **Other lookup loops**, chosen at random per batch within one run. Separate loops, AVX2 encodings and other prefetch hints were within 12%.
- **Bucket sizes.** 3 to 6 steps per bucket were within the noise; 12 cost half as much again on `random`.
- **A direct table for small epochs**: 32 buckets per step, each with the 16-bit index of the step that contains all of it. A lookup has a third of the
  instructions, but two dependent reads from the L2 cache. On an idle machine, alternately, the median search of 8.5M links on 8 threads took 10.3, 8.8 and
  9.7 ms against 8.3, 9.5 and 9.0, and that of 1.2M links on one thread 6.1, 6.7 and 6.8 against 6.3, 7.6 and 6.6.

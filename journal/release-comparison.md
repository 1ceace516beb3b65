# Timing against the releases

## The problem

The changes since release 0.1.0 had been timed on a loaded machine. There the median lag of `metro` seemed higher with
[the epoch rule](acknowledgement-rule.md). The two series below use the commands and the idle 32-core machine of
[earlier-figures.md](earlier-figures.md#against-release-010), and were verified. Times are ms, and CPU is % of a core per node.

## The full scan on 32 threads

| `metro`, first series | Lag p50 | Lag p99.9 | Read p99 | CPU |
|---|---|---|---|---|
| 0.1.0 | 6.9, 7.2, 7.1 | 29, 75, 80 | 2.5, 2.3, 2.3 | 129, 131, 130 |
| 2f73038 | 18, 14, 9.2 | 57, 110, 65 | 11, 17, 7.6 | 456, 378, 372 |

The virtual CPUs waited for the host for 139, 31 and 13 s in the rounds of 2f73038, and for at most 2.3 s in the release's.

The epoch rule was a wrong guess. A profile had about half of the time in the full scan, although an epoch has only tens of
cuts. The search policy divided the scan's cost by all 32 compute threads. The second series limited that divisor, in three
builds of f861e99:

| `metro`, second series | Lag p50 | Lag p99.9 | Read p99 | CPU | 1,000 links examined per cut |
|---|---|---|---|---|---|
| 0.1.0 | 7.0, 6.8, 6.8 | 31, 74, 69 | 3.0, 1.8, 1.8 | 130, 125, 120 | 3.2, 2.7, 2.9 |
| 32, as before | 11, 13, 13 | 37, 95, 71 | 10, 9.6, 41 | 435, 432, 454 | 169, 169, 182 |
| **8** | 7.0, 7.5, 7.2 | 24, 95, 77 | 3.8, 2.0, 1.6 | 144, 149, 137 | 5.8, 5.5, 2.8 |
| 2 | 7.1, 7.4, 8.1 | 20, 86, 62 | 1.8, 10, 6.3 | 139, 148, 149 | 3.8, 5.5, 3.7 |

The limit is 8, which is as good as 2 here, and changes nothing on the 8 threads for which [the policy](shard-full-scan.md)
was tuned. So the epoch rule and all other changes together add at most 0.7 ms to the median.

It does not help `tree-hits`, which still examines 29,000 to 39,000 links per cut, and whose read p99 was higher than in the
first series.

| `tree-hits`, limit 8 | Lag p50 | Lag p99.9 | Read p99 | CPU | 1,000 updates/s |
|---|---|---|---|---|---|
| The planner's load | 23, 23, 34 | 81, 117, 107 | 33, 37, 48 | 672, 705, 549 | 50 |
| Overload | 453, 449, 2,294 | 627, 717, 4,473 | 86, 65, 143 | 707, 666, 337 | 536, 535, 252 |

In the third round the virtual CPUs waited for 176 s, against 3 s in the others, and 81 write attempts of the overload timed out.
No attempt failed in any other run of either series.

A third series compared the limits on `tree-hits` at the planner's load, at ddcede2. The limit of 2 halves the CPU time and the
read p99, but raises the lag, which comes first. So 8 stays.

| Limit | Lag p50 | Lag p99 | Lag p99.9 | Read p99 | CPU |
|---|---|---|---|---|---|
| 8 | 25, 24, 25 | 63, 83, 85 | 89, 113, 118 | 12, 15, 13 | 681, 669, 650 |
| 2 | 32, 34, 32 | 103, 98, 99 | 122, 113, 122 | 7.9, 6.9, 6.3 | 333, 322, 322 |

## The window of `apply`

These runs were on a shared 32-core machine and were not verified. Three nodes held `metro` with 1M sites, and the updates were
those of `tree-hits`. Times are seconds.

| Load average | Build | `apply`, 2M rows | `import --no-bulk`, 2M `random` links | `apply --batch-rows 1000`, 500,000 rows |
|---|---|---|---|---|
| 47 to 83 | 0.1.0 | 8.8, 11.6, 10.5 | 6.1, 6.4, 6.2 | 4.8, 4.9, 4.0 |
| | 2f73038 | 7.5, 11.9, 9.3 | 6.1, 6.6, 6.9 | 12.2, 12.6, 10.4 |
| 11 to 21 | 0.1.0 | 4.1, 4.0, 3.9 | 2.9, 2.5, 2.3 | 2.4, 1.7, 1.6 |
| | f861e99 | 2.7, 2.6, 2.6 | 1.9, 1.7, 1.7 | 2.5, 2.6, 2.3 |
| | With the limit of 8 and the larger window | 2.7, 2.5, 2.4 | 1.8, 1.7, 1.6 | 1.4, 1.3, 1.3 |

The attempt timeout of 400 ms was another wrong guess: it grows with the request's size. Under the higher load the nodes counted
20, 23 and 20 requests for the 20 batches of `apply`, against the release's 20, 21 and 20, with one `504` per additional request.
2f73038 repeated no request of the other two commands, so the timeout stays.

Small batches were slower: 8 requests were in flight, and each now waits for its epoch. The window is now 800,000 rows, which is
8 requests of the default size, and at most the session's 32 requests. Its gain was not measured apart from the limit of 8.

## After the epoch rewrite (799c069)

Three alternating rounds of `tree-hits` on three local nodes, with 2M sites. The drain rose from 447, 419 and 433 thousand updates/s to 646, 644 and 641. At the
planner's load the p99.9 lag was 78, 95 and 85 ms, and is 81, 66 and 84. The costs remain: 2.6 times the CPU time, and a read p99 of 27, 10 and 17 ms instead of
5 to 6. So the query service did not restore the release's read latency there.

## Against release 5f70cec

The merged epoch rewrite had to be no slower than this release. [performance.md](figures-before-0.2.0.md#against-release-5f70cec) has the method
and the last series. All runs were verified.

### The rewrite alone (f2ff366)

This series has the full scan on both sides. Its `metro` runs lasted 8 and 5 s.

| Load | Figure | 5f70cec | f2ff366 |
|---|---|---|---|
| `tree-hits` | Lag p50 | 57, 64, 65 | 55, 51, 48 |
| | Lag p99.9 | 196, 160, 199 | 354, 156, 135 |
| | Read p99 | 38, 36, 48 | 30, 29, 31 |
| | CPU | 694, 719, 711 | 713, 665, 675 |
| | Peak bytes per link replica | 107, 110, 109 | 93, 93, 95 |
| Overload | 1,000 updates/s | 535, 573, 524 | 526, 510, 517 |
| `metro` | Lag p50 | 7.8, 7.5, 7.3 | 8.2, 8.8, 8.8 |
| | Lag p99.9 | 22, 67, 60 | 26, 30, 60 |
| `metro`, 10% linearizable reads | Lag p99.9 | 23, 24, 29 | 106, 35, 40 |
| | CPU | 181, 176, 160 | 228, 232, 238 |
| | 1,000 links examined per cut | 6.6, 6.7, 6.8 | 8.4, 11, 16 |

Blaming the rewrite for 2.6 times the CPU time of 0.1.0 was a wrong guess: 5f70cec takes as much. On both, the full scan is about half of
an epoch of `tree-hits`. The added CPU time of the last load rose with the examined links, and ended with the range index.

### The range index

| ms per epoch on the critical path, `tree-hits` | 5f70cec | 048f1bb | 5f70cec, overload | 048f1bb, overload |
|---|---|---|---|---|
| Cut | 1.4 to 1.7 | 0.6 | 39 to 48 | 34 to 47 |
| Search | 14 to 17 | 2.0 to 2.2 | 144 to 174 | 161 to 168 |
| Plan | 2.2 to 2.6 | 0.9 | 97 to 124 | 102 to 119 |
| Apply and commit | 4.1 to 6.2 | 1.7 | 110 to 118 | 67 to 76 |
| Cell transit, wait and merge, and poll wait | 5.2 to 6.0 | 1.1 | 28 to 45 | 62 to 84 |
| Links examined per cut | 36,000 to 39,000 | 950 to 1,020 | 400 to 430 | 370 to 380 |

At the planner's load there are 135 epochs/s instead of 30. In overload both commits scan, and the rewrite loses in the cells what it gains in the apply.

Doubling the epoch size at which scans start gained nothing: the p99.9 lags were 74 and 162, against 138, 63 and 72.

One series of the index against its parent, with `tree-raises` too, is void, because the virtual CPUs waited for the host for 118 to 409 s per run, against 5 to 46 s
in the other series. Its p99.9 lags on `tree-raises` were 1,483 (`metro`) and 1,958 (`random`) with the index, and 391 and 590 without, although the index
took 10 and 7 ms per search instead of 19 and 23. Two further runs of 048f1bb timed out after 120 s, with waits of about 970 s. So that workload has no run on a quiet host.

On `tree-hits` the p99.9 comes from peaks. The maximum lag of most seconds is 20 to 45 ms, and about every third second it is 50 to 110 ms. The first
second of two of five runs had 149 and 176 ms. Acknowledgements are as late and reads are not, so the epochs are delayed. A periodic background job of the
slots is a guess that was not traced.

### What remains slower

The no-op query takes 1.2 to 1.6 ms instead of 0.7 to 0.9, and a few interfaces take 10 to 40% longer. The median lag of `metro` is about 0.4 ms higher.
Their causes were not found. They are accepted for the lag of `tree-hits`, and for linearizable reads that take less than half the time.

## 5M sites at 048f1bb

Before the paced jobs, the smaller forest and the overlapped epochs, with the method of docs/performance.md:

| Load | Figure | 5f70cec | 048f1bb |
|---|---|---|---|
| Import, 5M sites | Seconds | 18.8; 17.1; 16.3 | 15.4; 15.8; 15.3 |
| `tree-hits` | Lag p50 | 59; 69; 64 | 15; 17; 16 |
| | Lag p99 | 155; 173; 153 | 83; 46; 54 |
| | Lag p99.9 | 188; 208; 208 | 138; 63; 72 |
| | Maximum lag | 199; 222; 228 | 149; 73; 83 |
| | Read p50 | 1.1; 2.2; 2.2 | 0.40; 0.41; 0.40 |
| | Read p99 | 37; 41; 37 | 3.8; 3.2; 3.3 |
| | CPU per node, % of a core | 679; 689; 724 | 330; 341; 335 |
| | Highest peak of a node, bytes per link replica | 102; 109; 108 | 100; 100; 99 |
| Overload | Drain, 1,000 updates/s | 604; 562; 563 | 602; 551; 604 |
| | Read p99 | 150; 124; 146 | 113; 126; 94 |
| | Highest peak of a node, MiB | 5,444; 5,765; 5,743 | 5,528; 5,432; 5,463 |

## Release 0.2.0

A tester who wrote none of the code ran three series, each on a fresh 32-core, 128 GiB AMD EPYC virtual machine that ran only three nodes
and the load generator. Compared commits alternated, without a warm-up, and each used its own scripts. Every run of `bench/run.sh` had a new seed and was
verified, and none is left out. A cell lists the rounds in their order. Times are ms unless stated, and CPU is % of a core per node.

### Against `baseline` (f78cc0d)

`bench/run.sh WORKLOAD --sites 1000000 --nodes 3 --duration 15`. The virtual CPUs waited for the host for at most 1.3 s per round.

| Workload | Figure | `baseline` | b374256c |
|---|---|---|---|
| `metro` | Lag p50 | 12; 13; 11 | 7.7; 8.0; 8.5 |
| | Lag p99 | 209; 176; 107 | 14; 13; 14 |
| | Lag p99.9 | 274; 219; 146 | 20; 26; 18 |
| | Maximum lag | 288; 229; 160 | 24; 41; 22 |
| | Read p99 | Not recorded | 1.2; 1.5; 1.3 |
| | Read p99.9 | Not recorded | 5.3; 60; 3.3 |
| | Import, s | 21.0; 21.8; 20.8 | 3.4; 3.5; 3.6 |
| | Highest peak of a node, MiB | 1,532; 1,530; 1,584 | 1,194; 1,133; 1,153 |
| `tree-hits` | Lag p50 | 1,016; 930; 1,004 | 13; 14; 14 |
| | Lag p99 | 1,384; 1,245; 1,393 | 27; 28; 26 |
| | Lag p99.9 | 1,458; 1,303; 1,450 | 36; 37; 33 |
| | Maximum lag | 1,468; 1,316; 1,465 | 42; 42; 42 |
| | Read p99 | Not recorded | 2.4; 2.6; 2.4 |
| | Read p99.9 | Not recorded | 5.3; 6.0; 4.7 |
| | Import, s | 22.6; 21.8; 23.0 | 3.4; 3.4; 3.3 |
| | Highest peak of a node, MiB | 1,779; 1,818; 1,801 | 1,335; 1,346; 1,346 |

The output filter dropped the read latencies of `baseline`, so **reads were not compared**. In its third round of `tree-hits`, `baseline` reached only 47,400 updates/s.

### Against a recompute

These are the six initial graphs of b374256c above, of 1M sites each, recomputed on the machine of the next series. Both programs start from dense ids
and 64-bit float costs in memory, and neither stores nor replicates anything. Each total cost equalled the service's after the import.

- *Parallel Kruskal* is a short program written for this comparison, on 32 threads. It sorts with libstdc++'s `__gnu_parallel::sort`. For each block of 65,536 links it finds the
  roots in parallel, and then unites the remaining links serially. It ran three times per graph. The filter-Kruskal of PBBS was not run, and may be faster.
- *SciPy* is `scipy.sparse.csgraph.minimum_spanning_tree` of version 1.18.1, on one thread, once per graph. Building its matrix is not timed.

| Graph of | Figure | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|
| `metro` | Seed | 1531204902 | 1629380598 | 3136486233 |
| | Parallel Kruskal | 247, 535, 927 | 188, 204, 459 | 148, 138, 124 |
| | SciPy | 2,752 | 2,630 | 2,820 |
| | The p99.9 lag over the fastest recompute | 8% | 14% | 14% |
| `tree-hits` | Seed | 1867991630 | 364606516 | 1469088778 |
| | Parallel Kruskal | 603, 202, 559 | 149, 133, 156 | 151, 147, 137 |
| | SciPy | 2,731 | 2,607 | 2,487 |
| | The p99.9 lag over the fastest recompute | 18% | 28% | 24% |

### 42fff19b against 5f70cec

- `bench/run.sh tree-hits --sites 5000000 --duration 20 --second-run '--update-rate 1200000 --duration 3 --attempt-timeout-ms 4000'`
- `bench/run.sh metro --sites 1000000 --duration 10 --second-run '--duration 8 --linearizable-share 0.1'`

The virtual CPUs waited for 2, 14 and 1 s in the release's rounds, and for 49, 40 and 38 s in those of 42fff19b. The latter were twice as long, since they
include the recomputes and two more workloads, so it is not known which load the waits affected. Bold rows have a **worse** median than the release's.

| Load | Figure | 5f70cec | 42fff19b |
|---|---|---|---|
| Import, 5M sites | Seconds | 18.4; 15.6; 14.5 | **16.8; 15.8; 16.3** |
| `tree-hits` | Lag p50 | 57; 60; 56 | 21; 17; 18 |
| | Lag p99 | 163; 146; 145 | 41; 39; 37 |
| | Lag p99.9 | 214; 178; 189 | 50.4; 48.9; 43.3 |
| | Maximum lag | 234; 195; 209 | 58; 57; 50 |
| | Read p99 | 36; 28; 40 | 4.0; 3.5; 3.6 |
| | CPU | 723; 688; 745 | 246; 234; 242 |
| Overload | Drain, 1,000 updates/s | 608; 527; 561 | 503; 614; 586 |
| | Maximum lag | 3,519; 4,036; 3,615 | 4,487; 3,372; 3,559 |
| | Read p99 | 129; 138; 131 | 122; 112; 116 |
| | Read p99.9 | 179; 217; 168 | **354; 187; 181** |
| | CPU | 796; 727; 768 | **773; 815; 818** |
| | Highest peak of a node, MiB | 5,885; 5,735; 5,779 | 5,764; 5,897; 5,647 |
| Import, 1M sites | Seconds | 3.4; 3.7; 3.5 | **3.7; 3.7; 3.4** |
| `metro` | Lag p50 | 7.6; 7.6; 7.2 | **9.5; 8.6; 8.2** |
| | Lag p99 | 17; 31; 21 | 15; 14; 12 |
| | Lag p99.9 | 23; 80; 66 | 35; 23; 18 |
| | Maximum lag | 30; 90; 76 | 45; 28; 23 |
| | Read p99 | 2.4; 33; 2.0 | 1.4; 1.2; 1.2 |
| | CPU | 140; 141; 130 | 149; 138; 132 |
| `metro`, 10% linearizable reads | Lag p50 | 8.0; 7.9; 7.7 | **10.2; 9.3; 8.4** |
| | Lag p99 | 19; 19; 20 | 17; 16; 14 |
| | Lag p99.9 | 24; 24; 26 | 20; 19; 19 |
| | Maximum lag | 29; 27; 29 | 23; 22; 23 |
| | Local read p99 | 3.1; 3.6; 3.4 | 1.6; 1.5; 1.3 |
| | Linearizable read p50 | 1.8; 1.8; 1.7 | 0.98; 0.88; 0.80 |
| | Linearizable read p99 | 7.4; 7.9; 8.0 | 3.4; 2.9; 2.8 |
| | CPU | 177; 180; 172 | **200; 186; 170** |
| | Highest peak of a node, MiB | 1,305; 1,295; 1,324 | 1,168; 1,182; 1,203 |

`tree-hits` is at its target of 50, and just above it in one round. **The drain misses its target** of 900,000/s, and is no faster than the release's within the spread.
**The median lag of `metro` is higher in every round**, by 1.0 to 1.9. The ranges of the other bold rows overlap the release's.

The same rounds ran `python3 bench/time_interfaces.py --sites 50000 --rows 5000`. Each figure is one run's median, and the brackets have the rows of the small and the large input.
From the first `import` with names on, both columns use the large graph. Here bold means a median above the release's range, and more than 10% above its median.

| Interface | Small: 5f70cec | 42fff19b | Large: 5f70cec | 42fff19b |
|---|---|---|---|---|
| `import` (10,200; 510,000) | 51; 52; 40 | **46; 64; 64** | 595; 604; 588 | 612; 579; 631 |
| CSV updates (10; 5,000) | 2.9; 3.0; 2.4 | **3.5; 3.6; 3.5** | 12; 12; 11 | **14; 16; 14** |
| JSON updates (10; 5,000) | 3.1; 2.9; 2.5 | **3.2; 3.7; 3.5** | 14; 14; 12 | **17; 14; 15** |
| `apply` (2,000; 100,000) | 34; 30; 26 | 21; 22; 27 | 141; 145; 124 | 137; 143; 145 |
| `export` | 10; 9.8; 7.0 | 9.5; 13; 9.2 | 39; 44; 31 | 35; 35; 39 |
| A local total | 0.21; 0.20; 0.19 | 0.20; 0.22; 0.20 | 0.22; 0.23; 0.20 | 0.27; 0.21; 0.23 |
| A linearizable total | 0.51; 0.58; 0.50 | 0.49; 0.48; 0.52 | 0.57; 0.55; 0.48 | 0.57; 0.48; 0.52 |
| A local in-tree query | 0.23; 0.21; 0.20 | 0.20; 0.22; 0.23 | 0.25; 0.22; 0.22 | 0.24; 0.20; 0.20 |
| A local path-max query | 0.25; 0.22; 0.20 | 0.21; 0.21; 0.23 | 0.23; 0.23; 0.22 | 0.26; 0.25; 0.23 |
| Batched queries (10; 5,000) | 0.24; 0.29; 0.21 | 0.25; 0.27; 0.25 | 4.1; 3.9; 4.0 | 4.1; 3.9; 3.7 |
| `import`, new site names, no link ids (10; 5,000) | 30; 35; 31 | 27; 22; 28 | 61; 72; 64 | 53; 44; 53 |
| `import`, known names (10; 5,000) | 30; 33; 29 | 26; 21; 25 | 50; 56; 52 | 43; 36; 36 |
| `import`, known names, gzip (10; 5,000) | 32; 30; 29 | 25; 20; 24 | 49; 58; 49 | 45; 36; 39 |
| `export` with names | 31; 33; 30 | **37; 30; 34** | 39; 40; 36 | 42; 31; 35 |
| `export` as GeoJSON | 149; 152; 148 | 140; 122; 144 | 144; 158; 145 | 139; 140; 129 |
| `path-max` by name | 6.5; 8.9; 6.7 | 9.3; 8.4; 8.4 | 8.8; 9.8; 9.6 | **13; 7.9; 12** |
| Python put of rows (10; 5,000) | 3.6; 4.2; 2.7 | 4.0; 4.0; 4.6 | 31; 32; 34 | 32; 35; 28 |
| Python put of a DataFrame (10; 5,000) | 5.8; 6.0; 5.2 | 4.4; 4.0; 4.4 | 26; 26; 26 | 35; 28; 26 |
| Python put of a NetworkX graph (10; 5,000) | 4.6; 5.9; 3.3 | 4.4; 3.8; 4.6 | 41; 68; 42 | 48; 47; 40 |
| Python export | 155; 158; 143 | 147; 146; 147 | 221; 145; 152 | 163; 185; 149 |
| Python batched queries by name (10; 5,000) | 1.4; 0.92; 1.2 | 1.4; 1.2; 1.1 | 33; 31; 29 | 31; 32; 29 |
| Python path-max by name | 0.76; 0.75; 0.66 | 0.79; 0.72; 0.77 | 0.74; 0.87; 0.68 | 0.77; 1.1; 0.76 |
| Python reprice | 3.1; 3.3; 2.8 | 3.8; 3.2; 3.3 | 3.2; 3.2; 2.9 | 3.4; 3.1; 3.4 |
| Python watch | 0.71; 1.0; 0.68 | 1.1; 0.74; 0.90 | 9.8; 9.0; 8.4 | 10; 6.4; 7.9 |

They also ran `python3 bench/time_analysis.py graph.csv --runs 300` on `metro` with 200,000 sites, after 100,000 generated updates. These answers were not verified.

| Query | 5f70cec | 42fff19b |
|---|---|---|
| Path | 2.9; 2.4; 2.4 | 2.5; 1.8; 1.9 |
| Details of one tree link | 0.69; 0.64; 0.60 | 0.76; 0.55; 0.66 |
| Details of 10,000 tree links | 13; 10; 10 | 14; 10; 12 |
| Tolerance of one tree link | 3.2; 2.0; 2.0 | 2.0; 1.5; 1.7 |
| Tolerance of 1,000 tree links | 6.9; 8.7; 10 | 7.5; 6.2; 7.0 |
| Details of one non-tree link | 0.98; 0.88; 0.89 | 1.1; 0.86; 0.91 |
| Details of 10,000 non-tree links | 20; 16; 14 | 18; 14; 15 |
| Tolerance of one non-tree link | 1.1; 0.84; 0.99 | 1.1; 0.86; 0.86 |
| Tolerance of 1,000 non-tree links | 4.1; 3.6; 5.1 | 4.8; 4.3; 4.1 |
| The no-ops among the last 10 updates | 1.0; 0.76; 0.93 | 1.1; 0.90; 0.93 |
| The no-ops among 100,000 updates | 1.1; 0.62; 0.88 | 1.2; 0.95; 0.84 |

### The other workloads

`bench/run.sh WORKLOAD --sites N --duration S`, at the planner's load. The target is a p99.9 lag of 50 at 5M sites.

| Workload | Commit, sites, seconds | Lag p50 | p99 | p99.9 | Maximum | Read p99 | CPU |
|---|---|---|---|---|---|---|---|
| `price-regions` | 42fff19b, 5M, 20 | 35; 37; 32 | 92; 118; 84 | **115; 150; 107** | 135; 166; 116 | 5.8; 11; 4.9 | 348; 342; 341 |
| `tree-raises` | 42fff19b, 5M, 20 | 19; 19; 20 | 38; 37; 42 | 46; 46; **54** | 53; 56; 61 | 3.7; 3.8; 3.8 | 254; 257; 258 |
| `random` | f5c67e6c, 2M, 10 | 9.2 | 16 | 30 | 35 | 1.5 | 155 |
| `hubs` | f5c67e6c, 2M, 10 | 8.5 | 13 | 25 | 32 | 1.3 | 141 |
| `middle-cuts` | f5c67e6c, 2M, 10 | 7.3 | 11 | 16 | 21 | 1.0 | 112 |
| `tree-deletes` | f5c67e6c, 2M, 10 | 18 | 39 | **51** | 57 | 3.4 | 229 |
| `single-cuts` | f5c67e6c, 2M, 10 | 6.7 | 9.9 | **55** | 60 | 0.79 | 99 |
| `ties` | f5c67e6c, 2M, 10 | 19 | 40 | 48 | 56 | 4.3 | 300 |

### A snapshot and subtree queries beside the load

Commit f5c67e6c: `bench/run.sh tree-hits --sites 5000000 --duration 20 --second-run '--duration 20'`. `spantree snapshots create --ttl 600` ran about 4 s before the first load,
and the snapshot was released after it. `python3 bench/repeat_reads.py subtrees tree.csv` covered all of the second load, with six clients and 10,000 links per request.
The virtual CPUs waited for 4, 10 and 36 s. This series has no run without either, so the first row is from the previous machine and commit.

| Beside `tree-hits` | Lag p50 | p99 | p99.9 | Maximum | Read p99 | CPU |
|---|---|---|---|---|---|---|
| Nothing (42fff19b) | 21; 17; 18 | 41; 39; 37 | 50; 49; 43 | 58; 57; 50 | 4.0; 3.5; 3.6 | 246; 234; 242 |
| A snapshot is held | 19; 19; 25 | 43; 98; 105 | **61; 169; 142** | 72; 181; 153 | 3.8; 3.7; 5.1 | 251; 238; 254 |
| Subtree queries | 25; 26; 31 | 51; 46; 60 | **105; 59; 99** | 116; 66; 112 | 11; 5.1; 9.4 | 409; 419; 426 |

**Both miss the target of 50 in every round.** The cause was not traced, and the other machine may account for a part of it. The subtree requests had a median of 27, 29 and 31
at 190 to 210 requests/s, including 13 s without updates, and none was refused. Their answers were not verified.

### What-ifs, subtrees, link exports and large requests

Each script ran once, on an idle cluster with `metro`, and its answers were not verified. The first three ran at b374256c, and their cells are the medians through HTTP, the command and Python.

| `bench/time_what_if.py` | 10,000 sites | 1M sites |
|---|---|---|
| 100 tree raises | 2.1, 9.5, 3.6 | 2.2, 12, 3.8 |
| 100 tree deletes | 2.2, 9.9, 3.7 | 2.3, 10, 4.1 |
| 100 free links | 1.7, 9.4, 3.7 | 2.0, 13, 3.7 |
| 9,999 or 100,000 tree raises | 30, 52, 100 | 188, 354, 1,083 |
| 9,999 or 100,000 tree deletes | 27, 60, 120 | 168, 405, 1,285 |
| 9,999 or 100,000 free links | 17, 48, 97 | 117, 320, 1,196 |

| `bench/time_subtrees.py` | 10,000 sites | 1M sites |
|---|---|---|
| One subtree | 0.71, 8.8, 0.77 | 0.65, 8.9, 0.90 |
| 9,999 or 10,000 subtrees | 17, 54, 40 | 22, 50, 38 |
| The 100 heaviest links | 0.75, 8.8, 1.2 | 0.94, 11, 1.5 |
| The 9,999 or 100,000 heaviest links | 5.3, 15, 42 | 70, 88, 364 |
| The subtree that connects 100 sites, of 2,218 or 31,011 links | 2.7, 15, 8.8 | 23, 67, 99 |
| The components of all sites | 1.9, 13, 3.7 | 134, 162, 139 |

| `bench/time_link_export.py`; Python writes CSV, then iterates | 10,000 sites | 1M sites |
|---|---|---|
| The links of one site | Only the iteration was recorded: 3.0 | 14, 21, 13, 13 |
| The largest hub, with 521 or 29 links | 2.7, 11, 2.9, 3.3 | 13, 22, 14, 15 |
| 10,000 or 100,000 sites, with 102,000 or 1.96M links | 34, 53, 35, 117 | 505, 596, 623, 2,233 |
| The graph, of 102,000 or 10.2M links | 27, 42, 25, 107 | 1,726, 2,183, 2,030 |

`bench/time_large_requests.py` ran at f5c67e6c, with 300,000 sites. Its cells are seconds, and the brackets have the longest wait of another client's single update.
With `--sites 10000 --rows 100`, every call took at most 0.02 s.

| Interface | What-if, 400,000 rows | Write, 400,000 rows | What-if, 1M rows | Write, 1M rows |
|---|---|---|---|---|
| HTTP, CSV | 0.35 (0.01) | 0.40 (0.26) | 0.75 (0.02) | 0.74 (0.58) |
| HTTP, JSON | 0.36 (0.01) | 0.33 (0.23) | 0.79 (0.02) | 0.99 (0.55) |
| Command | 0.48 (0.01) | 0.46 (0.22) | 1.00 (0.01) | 0.97 (0.54) |
| Python, objects | 1.49 (0.07) | 1.38 (0.20) | 4.07 (0.20) | 3.31 (0.48) |
| Python, DataFrame | 1.53 (0.10) | 1.24 (0.23) | 3.34 (0.14) | 3.00 (0.48) |

## Release 0.3.0

0.2.0 (cf42f540) and ad6e1822 alternated on two 32-core AMD EPYC virtual machines, with `bench/run.sh WORKLOAD --sites N --duration S --seed ROUND`. `metro` ran for 10 s and the others
for 15 s. The first machine's host was busy, so the two larger workloads had three more rounds on a second one. Every run was verified, and [the manual](../docs/performance.md) has the lags of all.
Its earlier table is in [bounded-search](bounded-search.md#three-nodes-on-one-idle-machine).

| Rounds 1 to 6 | 0.2.0 | ad6e1822 |
|---|---|---|
| CPU seconds that the host withheld in the whole round | 600; 67; 2; 2; 32; 27 | 502; 6; 478; 75; 7; 64 |
| `tree-hits`: maximum lag, ms | 161; 67; 54; 90; 93; 210 | 41; 151; 91; 101; 44; 53 |
| The load generator's longest own delay, ms | 76; 5; 5; 6; 48; 6 | 7; 57; 39; 39; 7; 41 |
| `price-regions`: read p99, ms | 77; 21; 5.7; 95; 33; 8.1 | 1,065; 7.6; 93; 19; 11; 36 |
| The load generator's median own delay, ms | 0.06; 0.06; 0.06; 0.05; 0.07; 0.07 | 5.25; 0.06; 0.11; 0.06; 0.07; 0.08 |

The medians of the p99.9 are 79 against 66 ms for `tree-hits`, and 196 against 133 for `price-regions`. The ranges overlap, so these runs show no gain.
The 136 ms of `tree-hits` in round 2 came on a quiet host, and was not traced. In round 1, ad6e1822 left 33,574 of the queries of `price-regions` unanswered.
It needs 6 cores per node there, against 3.5, so it may suffer more from a busy host. That was not isolated.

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

# Cheaper layer merges

## Problem

Applying a delta and compacting are 70% of the forest's CPU time on `tree-hits`, and every replica pays them.

## Result

`forest_benchmark --rate 75000`, 5M sites, 400 `tree-hits` epochs of 5,000 updates; CPU seconds. The five builds
ran at the same time on one core of a loaded machine, three times. Each row includes those above.

| Build | `ApplyDelta` | Whole epochs | Jobs | Epoch p99, ms |
|---|---|---|---|---|
| Before (cdff646) | 3.81, 4.33, 4.70 | 7.13, 8.02, 8.53 | 4.44, 5.32, 5.51 | 52, 54, 64 |
| Positions instead of sites (ed37f93) | 3.85, 4.30, 4.64 | 7.13, 7.89, 8.37 | 4.84, 5.29, 5.54 | 50, 48, 61 |
| Splices composed without a copy, tombstones not translated (ff2b6c5) | 3.54, 3.98, 4.42 | 6.68, 7.47, 8.15 | 4.29, 5.21, 5.75 | 53, 46, 58 |
| Prefetching in the rebuild (fff5c9d) | 3.49, 3.96, 4.40 | 6.67, 7.37, 8.10 | 4.42, 5.07, 5.46 | 43, 73, 54 |
| The top layer closes at 1.2 times its planned size, not 3 (290ccb6) | 3.34, 3.64, 4.01 | 6.58, 7.21, 7.84 | 4.49, 5.23, 5.74 | 38, 39, 43 |

Epochs became 8 to 10% cheaper and their p99 about 30% lower, but the total fell by only 3 to 7%. The prefetching is
near the noise here; it saved 8% of the jobs in one pair of runs with epochs of 30,000. The last row costs queries 6
to 10%, since they see one more layer during a rebuild. With 1,500 `metro` epochs of 1,500 updates, the
epochs took 3.45, 3.83 and 3.58 s in the first build, and 3.35, 3.75 and 3.51 s in the last.

## What did not work

One run each, in the same way; epochs plus jobs.

| Attempt | Result |
|---|---|
| `-O3`; also `-march=x86-64-v3` | 14.6 and 14.8 s against 15.3. `-O3` also raises false overflow warnings in fmt. |
| Layers of up to 0.25 or 0.35 entries per site, not 0.12 | Epochs of 5,000: 15.4 s (0.25) against 16.4. Epochs of 30,000 on `random`: 13.1 and 12.2 s against 12.6, with 20 and 37 more bytes per site. |
| At most four layers | 16.2 s against 16.4, but an epoch p99 of 79 ms against 43 |

The profile stays flat: no function has more than 8%. At about 4.5 µs per exchanged link for apply and jobs, a
one-core replica has no time left for anything else at 200,000 `tree-hits` updates/s. That target needs another
structure, not more tuning.

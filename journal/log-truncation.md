# Truncation stalled acknowledgements

## Problem

Three nodes on one 8-core machine had a median lag of 9 ms at 5M sites, but a p99.9 of 319, 352 and 436 ms in
runs of 30 s (dcf6b3e). That is more than a tenth of a static recompute, which took 1.6 to 2.3 s there. Nearly all of
it was acknowledgement delay, in the first seconds after the import.

The first truncation after an import removes over twenty segments of 64 MiB. All members did that at once, on the
thread that appends. The stall did not appear on a second, larger machine, so this cause is inferred and not traced.

## Change

The store opens each obsolete segment before it removes its name. The file system frees the blocks and the cached
pages at the last close, which now runs on a background lane. The order of durable operations is unchanged. Moving
the removal itself would have let recovery and removal race for segment names.

| Build | p99.9 lag, ms |
|---|---|
| dcf6b3e | 319, 352, 436 |
| 6d5f8f4, on another 8-core machine | 94 (70 s), 93, 58, 145 |

The second build also drops checkpoints from the page cache and has other changes, so this is not the gain of this
change alone. In its first run the longest acknowledgement took 37 ms, against 318 to 441 ms.
[own-gains.md](own-gains.md) has the change by itself.

## Long runs are worse than short ones

Trials of 25 to 100 s on 64 machines had given a p99.9 of 94 to 134 ms on `metro` (94b3958 and earlier), which looked
like the target. The runs of 600 s gave 232 and 148 ms. The machine that led the log mattered as much as the build.
Likewise `tree-hits` had 590 to 630 ms in trials, and 922 to 2,589 ms over 300 s. Choosing the leader and the cells by
their measured speed was not tried; only the coordinator moves to a faster machine.

# Stalls during a base rebuild

## Problem

At 40M sites on 64 machines (290ccb6), the lag at the planner's load rose from 75-90 ms to 200-260 ms for 15 s of every
65 s, and read latency with it. At 500,000 updates/s it rose from 1.5 s to 3-4 s for 20 s of every 40 s. The period at
the planner's load is that of the base rebuild: 1.3M layer entries at 20,000 per second.

`forest_benchmark` could not show this, because it runs a job between two epochs. `stall_benchmark` runs jobs on other
threads, beside epochs on a random tree of 40M sites. It has no cuts and no shards.

## Changes

Each figure is the longest epoch during a job in one run, in ms. Old and new alternated, on 4 cores of a 32-core machine
whose load average was 40 to 100, so single values are noisy. None of the changes has been measured on the 64 machines.

| Change | Swaps per epoch | Before | After |
|---|---|---|---|
| The page recycler, below | 200 | 158, 260, 111 | 58, 55, 55 |
| A second job merges the layers above the rebuild | 200 | 76, 64, 60 | 77, 20, 29 |
| | 30,000 | 993, 1,730, 761 | 1,115, 381, 525 |

**The page recycler** had three faults, which were fixed and measured together. It held its mutex while it moved the
640 huge pages of a node array, one system call each. It gave a rebuild the last free pages, so the next epoch's arrays
got fresh ones, which cost 4.5 s per GiB on this virtual machine. And it retained only half the bytes in use, so each old
base was partly unmapped on the service thread: installing a result took up to 34-66 ms, and now 10-24. The peak rose
from 135-140 to 142 bytes per site, and resident memory now stays there. The rebuild itself did not get faster.

**The second job.** Only one job ran at a time, so during a rebuild of 10-15 s the epochs merged everything that
arrived, again and again. The mean epoch hardly gains, and the first run of each size gained nothing at all.

**Two thread pools.** The one pool's threads inherited the priority of their first caller, which after an import was
the low one. A rebuild also occupied them for seconds, while the epochs ran on one thread. This change is in both
columns above, and [own-gains.md](own-gains.md) has its own gain.

**Idle replicas** rebuild their base after 3 s without an epoch, if the layers have an entry per 500 sites.
[batched-queries.md](batched-queries.md) measured twice the query rate without layers; that was not repeated.

## Not kept: prefetching second probes

At 40M sites a directory slot has only 6 bits of tag, so about a tenth of the lookups need a second probe.

| ns per site lookup | 50,000 sites | 5M | 40M |
|---|---|---|---|
| As it is | 10-19 | 22-36 | 35-88 |
| All probes in prefetched rounds | 19-25 | 31-37 | 30-37 |
| Only mismatches deferred | 10-17 | 21-33 | 39-76 |

The first slows the layers' small directories. The second reports its results out of order, which merging layers does
not allow, and its gain is within the noise.

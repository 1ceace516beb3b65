# Importing and verifying 400M links

## Problem

408M packed puts are 11.3 GB, and a log disk has 8 GiB. Runs of 64M puts would have meant seven rebuilds and reloads,
with ordinary epochs between them. The CSV file fits no client disk.

## Roofline

With 3 log members and 6 forest replicas, a follower moves each byte four times: 430 s at 105 MB/s, and 240 s at the
best rate seen. Five members make it five times. That leaves under three minutes for everything else.

## Options

| Option | Result |
|---|---|
| **A run ends when the disk is nearly full, and the next waits for the truncation** | Chosen: two runs, and no new state |
| Start the next run while the slots reload | Not built. It would hide about 45 s, but needs disk headroom that forces a third run. |
| Truncate inside a run, with staged puts on the shards' disks | Not built. It checkpoints uncommitted state, or needs the same intermediate epoch. |
| A site dictionary, for 19 bytes per put | Not built. Records could not be read alone. |

On 64 machines (290ccb6, one run) the first answer came after 456 s, and the cluster was healthy 46 s later.

## The forest's share

On a shared machine with a load average of 40 to 90 on 32 cores, with one replica of everything. One run each; the
first was confined to 8 cores and the second was not, so only the memory is comparable.

| | Import, s | Last jobs of the two runs, s | Peak, bytes per site |
|---|---|---|---|
| Serial merge, batches of one put per site | 412 | 40, 30 | 246 |
| In place and on 4 threads, batches of half that | 373 | 23, 26 | 169 |

`bulk_benchmark` at 5M sites, alternating, under the same load. Old and new wrote identical checkpoints.

| Seconds | Change | Old | New, 1 thread | New, 4 threads |
|---|---|---|---|---|
| Adding | Known sites are found in parallel | 10.3, 5.5, 14.0 | 5.8, 5.9, 14.9 | 4.6, 6.2, 8.0 |
| Merging | A quicksort down to ranges that fit the cache; parallel filters; no second array | 25.3, 16.3, 31.0 | 11.6, 11.3, 15.3 | 8.2, 18.3, 17.9 |
| Building | The tour reuses Kruskal's site indexes; nodes are written in parallel | 6.8, 4.6, 1.7 | 0.8, 1.3, 1.1 | 0.6, 3.7, 1.4 |

The machine had no idle cores, so these runs show no gain from threads. The union-find is still serial.

A wrong guess: lookups took 60 to 140 ns, and page walks in the 1 GB table seemed the cause. But prefetched random reads
of 1 GB took 8-10 ns, and partitioning them by address gained nothing.

## Other limits

All but the last were found by reading the code, and their effects were not measured.

| Limit | Change |
|---|---|
| A forest's feed held 1 s of a run; a slot that missed it made a log member decode the run | 8 bytes per site |
| About 30 label requests of 4 MB would queue at a forest, and be repeated after 1 s | 2 MB, and a timeout by size |
| A stall of 3 s started a build of 20 s | The idle timeout grows with the sites |
| 500,000 updates/s asked for a 1.8 GB checkpoint every 14 s | Intervals up to four times as long |
| The history held 3 s at that rate | Three times the size |
| During a run the forest reported 0 sites, so a 4 GiB node could be made its substitute | It reports the run's sites, and a substitute needs 3/4 of a forest node's memory |
| Staged puts take 33 bytes, but 80 once loaded | They count as 90 |
| Node ids decided which follower a forest read from | It spends equal time at each |
| An overloaded `bench` run ended with requests of unknown outcome, and could not be verified | It completes them |

## Verification

The history grows in chunks, and the oracle drops each link state that unchanged, lighter links make redundant before
it computes the trees. 408M links, 250M updates and 33 versions took 23.0 GiB and 1,350 s of CPU time. The workload's
initial tree generated each link four times, in about 200 s of CPU time; it now does so at most twice, in 108 s, and is
cached. The exported tree is too large to copy, so a saved state holds its checksum.

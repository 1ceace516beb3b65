# Slot loads that restart

`--resize --bulk` seeds 1828 and 1902 failed at f880992: one node's slot loads restarted forever with "no splices from
epoch". The cluster stayed available, but was not healthy and did not truncate.

Each block of a load needs one label request, which failed if the cell had dropped the epoch of the previous reply. The
load then started again. 182 of 184 traced restarts of seed 1828, and 536 of 544 of seed 1902, were within the checkpoint.
Those seeds retain about two epochs, and have three links per block. A large slot on a slow node has the same fault at
another scale.

| Attempt | Result |
|---|---|
| Complete a load once its lag stops decreasing | Wrong guess: that rule applies after the checkpoint. Reverted. |
| A minimum history size, or merging small blocks | Not tried. Either only overrides the simulator's parameters. |
| Compose the dropped splices into one per loader | Not tried. It is bounded only by the tour, and costs time on the cell's critical path. |
| Retain the splices since each loader's last reply | Not built. A finished loader's entry stays until its timeout, so one timestamp retains as much. |
| **Retain the splices of dropped epochs for 60 s after any label request, up to 64 MiB** | Kept. A loader reads its updates from the log, so it needs nothing else. |

Reading the loader showed two more ways to lose a whole load. Each row is a test in `slot_load_test.cc`, with two slots.

| Slow step | Fix | Loads before | After |
|---|---|---|---|
| Each block read | The retention | 44 in 60 s, none complete | 2 |
| The first poll after the load | The load continues with its store | 4 | 2 |
| A label request, so that another forest gets a copy and lacks the splices | The loader asks its last source again | 6 | 2 |

A load still restarts if one step outlasts the retention, if its source is lost while no other forest has the splices,
or after a tour reset or a bulk run. A node that applies updates slower than they arrive never serves, and nothing replaces it.

## Each site once

After a restart of the full graph on 12 nodes, the primaries fetched labels for 14 s. The first guess was the round trip of each of 690 requests. But each forest node exchanged 12 bytes for each of
270M link ends, and [a node moves 235 MB/s](epoch-roofline.md): that is 14 s. Site ids are random, so they do not compress.

A slot now numbers its distinct sites, in four rounds of hash partitions, and keeps each site's index in its labels until all positions have arrived. The numbering does not depend on the thread count,
so replicas can still exchange blocks after a bulk run. It needs no forest, so after a restart it runs during the forest's replay.

| Slots of the full graph | Link ends per distinct site, calculated |
|---|---|
| 3 | 6.8 |
| 9 | 2.5 |
| 51 | 1.2 |

The table is also the factor by which the bytes fall, so those 14 s should become about 6. The measurement was on one machine, where the network is no limit: one slot of 102M links and 10M sites, in two
alternating runs each, with 8 threads and a load average of 90.

| | Before | After |
|---|---|---|
| Restart until healthy, s | 23.8, 22.0 | 21.1, 20.3 |
| CPU seconds of the forest node | 8.3, 8.1 | 1.9, 1.8 |
| CPU seconds of the shard node | 26.4, 25.2 | 35.1, 35.2 |
| Its peak memory, MiB | 7,703, 7,707 | 7,753, 7,750 |

The numbering costs 46 ns per link end, so with many slots it gains nothing.

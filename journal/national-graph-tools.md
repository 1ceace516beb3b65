# Generating and verifying a graph of 115M sites

The national graph has 115M sites and, as `metro`, 1.173B links. `generate`, `bench` and `verify` must handle it on a
machine with 32 GiB and 8 cores. The generator refused more than 100M sites.

## The audit

| Part | At 115M sites | Change |
|---|---|---|
| Link indexes have 32 bits, and must be below the rows' stride, 2.65B | Fits | The limit is 250M sites, with a `static_assert` and a test |
| Initial tree | 7.4 GiB, measured | None |
| Update streams | 4 bytes per site in all, and 147 MB per `metro` session, calculated | None |
| Run records and lag | One record per request | None |
| The history has 32 bytes per row of the graph | 37 GB | See below |
| The oracle reserves 32 bytes per version | 42 GB of address space, which Linux refuses by default on such a machine | It reserves for the stored records |
| A tree has 40 bytes per site, and each thread has one | 37 GB on 8 threads | 20 bytes per site, and 8 GiB in all |

## The oracle stores only the rows that can matter

A row that no update names holds at every checked version. By the cycle rule, only the minimum spanning forest of
those rows can be in any tree. So the oracle puts the updated link ids into a Bloom filter, stores the rows that match it,
and runs Kruskal on the others in 16 passes over ranges of keys. It generates each row twice, and keeps one byte per row for its pass.
A false positive only stores one more row. A row whose version is above the lowest checked version is stored too, because a local read
may return a version within the import.

This uses the oracle's own disjoint sets. Reusing the workload's initial tree was rejected: that is computed with the service's union-find,
and it is the tree of all rows, which lacks the replacements of the updated links.

Not built:

- Smaller records for the rows. Even 16 bytes are 19 GB, before the updates, the sites and the trees.
- Sorting on disk. It needs 37 GB of disk for what can be generated again.
- The same filter for `graph.csv`. A file can repeat a link id, so a row is not known to be final until the end. A file
  still takes 34 bytes per row, and the national graph must be verified without one.

## Measurements

`metro`, seed 7, 4 threads, one run each, on 32 cores with a load average of 70 to 140. The wall times are therefore upper bounds.
No cluster took part. A script wrote the records of 5 minutes at 150,000 updates/s (`tree-hits`), or at 50,000 updates/s with a repricing
from second 5 to second 65 (`region-reprice`), with the rates scaled by the number of sites. `verify --state` computed 33 trees from them, with the initial tree cached.
It checked one trivial answer at each version, and ended by printing the checksum of the last tree.

| | Sites | Wall, s | CPU, s | Peak GiB |
|---|---|---|---|---|
| `generate` to `/dev/null`, and the initial tree | 2M | 6 | 13 | 0.20 |
| | 10M | 28 | 65 | 0.76 |
| | 115M | 394 | 871 | 7.4 |
| `generate --repricing -`, 117M rows and 4.6 GB, one thread | 115M | 33 | 31 | 0.02 |
| `verify`, `tree-hits`, before | 2M | 10 | 27 | 0.83 |
| | 10M | 60 | 168 | 4.1 |
| `verify`, `tree-hits`, after | 2M | 8 | 18 | 0.34 |
| | 10M | 40 | 107 | 1.5 |
| | 115M | 521 | 1,246 | 16.5 |
| `verify`, `region-reprice` | 2M | 9 | 22 | 0.44 |
| | 10M | 43 | 116 | 2.0 |
| | 115M | 664 | 1,655 | 22.2 |

Before and after, `tree-hits` gave the same checksum at 0.5M, 2M and 10M sites. The gains of the two changes were not measured separately.

Calculated, not measured:

- The old `verify` would need about 47 GiB at 115M sites on 4 threads.
- Against a live cluster, the exported tree adds 32 bytes per site: 3.4 GiB, or 25.6 GiB in all for `region-reprice`.
- The peak of `bench` is that of the initial tree. It has not run at this size, since that needs a cluster with the graph.
- Eight idle cores should verify `region-reprice` in about 8 minutes. The trees take about 4 of them, because only three fit at once.
- From its second round on, that is after 115M updates, `tree-raises` needs another 9.4 GB.

## The workload `region-reprice`

**The region.** The bursts of `burst` take a range of link indexes. Cities are numbered by size and placed at random, so at 115M sites the first tenth
of the indexes is the largest city and a part of the second, somewhere else. The repricing instead takes the cities nearest to a seeded one. A test
measures the region's diameter by its most expensive inner link, and fails if cities are taken by number.

**The factors.** A common factor would leave the order within the region, and so nearly all of its tree, unchanged. Each link has
its own factor between 0.5 and 1.5.

**Each link once.** Sessions own links by hash, so their shares differ a little. An equal division, as for bursts, would miss some links and reprice others twice.
Each session counts its links first.

**The end of the load.** If the steady load ended after `--duration`, a slow repricing would finish on an idle cluster, and a shorter run
would report better figures. So the load continues until the repricing is visible.

**Separate figures.** The repricing is due at one instant, so its updates would be most of the lag's samples. They count only in the time until all are visible.

A first run, with 300,000 sites on three nodes that shared four busy cores and 10,000 steady updates/s, verified. Its 306,000 links were visible after 0.71 s,
and the steady lag had a median of 11 ms and a maximum of 592 ms. So steady updates waited behind the repricing's requests for most of its duration.

# Bulk import

Importing the stand-in (51M links, 5M sites) by ordinary epochs took 201-252 s on 64 one-core
machines, against a target of 60 s. The time went into 26M tree changes, which the coordinator plans
and every replica applies. [docs/updates.md](../docs/updates.md#bulk-import) describes the result.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Geometrically growing epochs | Doubling epochs still add about 13M tree links instead of 15.5M |
| Send the rows in cost order | Versions would differ from file order, and the client needs an external sort |
| Filter-Kruskal over the shards after the last row | It handles any update, but nothing overlaps with the transfer, and the 160 MB tree must then reach every forest replica |
| Send rows to the shards, past the log | The log would no longer be the only source of truth |
| **Every forest replica runs a streaming Kruskal** | Chosen: replicas read every update anyway, the work overlaps with the transfer, and the delta has 9 bytes. The price: puts only, and a replaced tree link ends the run. |

## Roofline

A machine moves about 105 MB/s per core, in and out together. The log leader moves each byte once per
member: 51M × 33 B × 5 is 80 s with five members. Packed puts have about 27.6 B (computed, for
`metro`), which gives 67 s. Faster machines reached 53 s.

On the shared development machine a random access took 1.7 ns within 4 MB, and 14-16 ns from 20 MB on,
even when independent. A put needs 3 such accesses for its sites and id, and about 5 in the
union-find. Each merge adds about 6 per tree link. With 11 merges that is 740M accesses, or 11 s.

## Separate machines

Single runs, 5 log, 43 shard and 16 forest nodes. The sets of machines differ in speed.

| Version | To the first answer | Storing |
|---|---|---|
| Ordinary epochs | 201-252 s | |
| First bulk version | 96 s | 650,000-700,000 rows/s; six elections in the first 8 s, under 100 MB of requests at once |
| Also packing, 1 MB requests with a growing window, the cheaper merge, `bulk=last` | 69 s | 962,000 rows/s, then 16 s |

The changes of the last row were not measured apart there. The target is missed by 9 s. The 16 s hold
the forests' backlog, the last merge and `Forest::Build`; their shares were not measured there.
[import-phases.md](import-phases.md) has local ones.

## One machine

14 pinned processes (3 log, 4 forest, 7 shard), `metro` with 1M sites, data on tmpfs, alternating. Other
jobs kept the load average at 30-70 on 32 cores.

| | Import, s | CPU per forest node, s |
|---|---|---|
| `--no-bulk` | 29.3, 25.6, 29.2 | 12-22 |
| First bulk version, which waited for the slots | 12.8, 11.0, 12.0 | 6-8 |
| With the later changes, which does not | 6.6, 6.5, 6.9 | 4-5 |

The streaming Kruskal alone, on 51M links: thread CPU time of adding and merging, side by side.

| Step | Seconds |
|---|---|
| First version, 24 merges | 32.7, 29.2, 26.3 |
| Prefetches restored: GCC had removed calls of a function that only prefetches | 25.5, 23.5, 20.1 |
| Branch-free buckets, a level-by-level union-find, two radix passes instead of five or six | 19.3, 20.0, 15.8 |
| Batches as large as the site count: 11 merges | 14.1, 16.0, 12.7 |

The estimate had been 7.5 s; it assumed that the 20 MB union-find stays in the cache.

## Faults found

- The simulator's first bulk seeds never became healthy: each bulk epoch restarted the slots that were
  still loading. A run now starts only after the log is truncated beyond the previous one.
- Some later seeds passed but took minutes, because the model copies the growing graph for each
  request. The bulk workload now stops adding links at 1,000.

## Misses

- A forest node peaks at 855 MiB, or 180 B per site, against a target of 128.
- A slot holds its staged puts (33 B per link) when it starts to load. With them in `std::string`s,
  the peak was 108-142 B per link replica, against 78-87 by ordinary epochs. In large arrays, whose pages
  the store reuses, it was 79-89 (one run, with a later link store).
- 400M links would have taken seven runs; see [full-size-import.md](full-size-import.md).
- Not tried: a site dictionary per run (about 21 B per put), since records must be readable alone.

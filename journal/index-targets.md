# An index that survives ordinary updates

## Problem

After a minute of central cuts, a search of release 0.2.0 examined 25M of a slot's 44M links. The [range index](range-index.md) failed in two ways:

- A node's lists decided only which link leaves one *interval*. A light link to [another interval of the same fragment](bug-rerouted-trunks-defeat-index.md) forced a descent, at every node.
- [Dead links](bug-withdrawn-offers-defeat-index.md) stayed at the head of the lists, and nothing [removed them](bug-repriced-boundary-defeats-index.md) before a 24th of the links had died.

## Method

`shard_benchmark` replayed traces of one slot of nine on one thread, and checked every certificate. A name ends with the graph's sites. Times are CPU ms per search.
The machine was shared, and one binary varied by 20%, so binaries ran side by side or alternately, except in the fourth to sixth row of the steps. "Examined" is in percent of the slot's links, over the whole trace.
Unless three figures are given, they are **single runs**.

## The design

| Part | Purpose |
|---|---|
| A node lists its lightest link per *target*, a node of the same level | A target within the group is skipped, whichever interval has it. The top level is the former block matrix. |
| A partly covered target is searched once from outside | A descent on the group's side would open every neighbour of that target, on every level. The matrix did this for large groups only. |
| Each entry has the rank of the target's second link, in 16 bits | A dead or internal entry that hides nothing light enough needs no descent. |
| Each node has its *reach*, the span of its links' other positions | A node whose links all end in the interval is skipped, even if its list is full. This replaces the records. |
| A bucket of more than 512 entries is sorted by position | The neighbours of a hub do not read its links. |
| An index counts the time lost to its dead entries | At a quarter of its build time, a job replaces that one index. |

## Each step

| Step | Trace | Before | After |
|---|---|---|---|
| Targets and searches from outside | `trunk-cuts`, metro 2M | 3.2 ms, 23% | 2.4 ms, 13% |
| | `trunk-cuts`, towns 2M | 17 ms, 129% | **19 ms, 136%** |
| | `boundary-cuts`, random 2M | 2.8 ms, 26% | **8.5 ms, 102%** |
| An isolated group's interval no longer counts as part of its neighbour's | `trunk-cuts`, towns 2M | 19 ms, 136% | 5.0 ms, 30% |
| The second rank, in the same build | `boundary-cuts`, random 2M | 8.5 ms, 102% | 4.2 ms, 28% |
| Dead entries count toward a relabelling | `boundary-cuts`, regions-2 4M | 8.8 ms, p99 24 | 6.9 ms, p99 12 |
| Lists are read by cache line, second ranks are prefetched, 16 targets instead of 12 | `central-cuts` 40M, the index's part | 9.8 ms | 7.6 ms |
| The reach | `middle-cuts`, clusters 2M | 0.80 ms, 8.7% | 0.62 ms, 1.8% |
| | `trunk-cuts`, towns 4M | 8.8 ms, 20% | 8.3 ms, 15% |
| Dead entries replace one tier's index instead | `boundary-cuts`, regions-2 4M; jobs per epoch | 3.2 ms | 2.5 ms |

The wrong guesses:

- **Targets alone made two traces worse.** A list with one link per target must descend at each dead entry, where the old list simply had the next link. And an isolated group's own
  links counted as dead entries of the range that had absorbed its interval.
- **The records seemed unnecessary.** In a cluster with random links every low list is full, so a search read up to a block at each end of an interval. The reach restores that case in 8 bytes per node.
- **Holes seemed unnecessary.** Without them the small traces were unchanged, but `central-cuts` 40M took 20 ms instead of 16. They stay, up to 1,024 positions.
- **A whole relabelling seemed enough against dead entries.** The script with withdrawn offers passed, but a trace showed 86 of its 100 searches ending in a scan: the job was too slow. With one tier's index, 16 did.

Lists of 8 targets on level 1 save 1.2 bytes per link, and made the index's part 15 to 40% slower on three traces of `trunk-cuts`.

## Lists are not refilled

An offline model had favoured refilling a list from its children when a link dies. It was **rejected by reasoning**, and not built:

- The children's lists are truncated, so they cannot give a block's lightest link to a distant block. A refill must read the node's buckets: about 30,000 entries for a block.
- Every replica would pay for every dead link in its epoch's critical path, whether or not a search ever meets it.
- Forks and snapshots share the lists, and still have the link. Each refill would need a copy.

## Result

Three alternating runs. Both programs divide the search by its work. The new one also has that period's faster mapping and scan, and the scan runs only where a search exceeds its budget.

| Trace | Search before | Search after | Examined | Jobs per epoch |
|---|---|---|---|---|
| `trunk-cuts`, towns 4M | 25, 30, 28 | 8.7, 6.7, 7.7 | 114% -> 15% | 1.8 -> 1.8 |
| `trunk-cuts`, metro 4M | 6.4, 5.2, 6.4 | 3.9, 4.6, 4.9 | 25% -> 7% | 1.4 -> 1.7 |
| `boundary-cuts`, regions-2 4M | 8.3, 7.7, 8.7 | 5.6, 6.7, 6.1 | 59% -> 29% | **0.8 -> 2.5** |
| `hubs` 2M | 0.53, 0.51, 0.46 | 0.36, 0.41, 0.43 | 4.1% -> 0.5% | 0.5 -> 0.4 |
| `tree-raises` 2M | 4.1, 3.6, 4.3 | 4.0, 3.7, 4.8 | 20% -> 13% | 3.0 -> 3.6 |
| `price-regions`, regions-64 2M | 2.7, 2.5, 2.4 | 2.7, 2.4, 3.2 | 16% -> 16% | 2.6 -> 3.4 |
| `central-cuts`, random 8M | 3.1, 3.4, 2.9 | **3.4, 3.6, 3.5** | 5.1% -> 5.9% | 5.7 -> 7.0 |
| `boundary-cuts`, ties 2M | 1.2, 1.2, 1.1 | **1.5, 1.5, 1.5** | 11% -> 13% | 0.6 -> 1.0 |
| `central-cuts` 40M, 75 s of updates, one run | 30, p99 55 | 24, p99 39 | 8.4% -> 3.8% | 7.4 -> 8.4 |
| `trunk-cuts`, towns 40M, 210 s, one run | 44, p99 72 | 36, p99 56 | 12% -> 7% | 14 -> 14 |

A part of the fall in examined entries is that a list now counts by the cache lines read.

**Cost.** Building an index takes 20 to 35% longer, and a relabelling 15 to 20%. A store has 0.6 more bytes per link, and its peak during a relabelling 1.1 more, both measured before the reach, which adds 0.15.
On random graphs, searches are 10 to 25% slower.

## What is left

- **Outdated coordinates double a search.** On `central-cuts` 40M it takes 12 ms after the import and 20 to 38 later, 40% of it outside the index, mostly in the mapping. Tripling `kSearchTimeWeight` gave
  22.0 ms instead of 24.6, and a p99 of 37 instead of 48, for 60% more time in jobs. It was not adopted, since that cost was not measured in a cluster.
- **The loss per outdated interval is a constant,** but an interval in a cluster with random links costs about 3,000 entries. Such a store relabels too late.
- **A group with several intervals in a large cluster with random links,** whose lightest way out is expensive, reads its partly covered blocks whole.
- **Only a replica that searches learns of dead entries.** A standby replaces its index after its first searches, or with its next relabelling.

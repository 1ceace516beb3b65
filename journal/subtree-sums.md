# Questions about parts of the tree

## Problem

The sites and the cost behind a link, the heaviest links, the subtree that joins some sites and the components under a cost each took an export of
the whole tree. The goals at 40M sites were 5 ms for a subtree and 200 ms for the heaviest links. The forest could spare about one byte per site, and nothing per epoch.

A subtree is an interval of the tour, so its site count is free. Its cost is the hard part: an exact sum takes 32 bytes, and the current tour is the base's tour
cut into a million pieces by the layers.

## Options for the subtree's cost

The first four were rejected on estimates, and not built.

| Option | Estimate |
|---|---|
| A prefix sum per piece of each splice | Up to 10 bytes per site, and a prefix lookup per piece in every merge |
| Sampled sums per piece | A query multiplies by the sampling interval in each layer |
| Samples by tour position that each epoch advances | About 2 µs per tree change, which nearly doubles the compaction's cost at high rates |
| Sorted cost changes inside `TourChange`, merged with it | No slow first query, but 2 to 4 bytes per site at the layers' peak. A link's cost must also count at a position that survives a rebuild, and the base can sum only by child |
| **Prefix sums in the base, and an index per layer that readers build** | 0.5 bytes per site, and nothing per epoch |

Two observations make the last one work. In the order of the lower tour, almost every piece lands on the same side of the link as the piece before it. So one scan of
the pieces, at 1.5 ns each, leaves only the places where a change crosses the part's boundary: 3 for most links, and up to 46,000 for a trunk link. And since the index belongs
to one base, each link may count wherever the stored tree finds it cheapest.

A batch labels the intervals between all its links' tokens, and takes the same single scan.

## What each change gained

`subtree_benchmark` at 40M sites, in CPU time, with layers of up to 870,000 entries. The machine's load average was 20 to 100, so differences under 30% mean little.

| Change | Before | After |
|---|---|---|
| The index follows a layer's merges by comparing entries, instead of being built again. First query after 10 epochs: mean; maximum | 12; 109 ms | 3.5; 20 ms |
| `TotalCost::AddAll` sums the mantissas of each exponent first. The base's blocks, per rebuild. The base's keys became a separate array at the same time, so this is not its gain alone | 661 ms | 116 ms |
| Heaviest links: a bound from the blocks' maxima and `nth_element`, instead of two heaps. 250,000; 10,000; 100 links | 1,381; 42; 7.6 ms | 266; 24; 14 ms |
| Prefetching in the base's sums. 10,000 subtrees | 89 ms | 77 ms |

On a running node with 40M sites, where 48% of 50,000 reprices/s hit tree links, requests arrived 150 ms apart. Updating the index in the background every 250 ms gave
a median of 7.6 to 8.6 ms. Every 50 ms, with the prefetching, it was 3.2 to 4.0 ms. The large layer is merged about once a second, and a request that comes before the next update pays 10 ms for it.

## Effect on lag

`metro` with 300,000 sites on three local nodes, at 50,000 updates/s and 20,000 queries/s, in alternating runs of 9 to 12 s. Four clients each repeated one question at its limit.

| p99.9 lag, ms | First series, load average 64 to 92 | Second series, 48 to 124 |
|---|---|---|
| No further readers | 23, 77, 59 | 57, 126, 35 |
| The four questions | 105, 88, 114 | 32, 47, 33 |
| Four clients with tree exports and batches of queries | | 36, 56, 50 |

The first series looked like an effect, and the second reversed it. The machine's other work decides these figures, so an idle machine must settle it. On the node with 40M sites, the slowest
acknowledgement took 197 ms before the readers started, and 253 ms while they ran. The simulator shows that a blocked subtree lane delays no epoch.

## Wrong guesses and what is left

- I expected the reused tokens of removed links to scatter over the tour, and to cost a step each. Most queries have fewer than 20 steps; the slow ones have real crossings.
- One run at 40M sites showed 1.7 ms. It repeated an earlier run's seed on the same data, so its reprices changed nothing. It is not in the figures.
- The random test passed with each of three checks for the reuse of an index removed. It now keeps old views alive, and two directed tests cover the other cases.
- The first request after a minute takes up to 230 ms. Summing a small subtree directly would avoid that for most links, but needs a layer's links by position.
- With random links instead of local ones, a subtree takes 6 ms instead of 1 to 2.
- The scan of the pieces takes 1 to 2 ms however small the subtree is.

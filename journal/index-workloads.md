# Workloads that defeat the range index

## Problem

An independent driver made release 0.2.0 examine 25M of a slot's 44M links per search, and three testers' scripts did worse. None of the
project's workloads showed that: `tree-hits` cuts off small subtrees, and `middle-cuts` has 16 cuts per epoch. The scripts had two causes:
light links between two intervals of one fragment, which appear only after a relabelling, and dead links at the front of the index's lists.

## Design

One stream serves three workloads. Every second update modifies a link from a list of initial tree links, and at most 4,000 of those are modified at
a time. No link becomes cheaper than it was initially, so every such update hits the tree without the generator maintaining it.
[The parameters](workload-parameters.md) have the details.

| Workload | The list | The other updates | Purpose |
|---|---|---|---|
| `central-cuts` | The most balanced links | Tree hits | Large fragments |
| `trunk-cuts` | The most expensive links | Tree hits | Every inner link of a fragment is lighter than its replacement, so a scan cannot end early |
| `boundary-cuts` | The links between regions of equal size | Withdraw the other links between regions, the lightest first | Dead entries |

The graph `towns` is the chain of small clusters from one of the scripts.

## What they do to the index of 0.2.0

`shard_benchmark` replayed one of 9 slots on one thread. The figures are the entries examined per search, in percent of the slot's links, in the first tenth of
a trace and in its worst tenth. Each is one trace of 500 to 700 epochs with 1,000 to 1,500 updates.

| Workload | Graph | Sites | First | Worst |
|---|---|---|---|---|
| `tree-hits` | `metro` | 4M | 2 | 4 |
| `central-cuts` | `metro` | 4M | 7 | 23 |
| `central-cuts` | `towns` | 2M | 7 | 178 |
| `trunk-cuts` | `metro` | 4M | 13 | 33 |
| `trunk-cuts` | `towns` | 4M | 13 | 203 |
| `trunk-cuts` | `regions-64` | 2M | 65 | 140 |
| `boundary-cuts` | `regions-2` | 4M | 21 | 128 |
| `boundary-cuts` | `random` | 4M | 18 | 41 |

On the full graph and 12 nodes, `central-cuts` gave 0.2.0 a lag of 377 ms at p50 and 926 at p99.9, where the independent driver had 309 and 864.
It examined 11M links per search after a minute, so it is less hard on the index than that driver.

With a cached initial tree of 40M sites, `central-cuts` starts in 17 s and 0.9 GiB, `trunk-cuts` in under a second, and `boundary-cuts` in 37 s and 1.3 GiB on 8 threads.

## What did not help

These had 2M sites and `metro`, where `central-cuts` with at most 400 modified links examined 29%.

- A list of only the most balanced 0.2%: 8%. Those links lie on one path, so most fragments between two cuts are small.
- Ten times as many modified links: 19% instead of 33%. Each cut moves the middle of the tree away from the list.
- Nine of ten updates on the list, or a uniform choice from it: 33 to 34%.
- Regions of 50 sites in `boundary-cuts`: 6%, against 19% with 500.
- Hubs, tied costs and 16 large clusters stayed below 15% with these workloads.

A wrong guess was that `trunk-cuts` on `towns` hurts at once at any size. It hurts only after a relabelling, and at 40M sites none was due within 3.5M updates.
After one, searches of 9,700 cuts examined 19% there, in a trace that omitted the other slots' non-tree links. So the small traces overstate the full graph.

## Tests

`WorkloadSearchTest` compares every certificate with a plain scan on these workloads, in a slot with a ninth of the links and in one with the rest.

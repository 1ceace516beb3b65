# Batched queries on small machines

## Problem

Three forest nodes of the 64 answered 88,000 to 137,000 batched queries/s, against a target of 500,000. One core of a
large machine had answered over 900,000. All figures are from 6d5f8f4 at 5M sites, with batches of 1,000.

| Where | After the import | After bursts |
|---|---|---|
| One pinned core of a 32-core machine, over loopback, not verified | 1,255,000 | 625,000 |
| 10 one-core machines, not verified | 484,000; 526,000; 763,000 | |
| 10 other one-core machines, verified; slots were still reloading during the first column | 301,000; 378,000; 493,000 | 234,000; 253,000; 352,000 |

The unverified cluster of 10 imported the graph in 50 s, and the verified one in 55 s.

## Profile

- On the small machines the process had 38 to 44% of the core. The network tunnel and the hypervisor took 43 to 50%.
- After the import, the climb in the base's Borůvka tree has 25% of the samples and the id lookups 11%. No JSON
  function has more than 6%.
- After bursts, reducing paths through the layers adds 20%, and each path becomes several paths of the base. Compaction
  follows the updates, so an idle replica keeps its layers.

These explain a factor of about four. The rest of the gap on the 64 machines may be their speed; they were not profiled.

## Designs

[forest-path-index.md](forest-path-index.md) compares three indexes: a link-cut tree is 2.5 to 12 times slower per
query, and a range maximum in Kruskal order is up to a third faster but builds 6 to 8 times slower.
[forest-compaction.md](forest-compaction.md) has a third layer, which made queries 52% slower. Not tried: a binary
query body, to cut the traffic. A rebuild when a replica is idle came later ([rebuild-stalls.md](rebuild-stalls.md)).

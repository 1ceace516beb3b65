# Broadcasts and Borůvka steps among the shards

## Problem

In a large epoch a cell sent the splice and the fragments to each of its shard nodes, and got up to one link per cut back from each
slot. On 64 one-core nodes, a cell of 0.1.0 moved 38 MB in an epoch of 130,000 tree hits, and a shard node 2.8 MB.

## Design

A distributed Borůvka usually ends with the owners holding the result, so a failed owner needs a substitute. Here the steps only *filter*:
a winner stays with its slot, and each slot still sends its own result. The rule that every slot must be covered is unchanged, a
secondary's unfiltered certificate can replace a filtered one, and a member that waits too long sends what it has left.

A tree of pairwise merges was rejected by calculation: each of its four to six levels moves a whole certificate over one connection.

The stripes of a broadcast travel between gateway threads. A shard's thread can be busy for hundreds of milliseconds, and everyone
would wait for its stripe.

## Measurements

Each figure is one run of `tree-hits` on `metro` in overload, in updates/s until the last one was visible. The nodes restarted between
runs, and each cluster's final tree was verified. `--cuts-per-merge-member` and `--min-broadcast-saving` switched the parts off.

**64 one-core nodes, 5M sites, 15 s at 200,000 or 220,000/s.** The one-pass search was not built yet.

| Variant | Updates/s | Merges that timed out |
|---|---|---|
| 0.1.0 | 124,000 | |
| Neither | 132,000 | |
| Broadcast | 139,000 | |
| One merge of all 43 slots | 129,000 | A third |
| Both | 123,000 | A third |
| Both, merges of about 7 slots, some across two cells | 162,000 | Half, at the worst node |
| With the parallel forest stages: neither | 136,000 | |
| With them: both, **merges within each cell** | 161,000 | A fifth, at the worst node |

A second run of the last row was made, but its figure was not saved.

The plan was one merge of all slots, which gives the coordinator one link per cut instead of one per cell. It lost: the slowest forest node took
580 ms to apply a delta, and the mean one 350, so the slots of the other cells timed out while they waited. The barrier also defeats
hedging, which starts at the median result. Within a cell the slots start together, and the cell alone knows the members.

**Eight-core nodes: 5 log, 3 forest and 13 shard nodes in one cell; 10M sites; 10 s at 550,000/s.** The slots have the size of the full graph's.

| Variant | Updates/s | The cell's `merge`, µs per update |
|---|---|---|
| Neither | 282,000 | 0.65 |
| Merge | 318,000 | 0.03 |
| Broadcast | 368,000 | 0.65 |
| Both | 493,000; 454,000 in 15 s at 500,000/s | 0.02; 0.04 |

In the last run the slots returned 1.5 links per cut. An epoch of 357,000 updates took 264 ms to collect, of which the Borůvka steps and their waits were
about 100; 118 ms to plan; and 390 ms to commit a delta of 6 MB, although applying it took only 150. So the delta's way through the log
leader is the next limit.

## Not done

The thresholds of 1,000 cuts per member and 2 MiB are estimates from the cost of a packet, and were not tuned. Deltas still use
their own relay tree, and slot queries and bulk runs their own fan-out.

# The roofline of an epoch

The release's roofline counted the hops and copies of its own protocol, so it could not show that the protocol was the problem. This one counts
what the hardware must do for the algorithm: a replicated tour, links hashed over the shards, and one pass over their labels.

## The hardware

Measured on the 8-core virtual machines, by programs without spantree, unless a journal entry is named.

| Resource | Figure |
|---|---|
| Round trip | 2.3 to 2.8 ms, so 1.25 ms per hop |
| One connection; a whole node | 70 to 200 MB/s; 235 MB/s |
| Sequential writes to memory, one core | 20 to 38 GB/s |
| A random cache line, with misses overlapped | 6.4 ns per core |
| A position lookup in a cached table; in one of 8 to 15 MB | 2.3 ns; 4 ns ([shard-full-scan.md](shard-full-scan.md)) |
| Fresh memory | 4 ms per MB ([early-stall.md](early-stall.md)) |

## The work per tree hit

From a `tree-hits` trace with epochs of 200,000 updates: 0.53 cuts, 0.36 light links, 3.1 splice pieces; 19 bytes of delta, 6.5 of splice and 2.3 of
fragments. The cache lines are an estimate from the code: about 10 to find the cuts, 45 to classify and plan, and 25 to apply.

| On the critical path, 40M sites and 51 slots | Fixed, ms | Per update, ns |
|---|---|---|
| Forest stages: 80 cache lines on 8 cores | | 64 |
| The pass: 16M lookups on 8 cores | 4.6 to 8 | |
| Splice and fragments: one copy, sent and relayed once | | 75 |
| Certificates: each shard sends 0.7 links of 16 bytes per cut, and the coordinator receives one | | 61 |
| Hops: to the shards and back; in a large epoch also 1 to relay and 8 to merge | 2.5 to 14 | |
| **Sum** | **7 to 22** | **200** |

The updates and the deltas can travel during the next epoch. They fill the coordinator's link at 5M updates/s.

| Figure | Bound | Derivation |
|---|---|---|
| Lag at the planner's load | 26 ms | The write (3 hops and an fsync), two epochs of 7.2 ms, the commit (4 hops and an fsync), the answer |
| A `tree-burst` | 230 ms | 7 MB through one node twice, an epoch of 102 ms, a delta of 7.6 MB twice |
| Sustained tree hits | About 2.7M/s | A forest node's 8 cores at 3.0 µs per update. That is the measured CPU time of the stages, the index and the codecs on one thread (2.9 µs), plus a base rebuild at the memory's speed. |

So the rate is bounded by the forest's CPU time, which every replica spends, and not by the network or the shards.

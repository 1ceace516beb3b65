# The bytes of an epoch

## Problem

On 64 one-core machines, `tree-hits` at 50,000 updates/s had a p99.9 lag of 922 ms on the `metro` graph and
1,565 ms on `random`. The coordinating cell moved 756 bytes per update, and a byte costs such a machine 9.5 ns:
7 µs per update, against about 10 µs in its process.

## Result

64 local processes (5 log, 43 shard, 16 forest), `tree-hits` with 1M sites at 25,000 updates/s for 12 s. The
builds ran in rotation, three times, and every run was verified. Figures are bytes per update on the busiest
node of each role. The load average was 60 to 110 on 32 cores, so hedged searches vary the counts, and **the
lag of these runs (p99.9 from 0.7 to 3.9 s, in no order of builds) shows nothing**.

| Build, including the rows above | Forest, both ways | To a shard | From a shard | From the log leader |
|---|---|---|---|---|
| Before (cdff646) | 749, 812, 811 | 24.3, 25.7, 25.6 | 18.6, 22.3, 22.5 | 290, 284, 287 |
| Bit-packed columns (773d49d) and one copy of a delta per replica (efd05a9) | 541, 456, 462 | 12.5, 11.6, 13.2 | 17.6, 16.8, 14.5 | 243, 230, 215 |
| Positions instead of sites (ed37f93) | 308, 293, 322 | 11.4, 10.9, 11.9 | 7.9, 7.8, 8.8 | 190, 183, 223 |
| A coordinator without shards, and the other changes up to 6cf2973 | 284, 296, 280 | 11.5, 11.2, 11.6 | 8.2, 7.6, 7.3 | 202, 202, 170 |

The two changes of the second row were measured only together. The second does not touch the shards, so their
columns give the first one's own gain: about 18 bytes for each of 11 shards, 200 of the 305 saved.

On the 64 machines, commit 6087329 had a p99.9 of 387 ms on `metro` and 397 on `random`, in one run of 300 s
each. That includes [cell-choice.md](cell-choice.md) and [layer-merges.md](layer-merges.md), and they were other
machines than before.

## The changes

- **Columns.** One codec serves all bulk fields. The rank of a splice piece is predicted from the two pieces
  before it. A dearer cut link only bounds the search, so it takes the key of one of 64 quantiles.
- **One copy of a delta.** The coordinator sent it to the log and to four replicas, and read it back. A large
  one now goes to the cells only, two per sender, and the log omits a payload whose checksum the reader names. That
  works only if the reader polls again between proposal and commit, as it does while updates arrive.
- **Positions.** Two random site ids take 16 bytes, and two positions 5 to 6, which also imply the fragments. The
  exact check of a replacement's fragments became a 16-bit hash of its sites. A radix sort replaced the
  tournament tree of [epoch-pipeline.md](epoch-pipeline.md), so that one function merges in cells and plan; the two
  were not timed against each other.
- **Packed requests in the log** (345f249), for all operations and from 2 KiB on. The unit test's mix of `metro`
  operations takes under 15 bytes per update instead of 19. The table's last row includes it, but there the leader's
  bytes did not fall beyond their variation. Its effect on the sustained rate was not measured alone.

## Wrong guesses and defects

- Positions were expected to save CPU as well, since the coordinator no longer looks sites up. `PlanDelta` fell by
  4 to 6%, but classification rose by 6 to 10%, and the forest's total did not change.
- Zigzag coding of cost differences made the negative ones odd, which destroyed their common power of ten: 8.8
  bytes per link with dense ids, against under 5 with a bias and a separate first key.
- The first form of the quantile bounds marked them and removed only the marked links from a certificate. A stored
  link that tied with its own bound then stayed or not, depending on the store's tiers. The tree was right, and no
  test saw it; `shard_benchmark`, which compares certificates with a recording, did (fixed in 9011a34).

## Not built

The gains are estimates per `tree-hits` update, against about 8 µs for a large epoch's critical path.

| Idea | Gain | Why not |
|---|---|---|
| Shards relay the splice to each other | 0.5 µs | A dead or cut-off relay stalls three more shards, and each shard gets more peers |
| Keys first, and ids only for the winners | 0.4 µs | The second round costs as much in epochs of 8,000 updates |
| Speculative bounds for deleted links | | With thousands of cuts some bound always fails, so every epoch needs two rounds |
| Deltas that refer to the epoch's updates by index | 0.3 µs | A replica could not prepare a delta before it has the updates |

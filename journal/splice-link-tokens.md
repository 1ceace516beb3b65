# Splices without the tokens of exchanged links

## Problem

A splice was a permutation, so the two tokens of a removed link became those of some added link, usually far away in the tour. No label refers to a
link's token. But each such piece still divides the intervals that a search maps back through the splice. In a model of the range index, keeping these
pieces reduced the gain over a scan from 22 to 2.8.

## Options

| Option | Result |
|---|---|
| Send the permutation with a flag per piece | Not built. The permutation also attaches free tokens to neighbouring pieces, which a flag cannot separate. |
| **Send only the intervals that stay in the tour** | Chosen. The forest has them before it completes the permutation, which it still needs for its own layers. |

A piece now has an end of its own, which takes 4 more bytes in memory. The wire form has two more columns: the gap after each piece in both tours.
Its size was not measured again. No stored format contains a splice. A composition drops what falls into a gap. It merges equal offsets only if the
pieces are contiguous, since another piece can lie between their targets.

## The gain alone, with the position index

The guess was that these pieces also slowed the position index. For this measurement, its inverse splice was adapted to gaps.
`shard_benchmark --workload tree-hits --sites 2000000 --slots 8 --traced-slots 1 --threads 1` ran three times per version, alternately, on a
shared machine. The figures are means per epoch, before → after.

| Graph; updates per epoch; epochs | Pieces | Search, ms | Background jobs, ms |
|---|---|---|---|
| `metro`; 200; 1,200 | 710 → 595 | 2.01 to 2.16 → 2.03 to 2.04 | 0.93 to 0.96 → 0.80 to 0.82 |
| `random`; 200; 1,200 | 617 → 499 | 1.34 to 1.41 → 1.43 to 1.47 | 0.79 to 0.83 → 0.62 to 0.68 |
| `metro`; 2,000; 300 | 7,020 → 5,893 | 21.4 to 22.4 → 18.5 to 19.6 | 0.66 to 0.77 → 1.3 to 2.3 |

So the guess was mostly wrong: the total CPU time falls by only 4 to 8%. The likely reason is that the position index already skipped pieces
without labels, by a bitmap of the occupied positions. The range index has no such bitmap.

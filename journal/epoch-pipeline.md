# Overlapping and shortening the stages of an epoch

## Problem

An epoch was a serial chain: cuts, routing, splice and updates, search, classification, merge, plan, commit, apply.
On 64 one-core machines at the planner's load, commit and apply took 14 ms of about 42, and a backlog drained at
200,000 updates/s. Local figures below are from one 32-core machine at a load average of 25 to 50.

Plan, apply and the next epoch's cuts depend on each other, and each runs whole on one machine. Their sum bounds the
throughput however the rest overlaps. Locally that is 0.43 to 0.45 µs per `metro` update in epochs of 130,000.

## Applying the delta during its commit (d251eae): kept

The coordinator relays the planned delta, replicas apply it on a private view, and the next epoch's request
confirms it. Commit and apply then take their maximum instead of their sum.

Its own gain was measured later, in [own-gains.md](own-gains.md). Locally, three alternating runs had a p99.9 lag of
344, 54 and 844 ms without it and 328, 248 and 1415 with it, following the machine's load. By the stage times of the
one-core machines it should save the 3 to 7 ms of an apply per epoch. Each replica receives the delta twice.

Not built: letting the shards search on the uncommitted epoch as well. A slot cannot roll back, so a delta that
lost its commit would reload every slot. It would save only the part of the commit that exceeds the apply.

## Overlap in large epochs (9c3e3fe): kept

Primaries advance during `FindCuts`, changed links are classified during the search, and secondaries advance during
the plan. 15 processes, `metro` with 500,000 sites, 6M updates offered within 4 s, alternating and verified:

| | Collect per epoch of about 180,000 updates, ms | Highest lag, s | Messages to a shard per epoch |
|---|---|---|---|
| Without | 242, 197, 155 | 8.5, 7.5, 4.6 | 1.9 to 2.2 |
| With | 113, 140, 127 | 3.1, 4.6, 4.5 | 3.3 to 3.4 |

The first two runs without it were disturbed more: their `apply`, which the change does not touch, was 53% and
14% slower. The third pair, 18% in collect and 3% in lag, is the fairest. The first version looked up the attempt's
updates twice to get the changed links early, and was slower than no overlap in a single run (122 against 104 ms).

`tree-hits` epochs have few updates but many cuts, so they missed the threshold of 16,384 updates. Counting each
cut of the previous epoch as 6 updates changed the median lag at 200,000 updates/s from 122, 115 and 93 ms to 87, 82
and 101, and the p99.9 from 287, 219 and 152 to 153, 186 and 191 (same cluster, alternating, verified).

Runs of large epochs exposed wrong labels in hedged secondaries that searched directly after a deferred splice,
a fault of the link store that 410fdc8 fixes. Checking each certificate's fragments against the forest located them.

## Routing

| Cuts and routing, ns per update, three alternating runs | |
|---|---|
| Index the updates by slot, and encode a slot's share on demand (eec9b8b) | 212, 261, 233 |
| One pass over the decoded updates, into reused buffers (kept) | 173, 170, 175 |

The first was meant to take the secondaries' share off the critical path. With 9 slots every cell needs all of
them; it was not tried with more.

## Merging certificates: replaced since ([epoch-bytes.md](epoch-bytes.md))

Certificates are sorted already, so a tournament tree replaces concatenation and sorting. Thread CPU time in ns
per link, for synthetic certificates over 12,000 fragments:

| Input | Sort | Tournament tree |
|---|---|---|
| 11 certificates, 49,000 links (a cell) | 66, 58, 58 | 25, 28, 27 |
| 4 certificates, 45,000 links (the coordinator) | 65, 63, 64 | 18, 19, 18 |

## Compact splices and fragments (1a77ba5): kept

A splice piece is sent as its length and its rank in the new tour, a fragment boundary as a length and two bits,
and a dearer link without its sites. In one `tree-deletes` run each, with 6 shard nodes, a node received 25.6 bytes per
update instead of 41.1; that includes its half of the updates themselves. Certificates stay at 40 bytes per link: 24 of
those are random ids, so varints would save only a fifth.

## Epoch size

`--max-epoch-updates` stays at 200,000. At the 300,000 updates/s that one-core machines reach, such an epoch takes
0.7 s, and an update can wait for two.

# Taking payloads off the log leader

## Problem

The leader sent each update and delta to four followers, and the followers sent each update to 8 forest replicas, or 16 on one-core
nodes. A burst of 400,000 updates was visible after 570 ms, the full import took 284 to 400 s, and in an overload of tree hits the
delta's commit was the longest stage.

## Roofline

Every forest replica needs every update, so no design is faster than one node's input. Plain TCP among groups of 5 and 8 machines of
8 cores, all sending to all, gave each node 150 to 340 MB/s in each direction. Saturated connections paused for 10 to 60 ms, and two
of 132 for 220 ms. The slowest node sets the rate.

| Load | Packed bytes per update | At 150 MB/s | If one node sends four copies |
|---|---|---|---|
| Import | 27 | 5.5M rows/s | 1.4M rows/s |
| Reprices | 11 | 13M/s | 3.4M/s |
| A burst of 400,000 reprices | 11 | 30 ms, plus 10 ms for 7 hops | 120 ms, and 60 ms more to the readers |

A commit needs two round trips of 2 to 3 ms and one `fdatasync`, and a read index two round trips.

## Designs

`log_benchmark` runs all four.

| Name | Path | Flags |
|---|---|---|
| Direct | As before: the leader to each follower, and a follower to each reader | `--min-round-bytes` and `--min-proposal-bytes` of 1000000000 |
| Leader | The leader sends each chunk to one follower, which relays it; so does one reader | `--min-proposal-bytes 1000000000` |
| **Source** | Also, a gateway or coordinator sends a large payload through the followers | None |
| Groups | A majority of one of two groups of five stores a payload, with the same relays. Raft then orders its descriptor. It has no recovery. | `--storage-groups 2` |

## Measurements

Separate machines: 5 members, 3 writers, and 8 readers of 8 cores or 16 of one core. There is no epoch. The designs ran in rotation, three times,
for 2.5 s each and with a new leader, so these are no sustained rates. *Read* is the time until the last reader has unpacked a request.
The benchmark counts versions, but compares no contents; the tests do.

| 8 cores | Direct | Leader | Source | Groups |
|---|---|---|---|---|
| 30 open requests of 1 MB: MB/s at the slowest reader | 39, 36, 38 | 131, 117, 137 | **161, 154, 159** | 40, 20, 12 |
| MB that the writers sent in that run | 187, 379, 197 | 365, 327, 381 | 438, 425, 437 | 631, 583, 579 |
| Read index meanwhile, p99, ms | 185, 118, 210 | 155, 66, 125 | 43, 47, 32 | 25, 24, 34 |
| Burst at one gateway: commit, p50, ms | 60, 54, 68 | 79, 57, 59 | 63, 48, 54 | 67, 54, 53 |
| Its read | 279, 205, 283 | 123, 73, 78 | 111, 73, 69 | 84, 71, 80 |
| 2M reprices/s in requests of 36 KB: commit, p50, ms | 7.5, 7.6, 6.6 | 11.4, 14.3, 13.6 | as Leader | 12.8, 13.0, 13.1 |
| Their read | 17, 22, 18 | 19, 21, 21 | | 19, 21, 21 |
| Copies that the busiest member sent | 4.1 | 1.05 | | 0.5 |

| One core | Direct | Source |
|---|---|---|
| 1M reprices/s: read, p50, ms | 31, 28, 38 | 27, 23, 24 |
| 2M reprices/s | 408, 274, 238, with a growing backlog | 110, 56, 56 |
| Burst | 290, 279, 379 | 142, 130, 141 |
| 50,000 reprices/s, one run: commit, read and read index, p50, ms | | 5.7, 9.7, 4.7 |

**Source is kept.** It reaches the roofline of the slowest node.

- **Groups** stored a third more, but the readers cannot take more than one node's input. Its 12 to 40 MB/s are the overload below, since it
  has no throttle; with one it should equal Source. Its latencies are no better. It would need twice the nodes, and a second
  protocol for old disks, repair and member changes, while Source leaves Raft's storage as it was.
- **The price** is 5 to 7 ms of commit latency at 2M updates/s on 8 cores, where the leader could still send four copies. The readers gain it back.
- **The readers were the larger part of a burst**, not the leader: a follower took about 50 ms per reply of 1.1 MB. Why it was that slow was not found.

## Overload

The first version delivered an offered 110 MB/s, and collapsed when it was offered more. An import always offers more.

| Version | MB/s at the slowest reader, one run each |
|---|---|
| A relay acknowledges at once; a fetch after 30 ms without progress | 42. The benchmark also lacked the node's `malloc` settings. |
| A relay waits up to 60 ms for its group; the fetch delay grows with the backlog | 41 |
| The three changes below, measured only together | 154 to 161 |

- **Wrong guess: that premature fetches were the cause.** Mostly, readers fell behind, lost their subscription, and read from the members while
  the chunks still arrived.
- A timeout of 60 ms let three writers send 135 MB/s regardless of receipts. It is now the failure timeout.
- Per-source windows mean nothing when an import uses 64 gateways, so the leader now delays large writes (`write_throttle`). In a throwaway
  simulation with links of 250 MB/s and one reader of 140, the readers got 129 MB/s with it and 102 without.
- The route used the test of member changes, "stores what was committed at the last multiple of 250 ms". Four times a second that
  excluded the slower followers, which then got everything twice.

**The benchmark's readers never pause, and a forest replica does.** The first import of the full graph stored only 2.6M rows/s. Thread samples
showed the members reading their disks, and no relaying on the four sampled replicas: one pause of 200 ms ends a subscription, and a direct
reader is slower than the streams. The leader now holds a bulk run while a subscriber has 840,000 unread updates, and slows it for one that has left.
A simulator test holds the first rule. Its own gain on real machines was not measured.

## Other attempts

| Attempt | Result |
|---|---|
| Chunks of 115 and 230 KB instead of 57 | At 110 MB/s, reads took 90 to 103 and 67 to 77 ms instead of 48 to 51. One run each. |
| Packing and unpacking without the intermediate array of updates | 38 to 54 ns per update instead of 49 to 67, and no consistent gain in unpacking. Not kept: it repeats the encoding's layout. Packing moved to a background thread instead. |
| Sorting a request by slot hash at the gateway | Not built. Partitioning takes a cell 6 to 16 ns per update: 1 to 3% of a core at 2M updates/s, in parallel with the other cells. A sort would take the gateway at least as long, on the same critical path. It would also lengthen packed consecutive ids, and change the hash that recognizes a retry across an upgrade. |
| A parity chunk, so that a dead relay costs no time | Not built. It adds a third to every node's bytes, and two failures would still need the fetch. |

## Read indexes and the round interval

Confirmations used to wait for the next round of entries: for the previous commit, and during an epoch for 10 ms. That interval had shown no
gain in lag ([own-gains.md](own-gains.md)), and is gone. In the simulator 100 consecutive commits take under 400 ms instead of over 800. By the
earlier measurement the leader sends about a quarter more TCP segments; that was not measured again.

A confirmation now has its own counter, so that it can overtake a request that waits for its chunks without being taken for a sign of loss.
At first its heartbeat also released the waiting entries. But a majority check precedes each write, so 1,000 writes in one second took 701 rounds in the simulator,
with syncs of 9 ms. Without that they take at most 125, and an entry waits for at most two syncs.

The more frequent commits exposed a defect: a hub shared read index requests only among nodes with equal history stamps.

## Combining it with the later write path

The measurements above precede the majority check, write effects, commit records and memory admission. They were not repeated for these changes.

| Finding | Change | Rejected |
|---|---|---|
| The leader puts a write's effects before its updates, so the entry no longer equals the client's stream. Every request of an import job has effects. | A reference replaces only the body, and the prefix travels in the append request. The leader and each receiver hash such a body once more to find its reference. | Streaming the whole entry again: a second copy for every member. |
| A commit record follows each write of a bulk run. The throttle asked whether the last entry is in a run, so it never held one: in the simulator a paused subscriber got 5.8 MB inline. | It asks for the last update. | |
| A fetch timed out below 10 MB/s. | It continues while bytes arrive. A dead source is also noticed sooner, within 0.6 s for any size. | A lower assumed bandwidth: a dead source would block its queue for up to 32 s. |
| The messages that await their chunks had no limit. | 16 MiB per service. | |
| A chunk cache of 64 MiB per service exceeds the margin of a full node of 256 MiB. | It takes 1/64 of the memory limit. A client streams only what the smallest member can assemble. | |
| With a sync latency of 400 ms, the election of a handover outlasted the refusal timeout of 0.4 s, and writes failed. | A call waits for up to 1.5 s while a majority answers. | The former 1.4 s for all calls: a minority would refuse a second later. |
| A small write overtakes the delayed ones, and then waits at most 500 ms for those of its session. | It releases them. | Releasing all: any small write would end the throttling. |
| The gateway told the leader whether a request contains a put. Admission needs their count. | The leader counts them from the column of operations. | |

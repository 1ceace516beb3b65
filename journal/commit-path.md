# The hops of a write and of a commit

## Problem

On the full graph, "apply and commit" took 11 to 16 ms of each epoch at a round trip of 2.5 ms, and 31 ms with a leader whose host withheld two cores. Every update waits for it twice.

Unless stated, the figures are from 12 processes on 8 cores of a shared machine: 7 log members, 3 forest nodes and 9 shard nodes. Each had its own network namespace, and a relay program
delayed every packet by 1.2 ms and limited each node to 235 MB/s. The data directories were in memory. The workload was `tree-hits` with 50,000 sites, and every run was verified.

## The count

| Step | Hops | Also |
|---|---|---|
| Client to gateway | 1 | |
| The gateway's majority check | 4 | The wait for a confirmation round in flight |
| Gateway to leader | 1 | The wait for the previous round's commit |
| Replication | 2, or 3 through a relay | One sync, on another thread |
| Leader to forest replicas | 1, or 2 from a follower | |
| **A delta**: coordinator, leader, followers, leader, coordinator | 4, or 5 through a relay | One sync. It waits for no round. |

A trace of a follower's system calls showed no timer and no second sync, and 0.5 ms between the request and the start of the sync.
Release 0.2.0 and the start of this work do not differ on this path: 6.6 and 6.8 against 6.2 and 6.7 ms with deltas of 19 KB, and 8.7 to 9.0 against 9.1 to 9.7 with deltas of 36 to 43 KB.

## Changes

Three alternating runs at 80,000 updates/s, with deltas of 34 to 43 KB. Each row includes those above. The second build also has unrelated changes, which do not affect the commit.

| Build | Apply and commit, ms |
|---|---|
| Before | 9.7, 9.1, 9.5 |
| Rounds of up to 96 KiB go directly to the followers while the leader's rate is below 8 MB/s | 7.5, 7.5, 7.7 |
| The coordinator sends the log's copy before those of the forest replicas | 7.0, 7.0, 6.8 |

Every round from 24 KiB on had gone through a relay, and that is the size of a delta at the planner's load. A round of one chunk gains nothing there, since the relay sends as many copies as the leader would.
The limit on the rate keeps what [relays](log-dissemination.md) do for a leader with one core. That case was not measured again.

### One copy of a large delta

The coordinator sent a large delta twice over its link: in stripes to the forest replicas, and as a stream to the log. Now the stream's route continues to the forest replicas, from protocol version 7 on.
`tree-burst` with 1M sites, three alternating runs, on cores that the twelve nodes saturated:

| Delta | Until the last replica has it, ms | Until its commit, ms |
|---|---|---|
| 2 MB, before | 19 to 45, median 22 | 32 to 55 |
| 2 MB, one copy | 18 to 46, median 22 | 32 to 93 |
| 4 MB, before | 60, 59, 80, 59, 48 | 81, 58, 69, 56, 110 |
| 4 MB, one copy | 55, 35, 39, 50 | 53, 59, 66, 82 |

So only the larger deltas gain, and the bursts' maximum lag did not change measurably. The coordinator sends half the bytes, which a simulator test asserts.

The gateway of a follower used to send a whole large write to the leader, which streamed it back. It now streams the write itself, and passes its own member a local copy.
That node sends one copy and receives none, instead of sending 1.8 and receiving one. The time was not measured.

### The early advance of the primaries

In a large attempt the primaries advance while the cell finds the cuts, and must then poll again. Traces of the full graph have epochs on both sides of that threshold, which was a weight of 16,384. Medians, in ms:

| Hosts | Weight | Wait for the poll | Transit | Advance | Sum |
|---|---|---|---|---|---|
| Usual | 12,000 to 16,000 | 1.0 | 4.8 | 2.1 | 7.9 |
| | 16,000 to 20,000 | 4.1 | 3.7 | 0.2 | 8.1 |
| With much steal | 12,000 to 16,000 | 0.8 | 8.7 | 1.4 | 10.9 |
| | 16,000 to 20,000 | 6.8 | 6.7 | 0.3 | 13.7 |
| | 20,000 to 24,000 | 8.1 | 5.7 | 0.3 | 14.0 |

The cuts took 3 to 4 ms there, which is less than the second poll. The threshold is now 32,768. That follows from these traces. Twelve local nodes, which have no round trip, showed no gain: at 150,000 `central-cuts`/s, the only one of three pairs on a quiet host had a median lag of 37 ms with both thresholds.

## A slow leader

The leader's process ran for 1 to 3 ms at a time, and was then stopped for twice as long. Its timers were only 1 to 1.5 ms late and its computations were too short to compare, so it did not count as slow.
But an update waits for the leader about eight times. The leader's timers now have their own limit: three times the median and 0.5 ms more.

| One run each, at 50,000 updates/s | Apply and commit | Lag: p50; p99.9 |
|---|---|---|
| No slow node | 6.8 | 49; 71 |
| Slow leader, before | 11.2 | 72; 107 |
| Slow leader, after the transfer | 7.0 | 50; 72 |
| Slow from the start of the load | 9.0 | 62; 116 |
| Slow follower | 7.0 | 51; 73 |

The transfer came after 5 to 7 s, and those seconds decide the p99.9 of a short run. It caused no spike. Six forced transfers between healthy nodes added 0 to about 25 ms to the maximum lag.

With the first version, six pauses of 0.2 to 0.3 s moved a leader, and `LeaderThatHasBeenLateMayStallLonger` failed. A tick now counts with at most 5 ms plus 32 times the average.

A slow node relays no chunks unless all relays are slow, and a relay does not wait for the receipts of its first 2 MiB. Without that bound a slow member would fall behind in an import, and get everything twice.

## Freeing disk blocks

A truncation kept 32 removed segments open for another thread, and removed the others on the thread of the appends ([bug-truncation-exhausts-descriptors](bug-truncation-exhausts-descriptors.md)).
After an import of the full graph those are about 9 GB, on all members at once. That is the likely cause of a stall of 1.4 s, which was not traced.
The segments now go in batches of 32. The last close of a removed file, which includes a replaced checkpoint, shortens it by 8 MiB at a time with pauses.

| 32 files of 64 MiB on ext4 with `discard`, three alternating runs, ms | The removal blocks for | Slowest concurrent sync | All blocks are free after |
|---|---|---|---|
| Removed at once | 406, 421, 409 | 36, 40, 27 | The same |
| Kept open, and shortened in steps | 0.3, 0.2, 0.2 | 12, 8, 8 | 2,866, 3,081, 2,632 |

The cost is that space returns at about 0.7 GB/s, and that a node's exit can wait for one batch or checkpoint. A file is shortened only if a lease shows that no other descriptor has it open.
Three concurrent checkpoint writers raised the median sync from 0.3 to 2.3 ms, with a maximum of 5 to 19. That was left as it is.

## Rejected by calculation

| Idea | Gain | Why not |
|---|---|---|
| No majority check after a recent one | 4 hops per write | A write just after the loss of the majority would not be refused ([the bug](bug-write-without-majority-applied.md)). |
| The leader answers the check at once, and holds the write | 2 hops | In a minority, the loss of its refusal would give an unknown outcome. |
| The gateway asks the members itself | 2 hops | Twelve more messages per write, and it misses a leader that is cut off only from its followers. |
| The followers acknowledge a delta to the coordinator | 1 hop per epoch | A view could be published before the leader's read index covers it, which breaks linearizable reads. |
| The cells find the next cuts during the commit | Up to 4 ms per epoch | It fixes the version earlier, so a late commit adds to the lag of one more epoch. It also needs a forecast of the commit's time. |
| The cell builds its replies to the shards without an executor | Under 1 ms per epoch | It would share the partitions between two threads. |
| The leader copies a streamed payload into no follower's request | About 10 ms for 7.6 MB | The cells' transfer and apply take longer than that commit. |

So a write keeps its nine hops to the forest replicas, and a commit its four. At a round trip of 2.5 ms, they are at least 19 ms of the mean lag.

# The whole-cluster simulator

The promises must hold under combinations of faults that real clusters reach too rarely to test.
`docs/testing.md` describes the result; this entry has the decisions and the bugs.

## Decisions

**The order of requests.** A write without a session may or may not be applied after a timeout, so
the model cannot be built from acknowledgements alone. The options were compared by reasoning.

| Option | Objection |
|---|---|
| Search for an order that explains all responses | Factorial in the number of unknown outcomes, and a failure is reported far from its cause |
| An extra node that reads the log | It is not a replica, so truncation can overtake it |
| **Observe the log's replies to forest replicas** | Depends on a few message types |

The observed order is only a witness: the checker still requires it to explain every response. A
no-op with a unique link id identifies each request. The first version assumed that a forest reads
the log in order, and failed 8 of 200 seeds because a forest rebuild skips to the end of the log.
That was the observer's mistake. It now defers the replies to reads that skip ahead; the check for
gaps is unchanged.

**Power loss inside a callback.** An exception from the file operation would run the `catch (...)`
blocks and destructors of production code, which remove temporary files: a clean-up that no real
power loss performs. Instead the disk takes its surviving image at that moment, the callback finishes
against detached files, and the node sends nothing more.

**When damage is repaired.** The fault model needs to know when it may damage another node. A healthy
status is not enough, since a flipped bit in a checkpoint stays latent until the file is replaced.
A truncation beyond the version of the damage proves that every replica has a newer checkpoint.

**The state of the shards.** Queries show only tree links, so a wrong link outside the tree could stay
unseen. Each run ends by deleting the tree until the graph is empty, which brings every link of the
answering replicas into the tree and needs no access to their internals.

## Bugs found

Wrong guess: that the first runs would find lost writes and wrong trees. None has occurred. All seven
bugs concern availability or freshness. Each test below fails when its fix is reverted.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 12 of 5,000 seeds: linearizable reads fail in a healthy cluster | Under overload the log stores writes faster than epochs take them. A read waited for the last stored update, so it timed out on writes that nobody had been told about | Wait for the highest acknowledged version or epoch. A new leader counts all inherited writes as acknowledged | `BackpressureTest.LinearizableReadDoesNotWaitForUnacknowledgedBacklog` |
| 2 of 15,000: an acknowledged write is unreadable for over 1.5 s | Up to 50,000 updates were acknowledged before their epoch, even with a far smaller `max_epoch_updates` | Limit early acknowledgements to one epoch | `BackpressureTest.AcknowledgedWritesStayFreshWhenEpochsAreSmall` |
| 1 of 15,000: no epoch commits although every replica reports "serving" | A shard doubled its timeout for a cell up to 8 s during a partition, and then waited for a poll that had been lost | Send a copy to the next cell every second, and accept late replies | `PartitionTest.EpochsResumeSoonAfterLongIsolationOfShard` |
| 1 of 15,000: the status is healthy while all linearizable reads fail | They waited for the backlog that a new leader had inherited | Healthy requires that epochs cover it | `RecoveryTest.StatusIsNotHealthyUntilInheritedBacklogIsReadable` |
| 1 of 15,000: the log is never truncated | A slow slot replica kept falling out of its cell's history. Each reload restarted its checkpoint interval, so it never wrote one | Only a written checkpoint restarts the interval | `RecoveryTest.ReplicaThatKeepsReloadingStillReleasesTheLog` |
| Writes stall 1,037 ms when the leader can send but not receive | 600 ms until it steps down, then an election timeout | Step down after 450 ms: at most 836 ms | `SingleFaultTest.InputOfLeaderBlocked` |
| 1 of about 200,000: after a power loss the log never elects a leader | One of three members was corrupt and had lost an entry that no other had. Another had not stored any entry since the first election, and its empty log counted as a second damaged disk | A member records its vote in the first election; an empty log with that record is intact | `RecoveryTest.MemberThatNeverStoredAnEntryDoesNotCountAsDamaged` |

Longest write stall and lag in simulated time, with one node of 3, 5 or 9 faulty, 170 runs per row.
Only the row for blocked input was measured again after the last fix above.

| Fault | Stall (ms) | Lag (ms) |
|---|---|---|
| Crash, pause, isolation or blocked output | 416 | 458 |
| Blocked input | 836 | 458 |
| Full disk | 656 | 336 |
| A sync takes 2 s | 19 | 19 |

An earlier sweep of 1,020 runs of crash, pause and isolation had one stall of 616 ms.

## What the seeds miss

Line coverage of 3,200 seeds showed that exports never had a second page and that readiness was
never asked, so the page size became an option and each run ends with a readiness check. What stays
unexecuted in `src/log` and `src/cluster` is mostly full queues, invalid arguments, forced recovery
and the fragmentation of large entries.

Nine subtler bugs were then planted, with 4,000 seeds each. Six were caught within 500 seeds. The
other three:

| Planted bug | Outcome |
|---|---|
| A restarted member refuses the copy of a write that its previous boot accepted | Needs a duplicate, a lost reply and an immediate restart together. With a fault that combines them, seed 129 caught it |
| Figure 8 of the Raft paper | Not caught. Probably because small entries travel in one message with the new leader's first entry. A scenario in `tests/log` covers it |
| A replica leaves its set before the others have the data | Not caught. Probably because the node keeps its checkpoint, and every simulated node comes back. `tests/cluster` tests that rule |

## Result

At commit a58f71a seeds 1 to 100,000 pass, in 6 minutes on 16 threads of a shared machine: 50 ms of
CPU per seed, 4.4 billion events and 446 simulated hours. The leader changed in 83,833 seeds and the
placement in 9,440; a node stopped on an I/O error in 14,176. All 15 mutations are caught, 12 of them
by seed 23 and the last by seed 747.

The 100,000 seeds passed again at 870ba5e, and at 6d5f8f4 together with 5,000 `--bulk` seeds. In that last
run the leader changed in 83,780 seeds and the placement in 9,508.

At af89266, seed 87908 was the only failure among seeds 20,001 to 100,000; see [backlog-limit.md](backlog-limit.md).

## Seed 3868: the injector exceeded the fault model

At b05e39d this seed left slot 0 unavailable. Node 2 of three was paused beyond the replacement timeout, so
the slots were reduced to nodes 0 and 1. The log was truncated to version 327 while node 2 was cut off at
about 232. Then node 1's shard directory was rolled back, and node 0's checkpoint of slot 0 got a flipped bit.
The documented model allows one damaged disk while a slot has two replicas.

The guard had that limit, but its input was incomplete. The observer took placements only from report replies,
and a log member also reads them from its own log, after which no reply carries them. At both faults the observer
had revision 1 and the nodes had revision 2. It now also reads the placement of each message's sender.

The system was not at fault. With the old guard and the same random numbers, but without applying the flip, the
seed passes: node 1 downloads node 0's checkpoint at version 331.

| Seeds 1,001 to 4,000 | Before | After |
|---|---|---|
| Failed seeds | 1 | 0 |
| `bit_flip` | 1,267 | 1,267 |
| `empty_disk` | 1,304 | 1,304 |
| `old_disk.restored` | 1,405 | 1,405 |
| `failed_sync` | 2,307 | 2,307 |
| `majority_with_old_disk` | 731 | 731 |
| All faults | 42,951 | 42,950 |

In 2,998 seeds every counter is the same, apart from the observed revision. Seed 3868 loses the illegal flip.
Seed 1182 gains a legal one after a return to three replicas. Both runs diverge from there, which explains the total.

The guard decides when damage begins. It would not prevent two latent flips in a slot with three replicas, followed by
a reduction to those two nodes. That is also outside the model; no failed seed has shown it.

With the corrected guard (54d286b), seeds 1 to 100,000 pass, and so do 5,000 with each of `--bulk`, `--resize` and both.

## Open failures of the second design

| Run | Failure |
|---|---|
| `--bulk` seed 7500597 at 99ed6bc; `--bulk --resize` seed 7600314, and with `--competing-deltas` also 7600286, at 4459541 | A slot that falls behind a history of 1,000 bytes relabels all its links and falls behind again, so the cluster does not become healthy. No answer is wrong. The likely fix is a work reply that says that the labels are still valid. |
| `RandomPartitionTest` seeds 5209 and 5254 at 3c157d2, 2 of 300 fresh ones | Writes stall for 510 and 1,010 ms, against a limit of 450. [Fixed](bug-failover-takes-two-timeouts.md). |

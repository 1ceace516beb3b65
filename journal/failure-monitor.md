# One failure monitor, relays and one balancer

## Problem

Eight classes detected failures, each with its own probes, which shared the gateway's thread and connections with large messages.
A leader that reached only the voters caused an outage of 4 s ([leader-connectivity.md](leader-connectivity.md)), a node without a
leader held a write for 1.4 s or more, and a log thread that was busy for 300 ms caused an election.

## Partial partitions

| Option | Outcome |
|---|---|
| Run the leader's connectivity survey ten times as fast | Not built. One late probe out of 64 would cause an election without a fault, and it helps no other role. |
| Forward only the calls to the leader through a follower | Not built. It leaves a coordinator that is cut off from its cells. |
| Relay every message between two nodes through a third (chosen) | A false alarm costs a detour. The survey is deleted. |

The search uses only recent peers, and they forward only to their own recent peers. Otherwise all 1,000 nodes would send to a dead leader.

Simulated random partitions of one node from 20 to 95% of the others, in one direction or both, at 3 to 64 nodes:

| Finding | Stall, ms | Change |
|---|---|---|
| The peer repaired the route before this node noticed a loss, so nothing was resent | 892; 4,520 without a session | A new relay counts as a failure on both sides |
| Nobody monitored the link from the coordinator to a cell | 489 | The coordinator watches its cells, and retries when one recovers |
| A leader that only one to eleven nodes reached stayed through them, and others took long to find those | 590 to 1,690 | It transfers its leadership |

Then all of 700 seeds stalled for at most 450 ms.

## The balancer

A first list for reads sent every node to the few read replicas: 84 peers at 100 nodes, against a limit of 60. Reads now use them
only if there is one per 8 nodes. The balancer and the monitor together are larger than the classes that they replace for
these callers; the relays are new function.

## On separate machines

32 one-core machines, `metro` with 2M sites, faults of 2 s, one of each. The figures are the highest lag around each fault in ms, with
`spantree bench`. Both runs were verified. Without a fault the median lag was 50 to 60 ms at 50,000 updates/s, and 116 ms at 250,000.

| Fault | 50,000/s | 250,000/s |
|---|---|---|
| Leader cut off from all but the voters | 330 | 392 |
| The forest replicas cannot send to the leader | 416 | |
| Coordinator cut off from the log; from its cells | 347; 334 | |
| Coordinator paused | 307 | 386 |
| Cell paused; shard node paused | under 180 | 241 (cell) |
| Leader cut off from all nodes, but not from the client | 477 | |
| Leader paused | 421 | |
| Leader killed | 363 | 653 |
| Longest write stall of the run | 416 | 366 |

This cluster did not sustain 400,000/s. Neither that overload nor the import caused an election or a relay.

A third run, whose forest was not verified, added sequential writers. All their 5,541 acknowledged links were read back.
The plain writers retry on errors, and have a timeout of 5 s. The slowest write in ms:

| Fault | Plain HTTP | Python package |
|---|---|---|
| Leader cut off from all but the voters | 314 | 315 |
| A writer's node cut off; the coordinator cut off | 446; 444 | under 200; 285 |
| Leader killed | 588 | 345 |
| Leader paused | 2,150: its writer waits | 362 |
| Leader's input blocked | 745 | 661 |

**Wrong guess:** that a leader which receives nothing can still ask a follower to start an election. In the simulator it can. TCP stops
sending after one retransmission timeout without acknowledgements, so the followers heard heartbeats for 300 ms and only then began their timeout.
They now count from the last round trip. `InputThenOutputBlocked` simulates this.

A write without a session waited for the refusal timeout although the election had ended. It now fails at the change of leader. With nine
local processes and four kills each, the slowest plain write fell from 446-487 ms to 293-343 ms.

The history checker found three reads that were refused after 112 to 259 ms, without a fault or an election. The refusal timeout was counted from
the start of the oldest open call, so a slow write shortened it for all. It now starts no earlier than the leader's last round trip.
That cause is inferred from the code, and reproduced only in `BalancerTest`.
A variant that tolerated a pause of 320 ms refused after 461 ms in `LostLeaderTest`, above its limit of 450; the kept one tolerates about 300 ms.

## Not changed

A lower minimum retransmission timeout: nodes without a fault had about 21 TCP timeouts each in four minutes, start-up included, so it was not tried.
Separate connections for small messages: only probes have them, and Raft waits for a leader that answers probes.

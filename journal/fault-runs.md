# Fault runs on separate machines

## Problem

The simulator cannot show what real kernels, disks and an overloaded core add to a fault. The history
checker therefore ran against one-core machines that held the 5M-site `metro` graph at the planner's load.
[performance.md](../docs/performance.md) has the figures of the last run. This entry lists every run.

| Run | Faults | Checker | What it showed |
|---|---|---|---|
| 32 machines, first trial | 19 | **Failed**: 8 reads in healthy periods were reset | A power loss sends no FIN, so idle connections of the checker stayed half-open. The check was wrong and was replaced; see [test-changes.md](test-changes.md). Restarting all nodes took 48 s. |
| 64 machines, rehearsal | 65 | **Failed** `majority_required`, then passed on the same record | The fault list had a guessed time for the end of the partition, 0.5 s later than the real one. With the recorded time the record passes. The leader was overloaded: elections without a fault, and acknowledgements delayed by up to 1.3 s. Fixed by 5e0d9f2. |
| 64 machines, by mistake | all shard disks rolled back at once | not recording | That is outside the fault model, but replicas deleted their outdated checkpoints, which were the last copies. Fixed by 870ba5e. |
| 64 machines, 870ba5e, 970 s | 102 | Passed | Longest write stall 985 ms and longest lag 1,138 ms for one failed node outside bursts. An emptied node recovered in 7.8 s and the whole cluster in 25.6 s. |

## A coordinator killed during a burst

In the run at 870ba5e this gave a lag of 5.0 s, against 2.9 s before the takeover timeout became
adaptive. The timeout derived its time per update from the previous epoch. That epoch was small, so its
fixed cost looked like a high cost per update, and the burst's epoch got the maximum of 4.25 s. Probes
of the coordinator replaced the timeout as the failure detector.

## Runs after the speed work

| Run | Faults | Checker | What it showed |
|---|---|---|---|
| 64 machines, 94b3958, 340 s | 39, and one machine that its provider took away | **Failed** `available_when_healthy`, then passed on the same record | The lost machine was missing from the fault list, and the printed violations were reads sent to it. With that fault listed there are none. Its forest replica was replaced after 100 s, not 60, because each new log leader restarts that timeout. A coordinator killed during a burst now gave a lag of 1.05 s. |
| 64 machines, idle, all nodes restarted | | not recording | **The cluster never became healthy.** A slot took its labels from a forest replica with more history than the slot's cell, stopped loading at a version that the cell refused, and reloaded forever. No simulator seed had found it. Fixed by dcf6b3e, with a scenario test that fails without the fix. |
| 64 machines, 6d5f8f4, 920 s | 101 | **Failed** `available_when_healthy`, then passed on the same record | The restart script took a dying process for a running one, so a log member stayed down from second 597 on; its pid file and its log show that it was never started. The fault list said that it was back. With the true end time the record passes, but no period after that counts as healthy. A partition of the leader with that member down stalled writes for 1.6 s; the cause was not found. An earlier evaluation had used the previous run's fault list by mistake. |
| The same cluster, no load | 13 | Passed | The load generator missed its start time. All nodes were ready 13 s after a power loss. |
| The same cluster, 172 s | 12 | Passed | With all five members, three partitions of the leader stalled writes for at most 463 ms. All nodes were ready 28 s after a power loss under load. |

The provider lost 11 machines in two hours, of up to 256. Six were forest nodes, whose processes had
peaked at about a third of the machine's memory. Whether memory had a part in that is unknown.

A wrong-label bug in the link store stopped every forest replica of one cluster at `tree-hits`, before any
fault was injected; see [shard-large-epochs.md](shard-large-epochs.md).

## Runs of the release

| Run | Faults | Checker | What it showed |
|---|---|---|---|
| 32 machines, f7cd3fc, 275,000 updates/s, 390 and 305 s | 20 and 8 | Passed | The first runs near the maximum rate. A paused leader stalled the generator for 2.3 s, about its attempt timeout ([write-failover.md](write-failover.md)). A cell that stayed paused was replaced without a rise in lag, so the 36 s of [scale-runs.md](scale-runs.md) did not recur. |
| 72 machines, de524ec | 20 | Passed | Every election took one term. |
| 32 machines, b05e39d, the planner's load | 45 | Passed | Too few machines: four read replicas cannot answer 20,000 single queries/s while one of them is down, and the median read waited 958 ms. So the next runs at this load had 64. |
| The same cluster, 325,000 updates/s, two runs | 18 and 10 | Passed | |
| 64 machines, b05e39d, 590 s | 33 | **Failed** `majority_required` and `minority_refuses`, then passed on the same record | See below. |
| The same cluster, 100 s | 2 | Passed | Without a majority every write was refused. A leader that was cut off from the nodes but not from the generator stalled it for 1.9 s, which misses R1; the checker's clients stalled for 0.39 s. |

**The failed check.** A planned partition isolated the five founding log members from each other, and was listed as
`partition_all`. But the cluster had replaced one of them three minutes earlier. The new member was outside the
partition, reached the other four and won term 10, as its log shows. A majority could communicate, so the label was
wrong. With the label `partition_bridge` the record passes, and the last run repeated the fault with the current members.

That member had been replaced because its tunnel to the new leader stayed down after an earlier partition had healed,
as did a forest node's. The machines' provider reported both tunnels as unresponsive. The two nodes refused reads
meanwhile; the checker counted that as recovery time, and further faults followed before its 60 s had passed.

**The miss of R1.** The liveness probe was designed for silent nodes, and a cut-off leader is not silent. The probe could
also ask whether the node has a leader. That is not built, since a change would have needed all of these runs again.

**Elections without a fault.** There were two while the full graph was imported, and one during the overload of
`tree-hits` at 150,000 updates/s. A run of `middle-cuts` had a stall of 409 ms without an election; its cause is not known.
In the 590 s run the leader exchanged cells every few seconds for a minute, so that choice is not stable on these machines.

## Former members with old and empty disks

Two runs on 64 one-core machines under the planner's load, at 2f73038 and 86a55a0. The checker passed both, and both trees were exact.
Two log members were replaced, and then all machines lost power. The two former members returned with an intact and an empty disk, and two current
ones with copies from before the change. These four, a majority of the former list, were partitioned from the rest.

In the second run the partition healed 25 s after the power loss, and the longest write stall was 40 s. The checker confirmed that both old
copies lacked acknowledged writes. During the recovery one shard node peaked at 125 bytes per link replica.

# Simultaneous failures and starved nodes

## The problem

A node monitors only the peers for which it waits, which keeps its peer count small. So it began to monitor its second choice only after the first had failed,
and two dead nodes cost two timeouts of 250 ms. The loss of a zone makes that common. Release 5f70cec stalled writes for 2.0 s at 64 nodes. The shared failure monitor had removed most of that.

The first sign was a lag test that went from 246 to 509 ms when the log got seven voters. The guess that more voters slow the failover was wrong. The test kills two cells
in separate rounds, and the lag returns to 274 ms once a shard node checks its second choice in advance. Two more voters only change which slots depend on those cells.

## Each change's own gain

The longest write stall over the three zones in `ZoneLossTest`, in simulated ms. Each row disables one change.

| Without | Dead cell, 70 nodes | Zone, 32 nodes | 48 | 64 | 70 | 100 | 200 |
|---|---|---|---|---|---|---|---|
| Six nodes write every 20 ms: | | | | | | | |
| Nothing | 274 | 286 | 292 | 332 | 313 | 373 | 310 |
| The balancer monitors its next node while the current one is suspected | **510** | 287 | 292 | 334 | **519** | **519** | **540** |
| A forest replica watches two predecessors instead of one | 274 | **510** | **515** | 333 | 301 | 355 | 314 |
| Every node writes every 100 ms: | | | | | | | |
| Nothing | | 232 | 325 | 336 | 320 | 337 | 422 |
| A node's second cell is in another zone | | 232 | 325 | 335 | **434** | **919** | **451** |

The last change showed no gain with six writers, because none of them had two dead parents. A second test therefore writes at every node.
With the limit of the first, 380 ms, it failed after unrelated changes: 406 ms, with the first delta of a new coordinator after 350 ms. Its limit is the target of 500 ms.

| Also considered | Result |
|---|---|
| The routing tree monitors its next parent too | No gain in any column; removed |
| Probe all cells after one failure | Rejected: a stall of all cells would connect every shard node to each of them |
| Attach each shard node to a cell of its own zone | Not built: four cells in three zones would have unequal shares of the shard nodes |

Real processes on one machine with 32 cores, at load averages of 12 to 35, with `tree-hits` on 50,000 sites. Every run matched Kruskal.

| Killed | Updates/s | Longest acknowledgement, ms |
|---|---|---|
| Of 9 nodes, the leader's zone | 50,000 | 280, 273 |
| The leader; the coordinator | 50,000 | 299; 253, 275 |
| Of 64 nodes, each of three zones, twice | 20,000 | 357, 285, 298, 340, 268, 301 |

## Starved nodes

[slow-nodes](slow-nodes.md) has since replaced this mechanism.

A leader or coordinator that ran for 5 ms of every 100 ms kept its role, and raised the median write from 15 ms to between 88 and 290 ms. It answers every probe, and its time
within one delta looks normal. The monitor's ticks already measure what matters, the wait for a CPU, so every message carries their mean lateness; it takes no byte below 1 ms.

The threshold is relative, four times that of the successor, because on an overloaded machine all nodes are late and a transfer would not help. The mean covers 256 ticks, each limited to the failure timeout,
so one pause of any length adds at most 1 ms. After the same throttling of real processes, both roles had moved, and the median write was 10 and 11 ms, against 12 and 11 ms before it.

## What remains

- A read that follows a stalled write at an otherwise idle node can pay a second timeout, for a dead read replica: a lag of 569 ms in one of 108 simulated zone losses.
- The 422 ms at 200 nodes have not been analysed, and no zone loss has run on separate machines.
- A restarted node starts with a lateness of 0, so on an overloaded machine it can attract a role once.
- If a role itself exhausts every node's CPU quota, it moves on every 10 to 20 s, by calculation.

# Faults during resizing

## Problem

Scenarios covered each kind of move alone. Nothing combined overlapping moves with crashes, partitions and
lost disks, and both the simulator and the history checker assumed a fixed set of nodes.

## The simulator

`--resize` adds an operator who never waits and never checks whether a request is safe. Two checks had to
follow the members:

- "A minority acknowledges nothing" uses the last member list that any leader has sent, and lapses for a
  partition once a change begins: two voters of four become a majority by removing one of the others.
- The log may lose one disk at a time, since automatic roles can shrink it to three voters.

| Failure | Seeds | Cause | Fix |
|---|---|---|---|
| A node is never ready | 29 of the first 43 | Its log had been removed, and stayed "rejoining" | Readiness ignores an unused log |
| No leader, for good, after all nodes lost power | 7 of 3,000; three were traced | Nodes store the map every 500 ms, but a member change takes about 150 ms. The voters then lacked an address or the log role, and the map that had them was in the log, not known to be committed. | A list carries its commit index, from which a restarted member applies the log. A Raft message starts the log role. |
| A moved slot reloads forever | 1 of 3,000 | A node without primaries has no work, so its poll waited 100 ms, longer than a small history lasted | A cell advances a slot that is at the start of its history |
| A dead node appears in the table | 1 of 3,000 | A delayed copy of a join request arrived after that node's removal | A request from before the last removal is ignored |

Wrong guess: that the reload loop came from the 50 ms for which a shard without loaded slots sleeps. With
5 ms, 2,000 seeds passed, and the loop returned with two slots that took turns. Registering addresses from
uncommitted maps was considered for the second row and dropped: two leaders can give one id to different
nodes.

With all fixes, 3,900 seeds passed, and 700 with `--bulk`. No seed gave a wrong answer or lost a write.

## The history checker

Treating a resize as a fault would have exempted exactly the period of interest. It is not one: only the
joining or leaving node itself is exempt, before its first ready probe and after its last. Taking those
probes alone would excuse a node that never becomes ready or dies early, so the operator's times bound
both. The checker found nothing further in runs of 4 to 7, 4 to 8 and 8 to 16 nodes and back.

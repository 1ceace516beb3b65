# One accepted write took every replica beyond its memory, again at each start

**Found by** an independent tester of the limits (a model).

- One write of 1,000,000 reprices of tree links took all eight shard nodes of 256 MiB to 268 to 406 MiB. With the limit enforced, they were killed 325 times in 76 s.
- With `--slots 48`, one write of 400,000 deletes killed each forest node of 768 MiB in turn.
- A what-if of 900,000 tree deletes took shard nodes to 1.19 times their limit.

## Causes

1. Every shard node pays for all cuts of a request. Admission charged it 100 bytes per update of its own slots, so more nodes meant a lower charge.
2. A cell kept each slot's certificate until the epoch ended, and copied all of them for the merge: slots times cuts.
3. A what-if reserved memory only on the forest node that answered it.
4. An epoch could take a request of any size after others, although each was admitted alone.

heaptrack, with the large arrays routed through malloc, gave this for a shard node with 1,000,000 reprices:

| MiB | Use |
|---|---|
| 57 + 63 | The scan's certificate, which included the dearer links and had grown by doubling, and the index search's copy of it |
| 38 + 16 | The decoded dearer links and fragments |
| 18 | The slot's updates and net changes |

## Fix

**Bounded by construction.**

- The scan omits the dearer links as it selects, reserves its result once, and is not copied.
- A cell, the coordinator and a what-if merge certificates once they have more than 3 links per cut. Smaller epochs take the old path.
- A cell discards a certificate while 8 MiB of the same node's earlier ones await decoding. The node then searches again.
- Beyond 32,768 cuts a shard node runs one search at a time, and no second replica searches unasked. Beyond 100,000 cuts in all, only one of its slots merges with other slots.
- Several requests form one epoch only as far as that fits into a full node.
- Before a large search, a shard node adds it to its reserve, which releases retained free pages.

**One computation.** `cluster/topology/epoch_memory.cc` has the remaining worst case by role. Admission compares it with each node's last report, less the pending updates.
What-ifs reserve their part on shard nodes and relays, and `spantree plan` sizes each node for a write of 400,000 tree updates. It replaces `ComputeMaxUpdateCount`,
the rule that updates after the first 100,000 count as puts, and the what-if's own constant. The limit of pending puts and the rebuild reserves remain separate.

The constants cover these peaks, in bytes per update. They were measured without page retention, once each, on an overloaded machine, and include the rebuilds that the write started.

| Request | Forest node | One of 6 shard nodes | One of 3 | The only one |
|---|---|---|---|---|
| Reprices of tree links | 440 to 590 | 197 | 270 to 310 | 420 |
| Deletes of tree links | 430 to 620 | 87 | 220 | 210 |
| Puts that move tree links | 490 to 820 | 95 | 400 | 260 |
| Deletes of absent links | 70 | | | 120 |
| What-if | 340 to 410 | 110 | | 400 |

**What failed.** The first bound added terms that never coincide: the concurrent search of a second replica beyond 32,768 cuts, and a forest's plan beside its node's whole search.
It also halved the size of all combined epochs, which would have slowed the drain of a backlog on nodes of 4 GiB.

## Cost

The log does not know the tree, so each update counts as a cut, up to the number of sites. A small shard node thus refuses some large requests that would have fitted,
such as 1,000,000 deletes outside the tree. The tester's nodes of 256 MiB take about 300,000 updates at once, and on a sparse graph the bound is over twice the real peak. A what-if can be refused by a shard node, and counts its search twice on a node with both roles.
In return, a full cluster accepts a large request of deletes or reprices if it fits. `spantree plan` prints more memory for graphs of few sites.

CPU seconds of one forest and five shard nodes for reprices of tree links, in three simultaneous pairs of runs on an overloaded machine:

| Writes | 0.2.0 | With the fix |
|---|---|---|
| 200 of 100 updates | 3.87 to 4.14 | 3.63 to 4.17 |
| 25 of 10,000 | 8.07 to 8.75 | 7.80 to 8.38 |
| 4 of 100,000 | 4.46 to 4.94 | 4.29 to 4.79 |

## Not covered

- A what-if that starts between a node's last report and a large epoch takes memory that admission had counted as free.
  Continuous what-ifs beside the largest writes on three small clusters peaked at no more than 68% of a limit, but only one or two what-ifs per run were admitted.
- A cell's bound allows for twice its share of the shard nodes. Since [a later fix](bug-skewed-puts-exceed-memory.md), the share follows the forest replicas that serve
  when a request arrives, and a batch of puts is charged its certificates too. Several cells that fail after that can still exceed the bound.

## Tests

`tests/regression/test_epoch_memory.py` sends the largest admitted request of each kind, and compares each node's peak with its limit.
With a third of the bound, a shard node reached 108 of 104 MiB and a forest node 312 of 288. The case with both roles still passed: unused reserves hide smaller errors.
With 0.2.0 a shard node reached 108 of 104 MiB, and both planned clusters refused the burst. The what-if and forest cases are too small to exceed a limit with 0.2.0.
`tests/cluster/epoch_memory_test.cc` and `RequestMustFitIntoOneEpochOfEachNode` check the protocol's limits and the admission.

A cluster of 0.2.0 in the first crash loop (59 kills) recovered with this fix and unchanged limits, at peaks of 230 to 247 of 256 MiB, in one run.
In a later run they were 226 to 255. The forest nodes of the second loop recovered too, at up to 348 of 768 MiB.

`test_largest_write_fits` now also compares each node's growth during the write with the bound itself, without the reserves for rebuilds. The growth is 27 to 68% of the bound.
With half of the bound, three of its seven cases fail this check, although each node stays within its limit. The cases with both roles and with puts have more slack.

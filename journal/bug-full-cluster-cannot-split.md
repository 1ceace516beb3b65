# Added nodes may not end `memory_full` (open)

**Found by** the developer of the slot splits (a model), who documented it in release 0.2.0.

**How it shows.** Three shard nodes of 200 MiB are full at 930,000 links. After a fourth has joined and the cluster has settled, they take no further put.

**Cause.** Puts are refused while any node is full, so every full node must give up memory. A move takes a whole replica, which is a third of a node. So all nodes have room only at 1.5 times their number,
and after that at 3 times. A split would divide the memory evenly, but it holds both slot counts at once, so full nodes need 2.25 times their number.

**Designs.** These were worked out against the code, and none was built. The factors are calculated, with today's margin of 1.25.

| Design | Nodes for a split | Why not |
|---|---|---|
| Two replicas of each count, and the third after the switch | 1.4 times | Two lost disks can take the only usable copies of a slot, which breaks the fault model |
| Three new replicas and two old ones. The third old one keeps only its file. | 1.8 times | The log cannot be truncated during the whole split, and moves alone already suffice at 1.5 or 2 times |
| Three new replicas and one old one | 1.4 times | One dead node stops link queries and backups, and a cancellation leaves one replica |
| Drop each old slot once new ones cover it | About two more nodes | See below |

Only the last one removes the cause. It is the [first design](slot-resizing.md#the-first-design-waves-of-overlapping-slots), with active slots of two counts that overlap. Epochs support that already.
Link queries, exports, backups, the forest's recomputation and the offline recovery index one list of slots, in about 15 source files. Each needs hash ranges and deduplication, and a split could no longer be cancelled.
That change is a new protocol for all of them, and there was not the time to build and test it.

**Test.** `test_one_added_node_ends_memory_full`, marked `xfail`.

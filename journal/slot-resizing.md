# Slots that split and merge

There were two designs. The second is in the product. The first is in commit 2e6505c, and its record follows below.

## The second design: two whole layouts and one switch

### Why the first was not ported as it stood

The first replaced a few slots at a time, so for the whole resize the active slots had two counts. Since then, link exports, the query service, backups,
the forest rebuild and the offline recovery have all come to index one list of slots, and each would have needed hash ranges and deduplication.
With `next_slots`, `slots` and `retired_slots` as three lists, they still see one count in every revision, the maps of all releases decode unchanged, and a resize
can be cancelled by clearing one list. Only an epoch mixes two counts, for about one report interval, and its coverage was already a union of ranges.

The price is the reason for which the first design rejected this one: the nodes need the memory for both layouts. The rebalancer reduces that, since it runs while a
split cannot start, and the next slots go only to nodes with room. From 3 nodes to 12 the added nodes always suffice. But **full nodes split their slots only after their
number has more than doubled**, and a cluster of the size that `spantree plan` prints does not follow a few added nodes.

### The data loss

The first design's range server dropped the links outside the requested range, so another slot's file passed as a valid, smaller one. `SlotAssembly` has no range server. It downloads whole files
with `CheckpointDownload`, which checks the recorded name, the history and the slot of every link, and filters only afterwards. It streams from disk, so it holds only
the log's updates between the sources' versions in memory. From 3 slots to 9 it transfers three times the bytes of a range.

A file of slot 0/9 has only links of slot 0/3, so no check of the links can tell them apart. The name therefore has the count, except for the founding one.
A backup rewrites such a file as `slot-N`, which keeps its format.

### The slot count

One slot per shard node, as at the founding. The first rule stopped at 32 slots, on the guess that the search costs mostly per slot. `shard_benchmark` with 5M sites and
the search of commit cd685767 gave these mean times of one slot's search on one thread, in ms. Each is one run, on a machine with a load average of 77 to 173.

| Slots | 8 | 16 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|---|
| `tree-hits`, epochs of 500 updates | 0.83 | 0.63 | 0.58 | 0.47 | 0.44 | 0.86 |
| `metro`, epochs of 500 | 0.19 | 0.24 | 0.14 | 0.15 | 0.10 | 0.07 |
| `tree-hits`, epochs of 100,000 | 77 | 37 | 21 | 15 | 10.5 | 7.0 |
| `metro`, epochs of 100,000 | 12 | 20 | 10.6 | 5.9 | 3.6 | 2.0 |

The guess holds for small epochs, where no count matters. But large epochs decide the rate, and their search keeps getting faster up to 256 slots, even with an eighth of
the brief's graph. So the bound is gone. The table omits the cells' work per certificate. That is the same as in a founded cluster, whose cells grow with the shard nodes.

The cost is in the transfer: each new replica downloads whole old slots. From 3 slots to *n*, that is *n* times the graph's checkpoint bytes. Splitting in steps would bound it, and was not tried.

### Grown against founded

`bench/time_growth.py`: 3M sites and 30.6M links, 12 nodes on two cores each of one machine, `tree-hits`. The grown cluster starts with three nodes, and nine join under the planner's load.
Both end with 9 slots. The runs alternated, and each is verified. They had a high priority on a machine with a load average of 120 to 175, which is the likely cause of the spread.

| | Grown | Founded |
|---|---|---|
| A backlog of 5M updates, per second | 537,000; 481,000; 396,000 | 511,000; 343,000; 407,000 |
| Lag at the planner's load, p50, ms | 13; 18; 22 | 14; 38; 18 |
| The same, p99.9 | 48; 98; 151 | 67; 96; 42 |
| Busy cores of all shard nodes at that load | 5.9; 6.5; 6.3 | 5.8; 5.7; 6.6 |
| From the first join until settled, s | 54; 61; 64 | |
| Longest write stall during the growth, or in the same period without one, ms | 102; 154; 114 | 362; 67; 37 |
| Maximum lag in that period, ms | 138; 316; 167 | 569; 131; 107 |

In no pair was the grown cluster's rate more than 3% below the founded one's. The spread between runs is much larger than that, and the lag's tail is too noisy to compare.
One further growth took 79 s at a load average of 180 to 200, outlasted its load, and has no figures. The runs used the search of cd685767, before the later work on epochs.

### Wrong guesses

| Found by | Fault | Fix |
|---|---|---|
| A counter in `--resize` | A resize starts only in a healthy cluster, so the count changed under faults in 8 of 400 seeds, although it changed in 288 | A further phase starts a resize and then resumes the faults. Of 200 seeds, 160 split and 27 merged under faults, of 29 kinds. |
| Removing the checks | The first test of the data loss passed without them. It emptied slot 0/4, which the loader's check of empty files probably caught. | It misplaces slot 1/3, whose successors have a second source. Without the checks it fails with 5 tree links missing. |
| Reading | A node without the disk space would start and cancel a resize forever | The start checks the disk space |
| A review | Only the start checked the memory, so an import during a resize could make a later wave overrun a node | Each wave checks it. A wave that still waits after the nodes have released their free pages cancels the resize. |
| A review | A node that the next slots had filled refused puts with `memory_full`, which ends an import, although the cancellation frees that memory | The nodes count as losing replicas, so the refusal can be retried |
| A review | If all shard nodes crashed while they loaded both layouts, none had a working peer, so none counted as failed | A crash loop cancels the resize. The first two versions of its test passed without that, because a peer still served. |
| A review | A node without a replica reported no disk space, and passed the check | Every report has it |
| A review | An earlier release's backup was accepted again at the founding count, although its layout could be of another | It is refused from the first change on |
| Growing a cluster whenever it was full | It never split, and stopped at three times its first capacity: the next slots went to all shard nodes, so one full node prevented them | They go to the largest set of nodes with room, and spread after the switch. The status names a missing split. |
| The same, with 10 empty nodes of 150 MiB beside 9 full ones | The split started 23 times in 135 s, and was cancelled for memory each time. The estimate counts only the links. | Each such cancellation raises the next start's margin by a quarter, until the number of shard nodes changes. A new leader starts from the plain margin. |

### Verified

Fresh simulator seeds passed in every mode: 500 each after the review, and 300 each after the change that places the next slots by capacity. Real clusters that releases 0.1.0 and 5f70cec had grown from 3 to 9 nodes
split their slots after the upgrade, merged them after six removals, and kept all 204,000 links. Shard nodes of 150 MiB that were full at 1.61M links on 9 nodes took 3.93M after growing to 25.

### Not done

- No resize has run on separate machines, or beyond 30.6M links.
- The [replay's memory](bug-slot-replay-exceeds-memory.md) and the [backoff](bug-resize-cancelled-without-failure.md) were missing here, and came later.
- With fewer than ten slots, adding a node and then removing another reloads all links twice.
- A backup that overlaps the switch starts again if it needs a further source. No test forces that.
- The refusal of an earlier release's backup was checked by hand with two releases, and has no test.

## The first design: waves of overlapping slots

Every split reloads every link, and one wave took 187 s. Its range server filtered out foreign links instead of refusing the file, which lost links in four of nine runs with a misplaced checkpoint.

A cluster kept its founding slot count. Grown from 3 nodes to 12, six of its nine shard nodes searched nothing, and no node
could hold less than a third of the links.

### What names a slot

| Option | Verdict |
|---|---|
| Many small slots from the start | Measured earlier: three per node cost 30 to 65% more CPU time ([membership](membership.md)) |
| Halving | Not built. 3 slots become 12 or 24 on 19 nodes, so the busiest node searches 1.6 times its share. |
| Arbitrary hash ranges | Not built. Ranges that stay nearly equal all change when one is added, so they move no less data. Every message needs two numbers, and partitioning a search. |
| Two whole layouts, and an atomic switch | Not built. Nothing overlaps, but every node needs twice its memory, and nodes are added when memory is short. |
| **Range *i* of *n*, with both numbers in the slot's id** | Kept. It is release 0.1.0's hash function, the log's filter already had both numbers, and the messages keep one integer. Coverage is a union of ranges. |

Overlap is harmless in certificates, since Kruskal drops a repeated link. It matters for light links and no-ops, which are
deduplicated, and for merges among shards, whose members stay disjoint.

Each new count reloads all links, so the count follows the nodes with a tolerance. Without one, a failed log member's
successor, which gives up its shard role, would reload a cluster of 1,000 nodes.

### Where a new replica gets its links

The old slots' checkpoints have different versions. A loader with one version per range would have had to know that in the
no-op log, the claim and bulk staging. Instead the download applies the log's updates between the lowest and the highest
version, and writes an ordinary checkpoint. Updates assign absolute values, so applying one twice is harmless. The loader
did not change, and a forest rebuild and a backup use the same ranges. The backup format stayed at version 1.

The source filters. From 3 slots to 19, whole files would be about seven times the bytes. It still reads the whole file
for each new replica. Letting two replicas copy from the third would save two thirds of that, and add a step to each wave; it was not tried.

### Measurements

Commit 0707d9b on one-core machines grew from 3 to 32 nodes with 10M links in 66 s, and shrank back in 64 s, at a maximum lag of 1,008 ms.
The grown cluster drained 202,000, 252,000 and 214,000 `tree-hits`/s, and a founded one 245,000, 246,000 and 257,000.

| Run | Result |
|---|---|
| That run of 0707d9b, without faults | The checker passed in the merge. **It failed in the split**: three linearizable reads got 503 at one instant, after 112 to 259 ms and without a leader change. The cause is not known. Every answer was exact. |
| Its 10 to 12 nodes | The first wave took 187 s, because the log leader's one core loaded two slots beside its other work. Another node needed 22 s. The waves after the load took 13 to 14 s. Placement does not avoid a busy node. |
| 64de156, grown against founded | 208,000, 257,000 and 250,000 updates/s against 232,000, 275,000 and 275,000 |
| 64de156, 3 to 32 to 3 nodes during eight power losses and partitions | The checker passed. Growing took 80 s and shrinking 86 s. The lag at one node's fault was 0.3 to 0.7 s, and 16 to 17 s at a power loss of all. In the merge it reached 3.6 s around a partition, just after the three remaining one-core nodes took over the log and the forest while they loaded two slots each. |
| A cluster that release 0.1.0 had grown from 3 to 12 processes, restarted with this version | Its 3 slots became 9, by 27 downloads. Verified. |
| `backup` of 4M links from 3 processes, six runs each, alternately in threes | 0.69-0.79 s through ranges, against 0.80-1.45 s with release 0.1.0 |

### Wrong guesses

| Found by | Fault | Fix |
|---|---|---|
| `ResizeTest` | A cell reused the buffers of a partition with another slot count, and sent a slot the labels of other puts | The buffers are resized |
| `SlotResizeTest`, `--resize` | Only the first slot that contained a cut link omitted it, so a tolerance named the link as its own replacement | Every slot that contains it does |
| `--resize --bulk`, 2 of 500 seeds | A label reply had the view from before its lookup and the history from after it. If a bulk run ended between them, the load waited forever for a version that it never asked for. | Both are read together |
| The leader's log on real machines | After a power loss of all nodes the old slots' size was unknown, which counted as a lack of memory, so two new replicas moved for nothing | The split waits |
| `SlotResizeTest` | A retired slot's primary was deleted while it was a member of a certificate merge, and the others waited 150 ms for it | It becomes a secondary one report after its retirement |
| `MapPlannerTest` | A merge stopped before its last slots on nodes with room for just under four new slots | None: that is below the documented size. Both counts keep serving. |

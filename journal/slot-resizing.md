# Slots that split and merge

There were two designs. The second is in the product. The first is in commit 2e6505c, and its record follows below.

## The second design: two whole layouts and one switch

### Why the first was not ported as it stood

The first replaced a few slots at a time, so for the whole resize the active slots had two counts. Since then, link exports, the query service, backups,
the forest rebuild and the offline recovery have all come to index one list of slots, and each would have needed hash ranges and deduplication.
With `next_slots`, `slots` and `retired_slots` as three lists, they still see one count in every revision, the maps of all releases decode unchanged, and a resize
can be cancelled by clearing one list. Only an epoch mixes two counts, for about one report interval, and its coverage was already a union of ranges.

The price is the reason for which the first design rejected this one: a node needs the memory for both layouts. The rebalancer reduces that, since it runs while a
split cannot start. From 3 nodes to 12, each node then holds a third of the links and needs another third. But **a cluster whose shard nodes are more than about 40% full
does not change its count**, and behaves as before. That includes a cluster of the size that `spantree plan` prints.

### The data loss

The first design's range server dropped the links outside the requested range, so another slot's file passed as a valid, smaller one. `SlotAssembly` has no range server. It downloads whole files
with `CheckpointDownload`, which checks the recorded name, the history and the slot of every link, and filters only afterwards. It streams from disk, so it holds only
the log's updates between the sources' versions in memory. From 3 slots to 9 it transfers three times the bytes of a range.

A file of slot 0/9 has only links of slot 0/3, so no check of the links can tell them apart. The name therefore has the count, except for the founding one.
A backup rewrites such a file as `slot-N`, which keeps its format.

### The slot count

One slot per shard node up to 32, then one per three nodes, so that each still holds a replica. **32 is not measured.** On 12 machines with 40M sites, 9 slots of 45M links search 1,500 cuts
in 4 to 10 ms, much of it per slot, which argues for a bound but does not locate it. Founding and merging still give one slot per shard node.

### Wrong guesses

| Found by | Fault | Fix |
|---|---|---|
| A counter in `--resize` | A resize starts only in a healthy cluster, so the count changed under faults in 8 of 400 seeds, although it changed in 288 | A further phase starts a resize and then resumes the faults. Of 200 seeds, 160 split and 27 merged under faults, of 29 kinds. |
| Removing the checks | The first test of the data loss passed without them. It emptied slot 0/4, which the loader's check of empty files probably caught. | It misplaces slot 1/3, whose successors have a second source. Without the checks it fails with 5 tree links missing. |
| Reading | A node without the disk space would start and cancel a resize forever | The start checks the disk space |

### Verified

Fresh simulator seeds passed: 600 of `--resize`, 200 of `--resize --bulk`, and 300 each of the default mode, `--bulk`, `--old-disks` and `--competing-deltas`. Each ends by reading every link.
`test_slot_resizing.py`, which takes backups and exports during a split of real processes and restores three of them, passed 20 of 20 runs.

### Not done

- The full CI and the sanitizers have not run on it, and no merge has run on real processes.
- **No speed was measured**, neither of a grown cluster against a founded one, nor of a resize or the lag during it. `MapPlannerTest` shows only that 3 nodes grown to 12 have the slot count, the role counts and the balance of 12 founded ones.
  No resize has run on more than a few thousand links with a check of every link, or on separate machines.
- A node without a replica reports no free disk space, so the check at the start passes for it. A cancelled resize has no backoff beyond the end of its cause.
- The updates that `SlotAssembly` holds are outside the memory account. They can include a slot's share of a bulk run.
- `spantree status` says that the cluster is not healthy during a resize, but only the leader's log says why.
- A backup that overlaps the switch starts again if it needs a further source. No test forces that, or the refusal of an earlier release's backup client.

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

# The forest's peak memory

The target is 128 bytes per site for the whole process. The last section has today's design; the others led to it.

## Where the bytes are

Two forest processes of a local cluster, each with one compute thread and one malloc arena: `metro`,
5M sites, an import and then 70 s at the planner's update rate. One run per column, on a shared
machine. The sources are `/proc/PID/smaps` every 5 s and `mallinfo2`.

| Bytes per site | 40-byte nodes | 32-byte nodes | Also `--history-size 32MiB` |
|---|---|---|---|
| Large arrays: two bases, layers and epoch buffers | 156, 164 | 141 | 140 |
| `malloc`'s heap | 26 | 26, 27 | 14 |
| Resident at the end of the load | 185, 192 | 169, 170 | 157 |
| Peak of the import | 175, 176 | 178, 179 | 163, 166 |

- A base is 67 bytes: nodes 34, Borůvka tree 21, directories 12. The second base exists during a
  rebuild, and its pages are kept for the next one.
- Of the heap, 20 bytes are history, 3 other live blocks and 3 free blocks, so trimming has little to
  gain. The 45-50 bytes seen earlier were measured with one arena per thread.
- The history keeps its 96 MiB. A smaller one saves 13 bytes, but a slow shard must reload sooner.
- Large epochs need larger layers and buffers: a run with 32-byte nodes whose lag reached 1.3 s ended
  at 176 and 183.
- The import peaks when the tree's links are copied to a `std::vector` (32 bytes), which cannot reuse
  the retained pages of large arrays. These runs had that copy.

## Changes

| Change | Own effect on the benchmark's peak |
|---|---|
| Leaf fragments without records: about 110 bytes per layer entry, from 200 | -4 to -7 |
| No list of all sites during a rebuild | -2 to -5 |
| Reserve 1.48 clusters per node, not 2. Recycled pages are resident even if unused. | -12 to -14 |
| Layers limited to about n/10 entries, not n/4 | -16 to -17 in large epochs |
| Later rebuilds in small epochs, for CPU | +5 |
| Huge pages from 1 MiB, for CPU | +2 to +7 |
| No rebuild while a checkpoint or an export reads the retired base, up to twice the threshold | Avoids a third base of 73; not measured |
| Direct `Forest::Build` | 292 → 116 during a build |

## Redesigns that were built

Both were measured with `forest_benchmark` at 5M sites, three runs per trace: `metro` in epochs of
20,000 updates at 200,000/s, and `tree-hits` in epochs of 5,000 at 50,000/s.

### 32-byte nodes (bc63e25, kept)

A node stores its parent and its link's tokens as offsets in 32 bits. 8% of the nodes do not fit and
use a 12-byte overflow entry. A tree that is one long path would need one for nearly every node, 4
bytes more than before. Old and new ran at the same time on the same core, because the machine was
shared; times are CPU times.

| | 40 bytes | 32 bytes |
|---|---|---|
| Peak, `metro` | 172-177 | 159-162 |
| Peak, `tree-hits` | 179-181 | 167 |
| Peak of `Forest::Build` | 116 | 105 |
| `ApplyDelta` | | -1% to +3% |
| Queries | | -1% to +1% |
| `FindCuts` | | 0% to +4% |
| All background jobs | | -3% to +4% |
| A base rebuild alone (median of 13) | | -1% to +8%, mean +4% |
| `WriteBlocks` | | +6% to +16%, about 20 ms |

The first version rebuilt 14% slower. The overflow table is in the order of writing, so each read of
it missed the cache; the scans now prefetch it.

### Rebuilding in the foreground (48a5447, reverted)

If no reader holds the base, the rebuild frees the old path index, writes the new nodes, frees the rest
of the old base and only then builds the new indexes. The benchmark's peak falls to 114-115 bytes, but
the replica answers nothing during a rebuild, for up to 610-800 ms, which alone exceeds the lag target.
With its heap a process would still need about 140. The commit does not make a node's readers release
their views, so only the benchmark was measured.

## Designs rejected on paper

History and buffers leave about 100 bytes for the forest, layers included. None of these gets there.
The figures start from a base of 73 bytes.

| Design | Peak of the bases | Why |
|---|---|---|
| Share ids, costs and directories (36 bytes) by stable slots | 126 | Each base needs maps between slots and tour order, and each lookup another miss. |
| 8-byte clusters as well as 32-byte nodes | 116 | At 40M sites only 13 cost bits in a cluster. |
| The same, replacing the site table and the link table in turn | 118 | The path index needs the link table. |
| Several bases over parts of the tour, rebuilt in turn | 73 (1 + 1/parts) | On `random` most new links join two parts, and would stay in the layers for ever. |
| Update the base in place | 73 | Old views would change under their readers. |

Reaching the target seems to need a single mutable structure, and with it another way to give reads a
snapshot.

## A rebuild in two jobs

That conclusion was wrong. The new base has the same tour as the old base with its layers, so the old path index and those layers can answer its path queries. They need
only the link keys of the old nodes. A rebuild therefore installs the new nodes and directories first, frees the old ones, and then builds the index.

| Bytes per site, calculated from the arrays | Before | After |
|---|---|---|
| Nodes and directories | 46 | 46, with the link keys in their own array |
| Path index | 21 | 12: a cluster of level 0 has two offsets in 4 bytes, and reads its cost from the keys |
| Temporary positions during the merge | 4 | Per batch |
| Peak without layers | 2 x 67 + 12 for the index's build = 146 | First job: 58 + 46 + 2 = 106. Second job: 46 + 17 + 12 + 24 = 99. |

By the same arithmetic, the smaller index alone would give 117, and the two jobs alone 115. They were measured only together, with a limit of 0.1 layer entries per site instead of 0.12.

| Peak bytes per site | Before | After |
|---|---|---|
| `stall_benchmark`, 40M sites, 50,000 tree hits/s; three runs | 144 to 145 | 116 to 120 |
| The same in overload | 177 to 189 | 141 |
| `forest_benchmark`, 5M sites, epochs of 100,000; one run | 244 | 168 to 194 |

[forest-tail.md](forest-tail.md) has the cost in rate. In overload the layers hold up to 0.15 entries per site at about 130 bytes each, half of them for the two splices.

Rejected on paper: directories with 13 ids per bucket instead of 11 save 3.6 bytes, but a third of the lookups of absent ids would need a second bucket.

## The import

On 12 nodes a forest peaked at 221 bytes per site during an import in three runs. A local node of 5M sites had half of its 260 bytes in `malloc`'s heap: the queue of encoded puts,
the feed, and 8 MB in the arena of each of 62 pool threads.

| Change | `bulk_benchmark`, 5M sites, 8 threads, load average 45 to 80 |
|---|---|
| The merge marks the selected links, and frees the batch before it allocates the next forest. The site table has 18 to 24 bytes per site instead of 21 to 32. | Peak 112 to 90; adding took longer |
| The site table has 21 to 28 bytes, and a step adds 65,536 puts per thread instead of 30,000 in all | Peak 104, of which 7 are the step's. Adding: 2.07 and 1.94 s before both rows, 0.87 and 0.85 after. |
| A job takes only the records that fill the batch. A backlog had doubled it, and the growing array was copied. | The benchmark has no backlog |

A later run also holds the committed forest, 59 bytes per site.

## Running nodes

One forest node beside a log node and a shard node, all on 8 cores of a machine with a load average of 20 to 110. The graph is a grid of 20M sites and 40M links.
After the import and a restart came 45 s of 50,000 random reprices/s, then 9M at once, and another restart. One run each; peak resident bytes per site, with the part in large arrays
at the end of the phase in parentheses.

| | Import | Restart | 50,000/s | Overload | Restart with a replay of overload epochs |
|---|---|---|---|---|---|
| No memory limit | 123 (81) | 71 | 136 (122) | 221 (161) | 136, for 1.6M updates |
| A checkpoint releases its view; `--memory-limit 3900MiB` in the middle three phases | 125 (81) | 71 | 128 (116) | 171 (152) | 171, for 7M updates |

A checkpoint is synced every 2 MB, and in overload it can outlast a rebuild. It held its whole view, and now holds only the nodes and a merged layer. The rows also differ in
the limit, which is the smallest at which this forest accepts puts, so the change's own gain is not known; by its arrays it is 25 bytes. Without a limit, about 15 arenas each kept 30 to 60 MB.

On 12 nodes at 40M sites, before this change and with 0.12 layer entries per site, a forest peaked at 146 in the import and at the planner's load, and at 166 and 200 in drains.
So the target is met only up to about the planner's load. A replica counts as 150 bytes per site besides its history and its epoch reserve, and `spantree plan` takes 206.

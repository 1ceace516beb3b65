# Detecting a shortened log, and repairing beside the damaged one

Release 0.1.0 kept all evidence of an `fdatasync` inside the segment, as a marker after the batch
([segment-format](segment-format.md)). Whatever removes the end of a segment removes that evidence too. A one-node log
whose segment was truncated to half fell from version 20 to 10 and served. The tests had flipped every bit, but had
truncated only unsynced bytes.

## Where to record the end

| Option | Verdict |
|---|---|
| The segment's header, overwritten in place | Lost with the segment, and consistent in an older copy of it. |
| The term file, by atomic rename | Two more syncs for each batch. |
| A separate file, synced concurrently with the segment | It can become durable first, so a torn tail would count as corruption. |
| **A separate file, overwritten after the segment's sync** | Chosen. |

Alternating between two slots at every write is not enough: two unsynced writes can tear both. The writer changes the slot
only after a sync, and replaces the whole file at its first write after a start.

The first version recorded the offset after the sync marker. That marker is not yet durable, so a plain power loss looked
like corruption. `LaterEntriesReplaceASuffixAcrossSegments` found it.

A missing `end` is corruption although no record need be lost. Rebuilding it would accept a directory in which every file is empty.

## When to sync it

The same system calls from a script, on ext4 and a virtual disk, 300-byte batches, interleaved, medians of 1,000 each. The machine
had 32 cores and a load of about 45.

| Run | Segment only | Plus the write of `end` | Plus its sync |
|---|---|---|---|
| 1, during other disk traffic | 1,374 µs | 1,513 µs | 3,970 µs |
| 2 | 249 µs | 249 µs | 510 µs |
| 3 | 166 µs | 162 µs | 337 µs |

The median latency of one-update requests over HTTP, on that loaded machine, in four alternating runs of 54 to 76 requests:

| Nodes | Release 0.1.0 | With the synced end |
|---|---|---|
| 1 | 7.5, 3.9, 3.8, 5.0 ms | 8.4, 12.0, 8.2, 6.3 ms |
| 3 | 6.7, 4.4, 4.0, 4.1 ms | 7.0, 3.8, 3.5, 3.7 ms |

The write costs nothing measurable, and the sync doubles the disk's part of a commit. So only a sole voter syncs before it
acknowledges. Any other member that loses power *and* its last batch is a member with an old disk, which rejoining covers. Syncing
on a timer would narrow that interval from the kernel's writeback delay, but helps only if a majority is damaged at once, and was not built.

## Keeping the later records

[corruption-repair](corruption-repair.md) removed them at the first entry from a leader. If that leader's disk then failed, the last
copy of acknowledged writes had been deleted by the repair itself.

| Option | Verdict |
|---|---|
| Rename or copy the files to `*.damaged` | A snapshot from the leader also removes the valid prefix, so all files would need copies, and the operator would have to reassemble them. |
| **A second snapshot file that lists the valid prefix and new segments** | Chosen. No byte is copied, and one rename finishes the repair. |

Recovery replays both snapshot files and takes the log that ends later, so restoring the damaged file needs no other step. One segment
number is skipped, which keeps the original log from continuing into its replacement. The lost position moved from the term file, whose
corruption is tolerated, to `end`. The price is that a repair no longer frees space before it needs it.

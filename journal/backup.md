# Backup and restore

## Problem

No node holds the whole graph, the slots advance at different times, and a restored cluster must not reuse
a version, although it cannot ask the old one how far that got.

## Backup

| Option | Outcome |
|---|---|
| All slots pin a snapshot at one epoch | A new protocol, and a pinned snapshot keeps a slot's replaced links in memory for the whole transfer |
| Checkpoints plus the log, merged by the client | A plain graph file, but the merge needs all logged updates of a slot in memory |
| Checkpoints plus the log, replayed by the restore | Kept. The shards need no new code, and a transfer pins only a file. |

The first version paced the copy of the log by linearizable reads. On a machine overloaded fourfold, one
backup took 26 s, as long as the load lasted, against 7 and 8 s after it. Those reads are the suspected
cause, and only the last one needs to be linearizable. The later runs had less competition, so the gain is
not measured.

## The first version after a restore

| Option | Outcome |
|---|---|
| The backup's version plus a constant | Two restores of one backup get the same versions |
| A random base | Below 2^53 it may be lower than what clients have seen, and their `min_version` reads would fail |
| The clock times a rate that no cluster sustains | Kept: 4 million per second lasts until 2088 |

The skip is a truncation, so every replica takes its usual recovery path. A "finish" request was
dropped: the first entry already names the last version, so completeness needs no further state.

## What timing found

All tests passed with 1.2 million links, and the first restore of 15 million did not end within 4 minutes.
A slot is a range of the id's hash, and the bulk merge's `IdMap` used the same bits. An import arrives in
id order, but a restore arrives slot by slot, so a batch filled a third of the table and probing became
quadratic. The test's source had one slot. With an independent hash the restore takes 17 to 34 s, against
6 s for the import's first answer, which does not wait for the slots.

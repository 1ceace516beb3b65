# Which suspected bugs were real

Several entries ended with a limit that had neither a test nor a known issue. A developer tried each on real processes.

| Lead | Result |
|---|---|
| The versions of a foreign delta of 0.2.0 are not listed as lost | Real, and [fixed](bug-foreign-delta-versions-not-lost.md) |
| Two foreign deltas in a row | Not tried. By reading, the coordinator must return to the deposed leader after the successor has committed the first. Distrusting all unconfirmed deltas would discard valid checkpoints. |
| A stored removal is never confirmed | Real, and [fixed](bug-stored-removal-never-confirmed.md) |
| Half of the nodes are removed while down | A [safety rule](bug-removed-disk-counts-as-image.md#half-of-the-nodes-are-removed-while-down), with a warning and a test |
| The clock offset is lost in a recovery from checkpoints | Real in 20 of 20 runs, and open. The offset must go into the checkpoints' format. An upper bound for every cluster would instead put its versions ahead of a later recovery from an intact log. |
| A recovery assigns a slot that cannot fit | Real, and open: 225 MiB at a limit of 128. It needs an untruncated log. |
| The backup of a full node of up to 128 MiB does not fit | Eight backups of 100 to 128 MiB fitted. An independent tester (a model) showed it at 150 MiB, with 65,000 puts in the log: its test fails 2 of 20 runs. Open, since [wider margins](bug-restore-exceeds-small-memory-limit.md) exceeded the limit. |
| A PostgreSQL clone at the same address | Real, and [undetectable](bug-clone-replaces-connector.md). It now has a test. |
| A what-if races a large epoch | Not shown. In 30 races of the largest what-if with the largest write, 12 of them on full nodes, the peak was 79% of a limit. |
| Updates are admitted behind a repricing | Not shown. In 20 rounds of seven overlapping large writes, 8 of them on full nodes, the peak was 63% of a limit. |
| A crash in each checkpoint gives `disk_full` | Real: 14 s at a replacement timeout of 10 s, with a log disk of 24 MiB. A replica that is down holds the log for that timeout too, as the manual says. |
| A slow log follower is not replaced | True, and harmless with 300 ms per sync: 819 of 819 writes succeeded, the slowest in 137 ms, and the log was truncated. After the other follower was killed, the next write took 2 s. |

# Writes could be refused without the disk alert firing

**Found by** an independent tester of the operator's tools (a model). It was confirmed from the source and with `promtool`, not on a full disk.

**Cause.** `SpantreeDiskLow` fired below 1 GiB. A log member's disk is full below `--min-free-disk` plus the space for its next checkpoints, and either can be
larger. [The memory alert](bug-memory-alert-follows-refusal.md) had the same mistake.

**Fix.** Each node exports that sum as `node_reserved_disk_bytes`. The alert also fires with less than 768 MiB besides it, which is the margin that
1 GiB leaves with the default flag and an empty graph.

**Tests.** `test_monitoring.py`: the alert fires for a large reserve alone, and the metric includes both parts. **Cost.** One more metric in each report.

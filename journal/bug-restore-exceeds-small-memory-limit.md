# A restore took a very small node beyond its memory limit

| | |
|---|---|
| Found by | An independent tester of the restore fixes (a model) |
| Symptom | A backup that was too large took nodes of 100, 110 and 140 MiB to 125, 130 and 144 MiB before the restore stopped with `memory_full`. |
| Cause | A regression of the [restore margin](bug-restore-needs-more-memory.md), which was 17.5% of such a node's limit. The node needs that part of its reserves to load the bulk run. |
| Fix | The margin is at most a third of the limit's excess over 128 MiB. None of 15 runs with 100, 110 and 140 to 250 MiB exceeded its limit; the closest had 138 of 140. |
| Failed attempts | Half of the excess over 160 MiB: the backup of a full node of 150 MiB did not fit into an equal one, in 5 of 5 runs. Half of the excess over 128 MiB: a node of 170 MiB peaked at 174. |
| Left open then | Without any margin, a node of 120 MiB peaks at 122 to 127 MiB; before the regression it had 124. A larger reserve for bulk runs would lower the capacity for imports too, and was not tried. |
| Tests | `RestoreMarginTest`. `test_restore_keeps_a_small_node_within_its_memory_limit` passes since [memory-account](memory-account.md). |
| Cost | The backup of a full node of up to 128 MiB can again need a larger node: one of 110 MiB stores 390,000 of 420,000 links. Those of 150 and 200 MiB fitted in 9 of 9 runs. From 270 MiB on, nothing changes. |

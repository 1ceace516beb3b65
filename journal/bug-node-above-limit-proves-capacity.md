# A node above its memory limit counted as proven capacity

| | |
|---|---|
| Found by | An independent tester of replacements (a model) |
| Symptom | A shard node with 3M links ran for 5 s with an unenforced `--memory-limit 150MiB`. A new 150 MiB node then received all 12 slots and used 205 MiB, and puts got `memory_full`. |
| Cause | `CapacityTable` recorded every serving replica, whatever its node's memory use. |
| Fix | A report has the node's resident memory plus its reserves. The leader records no load of a node for which that exceeds the limit. |
| Test | `test_node_above_its_memory_limit_proves_no_capacity` |
| Cost | One integer per report. |

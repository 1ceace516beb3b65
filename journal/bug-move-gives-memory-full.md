# An import that outgrew a small forest node exceeded its limit and got `memory_full`

**Found by** the developer (a model) of [forest replicas in smaller zones](bug-forest-in-the-largest-zone.md), which introduced it.

**Symptom.** Three nodes of 4 GiB and four small ones imported 2 million links between 4 million sites with `--no-bulk`, on a loaded machine.

| Small nodes | Before, three runs: peak MiB, duration of 503 | After: peak MiB; no 503 |
|---|---|---|
| 600 MiB | 611 to 671, 3.5 to 8.1 s | 513 to 552, three runs |
| 256 MiB | 278 to 291, 2.5 to 4.2 s | 147 to 158, four runs |

| Cause | Fix | Test |
|---|---|---|
| [One request was always admitted](bug-request-exceeds-memory.md). | It must fit. A node that is losing a replica also keeps 110 MB of its margin, since it may be loading slots; without that it reached 621 MiB. | As there |
| A full node gave `memory_full` although its replica was moving away. | That is 429, until six report intervals after the drop. | `PutLimitTest.FullNodeOnlyDelaysPutsWhileItsReplicaMovesAway` |
| A replica that was behind or silent limited no put, so the large node ran ahead alone. The small ones then reached 865 MiB. | A leaving node, and a forest node with less than 3/4 of the largest's memory, count until 10 s after their last report. | `PutLimitTest.LeavingReplicaThatIsBusyLimitsThePuts`, `test_silent_forest_node_with_less_memory_limits_the_puts` |
| A node of 256 MiB got the forest, but cannot hold its history, the log's end and one request. | 200 MiB must remain. | `SmallZoneTest.ForestLeavesANodeThatLacksTheMemoryForOneRequest` |

**Failed attempt.** Falling back to `memory_full` whenever memory blocked any move brought the 503 back, since the full node also blocks the
slots that it is to receive. A set with a move in progress now always counts.

**Cost.** The import still waits for the two moves, one after the other: it took 11.0 to 14.1 s with nodes of 600 MiB (before: 12.5 to 21.2 s), and
4.6 to 15.0 s with 256 MiB (12.7 to 17.4 s); the load of the machine varied. Dropping the small replicas first would avoid the wait, but leave one
replica. Nodes under about 300 MiB no longer bring the forest into their zone. A small forest node that is dead or catching up can delay puts beyond its free memory.

**Left open then.** A small node that is silent for over 10 s, or has not reported to a new leader, limits no put, since a dead node must not stop the writes. It
then replays more than it can hold until its replica is dropped. `test_small_forest_node_stays_within_its_limit_after_a_long_pause` passes since [memory-account](memory-account.md).

| Tried, with the small nodes of 600 MiB paused for 14 s | Their highest peak in MiB, in the runs that exceeded the limit |
|---|---|
| No change | 921 and 980, of three runs |
| A leaving replica stops its replay once a report says that its node is full | 764 and 864, of three |
| It measures the memory before each batch | 632, 651 and 1,291, of six. The last was not explained, so the change was dropped. |

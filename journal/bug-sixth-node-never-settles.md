# A sixth node left the cluster unsettled for good

| | |
|---|---|
| Found by | An independent tester of the operator's tools (a model) |
| Symptom | Five nodes of 400 MiB held 3.6M links. After a sixth had joined, `nodes list --wait` never returned. |
| Cause | From six nodes on, the forest nodes lost the shard role, so three nodes had to hold what five had held. |
| Fix | Automatic nodes keep the shard role while the memory check of a drain fails without them, and while the sizes of the slots are unknown, as after an election. Keeping it until there is one other node per slot was rejected: it ignores memory, and can slow the forest for good. |
| Test | `MapPlannerTest.ForestNodesKeepTheirSlotsWhileTheOthersLackTheMemory` |
| Cost | In such a cluster the forest nodes also search slots. |

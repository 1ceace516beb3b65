# All replicas of a set could end up in one zone

| | |
|---|---|
| Found by | An independent tester of the operator's tools (a model), in three ways |
| Symptom | Three nodes in three zones got three more in one zone, which then held every slot replica; its loss destroyed the links. Substitutes for two failed nodes put a slot into one zone. Four more cores put all forest replicas into one zone. With zones of 5, 1 and 1 nodes the log had its majority in one. |
| Cause | The shard role ignored zones, as did the choice of substitutes. The forest ranked cores and memory before zones, and the member count of the log depended on the node count alone. |
| Fix | Up to three zones keep a shard node. Substitutes rank by zone first. So does the forest, among the nodes with at least 3/4 of the memory of the third largest; into a smaller one it may not fit. The log keeps three members if only that survives the loss of a zone. |
| Test | `ZonePlacementTest` |
| Cost | The only node of a zone has all roles. With such zones the log survives the loss of one zone instead of any two nodes. Replicas of an existing cluster may move after the upgrade. |

A zone with much larger nodes [still got all forest replicas](bug-forest-in-the-largest-zone.md).

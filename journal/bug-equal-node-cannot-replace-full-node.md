# An equal node could not replace a nearly full one

| | |
|---|---|
| Found by | An independent tester of the operator's tools (a model) |
| Symptom | Three shard nodes of 400 MiB held 2.7M links and accepted puts. After a fourth was added, `nodes remove` said "node 6 would need 257 MiB ... but has 239 MiB; add a node first". |
| Cause | The scaled estimates of the slots included the shard's epoch reserve, which the target's free memory excludes. More generally, admission measures memory and lets a node pass its threshold, while placement compared estimates with the free memory below that threshold. |
| Fix | The scale excludes the reserve. Also, a node has the memory for any replicas that a node with no higher limit has served at the graph's current size (`CapacityTable`), in admin requests, moves and substitutions alike. If all nodes with room have a blocked slot already, another slot moves to them first. The leader keeps the table in memory, so after an election it knows only the loads that are still served. |
| Failed attempt | Without a check of the target's other memory use, two simulator tests placed replicas on nodes that were full for another reason. |
| Test | `test_equal_node_replaces_a_full_shard_node`, `MapPlannerTest.EqualNodeReplacesAnyNodeOfAFullCluster`, `CapacityTableTest` |
| Cost | One pass over the reports per interval on the leader; not measured. A substitute can become as full as an equal node was. |

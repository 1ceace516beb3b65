# A rebuild after a growth lost slots

| | |
|---|---|
| Found by | An independent tester of the operator's tools (a model) |
| Symptom | One node with 16 slots grew to three. After 2 s every `/healthz` was 200 and `healthy` was true, while 14 slots had one replica. Rebuilding the founder destroyed them. If the new nodes lacked memory, `settled` was true too, for good. |
| Cause | A slot gets a further home node only when its move starts, and all three indicators compared the serving replicas with the home nodes. |
| Fix | `healthy` and `settled` need three home nodes per set, or as many as the role has nodes, and all log members. A starting node is ready only once it has every replica that is due to it, also one that has yet to move back, and its vote. [health-indicators.md](health-indicators.md) has the design and the rejected options. |
| Test | `test_health_indicators.py`, `GrowthTest`, `HealthTest.ReturningNodeIsNotReadyBeforeItsReplicasAreBack` |
| Cost | A node that joins a cluster of one or two is ready only after all its slots have moved (not measured). A starting node without the memory for its replicas stays at 503, with the cause. |

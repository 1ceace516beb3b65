# Two nodes that exchanged roles waited for each other's memory

| | |
|---|---|
| Found by | A model, by reading; it was then reproduced in the planner's model of a cluster. |
| Symptom | A forest node became a shard node and a shard node a forest node. Neither had the memory for both roles, so no replica moved, and the cluster never settled. |
| Cause | Each replica is added before the old one is dropped, while the check of the request counts the memory that the old ones free. |
| Fix | If nothing else moves, the former forest node leaves the forest first, provided that the other node will have the memory once its slots have gone. Slots keep their three copies. A forest with fewer than three replicas is not reduced, and still needs a further node for the exchange. |
| Test | `RoleExchangeTest.CompletesAlthoughNeitherNodeHasTheMemoryForBothRoles` |
| Cost | The forest has one replica less during such an exchange, and `healthy` is false. |

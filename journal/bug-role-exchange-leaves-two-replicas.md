# An exchange of roles could leave the forest with two replicas

| | |
|---|---|
| Found by | A model, by reading [the exchange](bug-role-exchange-deadlock.md); both cases were then reproduced in the planner's model of a cluster. |
| Symptom | The former forest node left the forest, and no third replica followed. |
| Cause | Nothing checked that this node could take the other's slots. And if the other node failed meanwhile, it never became a home node, so it got no substitute. |
| Fix | The node leaves only if the slots that it can then take free enough memory. A failed forest node becomes a home node while there are fewer than three. |
| Test | `RoleExchangeTest` |
| Cost | An exchange that cannot free enough memory does not start. |

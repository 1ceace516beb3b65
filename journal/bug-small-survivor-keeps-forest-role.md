# A small survivor could not give up the forest role of a recovery

| | |
|---|---|
| Found by | An independent tester of the operator's tools (a model) |
| Symptom | A recovery gave the forest role to a node with fixed roles and too little memory. Two new forest nodes served, but the cluster never became healthy, and `nodes set-role` was refused because "2 nodes would remain". |
| Cause | The check counted the survivor, although it held no replica and could not load one. The planner also kept a home node without the role in any set of up to three. |
| Fix | The check omits such a node when it loses the role, and the planner then removes it from the home nodes. The manual names the command. |
| Not chosen | Ending the role by itself, which needs a field that marks it as temporary. |
| Test | `test_small_survivor_can_give_up_the_forest_role_beside_two_forest_nodes`, which also checks that a node with a replica still counts |

# Seeds of two clusters misled a joining node

**Found by** an independent tester of the operator's tools (a model), after reusing the address of a removed seed.

| The other cluster has | Symptom | Cause | Fix |
|---|---|---|---|
| The same name | Both clusters admitted the node. It could serve the wrong graph and acknowledge writes there. | `Joiner` asked every seed for admission, and compared map revisions without their cluster ids. | A request names the one cluster that may admit the node, and only after every seed has answered or timed out. With two clusters among the seeds, the node returns to the one that lists it, or else waits and names both. |
| Another name | An emptied node exited at each start. | The refusal of any one seed was final. | The node exits only if all other seeds refuse it. |

**Tests.** `test_emptied_node_returns_to_the_cluster_that_lists_it` and `test_seed_with_another_cluster_name_is_ignored`.

**Cost.** One field in the join request. A new node needs one more request, and 1.5 s more if a seed is down. A wrong cluster name takes 1.5 s to end the process.

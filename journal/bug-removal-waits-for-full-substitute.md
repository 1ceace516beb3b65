# The removal of a dead node never ended if its substitute was nearly full

| | |
|---|---|
| Found by | An independent tester of the operator's tools (a model) |
| Symptom | One of three nodes of 600 MiB with 3M links died, and an equal one took its replicas. `nodes remove --wait` had not returned after 120 s. |
| Cause | A slot's new home node needed the free memory for the slot, even if it held the slot already. |
| Fix | A node with the replica needs none, as for the forest. The tester's command then returned within 3 s. |
| Test | `MapPlannerTest.FullSubstituteBecomesTheHomeOfARemovedNodesSlots` |
| Cost | None. |

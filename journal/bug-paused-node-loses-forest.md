# A paused node of a full cluster did not get its forest replica back

| | |
|---|---|
| Found by | An independent tester of the core (a model) |
| Symptom | One of three full nodes of 640 MiB was paused beyond the replacement timeout. Its slots returned, but its forest replica had not after 90 s. |
| Cause | The forest's estimate, with a history of 96 MiB, was 456 MiB even after [scaling](bug-forest-replica-never-returns.md), and 427 MiB were free beside the slots. |
| Fix | Since [the reserve for reprices](bug-reprices-exceed-memory.md), a full node has the room for its estimates. A home node needs only the estimate, and a substitute that reserve too. The tester's case then recovered in 3 to 5 s with 400, 640 and 1,024 MiB. |
| Test | `test_paused_node_of_a_full_cluster_gets_its_forest_replica_back` |
| Cost | None beyond that reserve. |

**It returned with the reserve of shard nodes**, and the test failed in one CI run. A node without the forest reserves up to 128 MiB for its slots, which the forest's reserve replaces.
Only a substitute was credited with that, so a home node's margin fell from 160 to 32 MiB, and to none at 512 MiB. `GetFreeBytesForForest` now serves substitutes, returning and new home nodes.
`MapPlannerTest.ForestReplacesTheShardsReserveOnAReturningOrNewHomeNode` fails without it. The process-level case failed in 1 of 18 runs before, and in none of 40 after, with 400 to 640 MiB.

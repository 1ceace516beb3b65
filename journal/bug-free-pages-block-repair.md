# Free pages blocked a repair

| | |
|---|---|
| Found by | An independent tester of storage (a model) |
| Symptom | After large query batches a node had 390 MiB of free pages. It never took over a slot of 95 MiB from a dead node. |
| Cause | A node released free pages only above 90% of its limit, and reported them as used below that. |
| Fix | Every 5 s the leader plans once more with unlimited memory. If the plans differ, its replies to the reports make the nodes release their free pages. Subtracting `mallinfo2`'s free bytes was rejected, since they include pages that are no longer resident. Releasing periodically would slow every loaded node. A drain or role change that only memory rules out requests the same release, and is refused only three report intervals later. |
| Test | `ReplacementTest.SubstituteReleasesItsFreePagesForAReplica`, `RoleChangeIsNotRefusedForFreePages` |
| Cost | While memory blocks a move, nodes release their free pages every 5 s; not measured. |

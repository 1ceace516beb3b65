# Without a leader, `/metrics` called an unloaded shard role serving

| | |
|---|---|
| Found by | An independent tester of the operator's tools (a model) |
| Symptom | A node that restarted without a log majority reported its shard role as `serving`, and no forest role. |
| Cause | Replicas are created after the first reply of a leader, and all of no replicas were serving. |
| Fix | A role is `recovering` while the map assigns it a replica that its report lacks. |
| Test | `HealthTest.RolesOfARestartedNodeAreRecoveringWithoutALeader` |
| Cost | None known. |

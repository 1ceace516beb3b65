# A substitute that had loaded waited for a second one

| | |
|---|---|
| Found by | A model, which suspected from reading that [60 s of `disk_full`](bug-slow-replica-holds-log.md) evict a substitute that is still loading. |
| Symptom | Such a substitute stays assigned and keeps loading, unless the set is complete without it, which ends `disk_full`. But a second one is added, and the planner then preferred that one even after the first had finished. The log stayed full until the second had loaded or timed out. |
| Cause | `PlanReplicaSet` kept the substitutes in their order, in which a failed one comes last. |
| Fix | It keeps those that have the replica, if they complete the set. |
| Failed attempt | Always putting them first reordered two substitutes whenever their claims returned in another order. Each revision voided the claims again, so the `NodeLossTest` with 1,000 nodes timed out. |
| Test | `PlanReplicaSetTest.KeepsTheSubstituteThatHasLoadedFirst`, `OrderOfTheClaimsChangesNothing` |
| Cost | The second substitute's partial download is discarded. |

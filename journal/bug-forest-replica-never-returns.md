# A returning node never got its forest replica back

| | |
|---|---|
| Found by | An independent tester of the operator's tools (a model) |
| Symptom | Six equal nodes of 400 MiB held 1.45M sites and accepted puts. A forest node that had been down beyond the timeout never got its replica back, and nothing logged why. |
| Cause | Admission measures memory, about 130 bytes per site there. Placement needed the estimate, 200 bytes per site and a full history, which exceeded the whole node. |
| Fix | If the estimates of a node's replicas exceed what it may use, the leader scales them down to its measured use, but not below 3/4 of its limit. A set counts with its lowest estimate among the serving replicas. Measuring alone was rejected: a small graph would then fit a node that its history later fills. The leader warns while memory blocks its plan. |
| Test | `ReplacementTest.ForestReturnsToAnEqualNodeAlthoughItsEstimateExceedsThatNode` |
| Cost | Two further planning steps on the leader every 5 s; not measured. |

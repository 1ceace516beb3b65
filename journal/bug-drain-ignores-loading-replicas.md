# A drain directly after a restart was accepted, although it could not fit

**Found by** an independent tester (a model). A drain that got `400 node 1 would need 171 MiB` was accepted in the first second after a restart
of all nodes. The nodes then stayed `draining` for good.

**Cause.** `CheckMemory` takes a replica's size from its reports, and a replica that loads has reported little or nothing. The automatic roles
waited for the sizes, but an operator's request did not.

**Fix.** `ApplyAdminRequest` repeats the check with each loading replica set counted as larger than any node. If only that fails, the request gets 503, which
the commands retry. A change that raises no node's share of such a set is not delayed. Neither is one beside a set that no node is loading, whose repair may need it.

**Cost.** A node change after a restart or a bulk run waits until one replica of each slot serves.

**Test.** `MapPlannerTest.DrainWaitsForTheSizesOfLoadingReplicas`.

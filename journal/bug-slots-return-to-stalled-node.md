# Slots returned to a node that was still stalled

**Found by** a developer (a model), when an unrelated change of timing made `StalledReplicaTest.SlotThatCannotLoadIsReplaced` fail.

**Symptom.** A shard node with an empty disk could reach no forest replica. Its first slots were replaced, and came back 6 s later with a timeout of 12 s, while its last slot was stalled. They
then stalled for another timeout. The test had passed only if the log happened to be truncated after all slots had left.

**Cause.** A node gets no replica for half a timeout after one of its replicas has been stalled for a whole timeout. A standby waits for its node's primary to load, so its own stall begins only once
that primary has moved. It reached the timeout too late to extend that period.

**Fix.** Within that period, a stall of any length extends it.

**Test.** `StalledReplicaTest.NodeGetsNoSlotBackWhileAnotherOfItsSlotsIsStalled`. The existing test is unchanged.

**Cost.** A repaired node that has a further short stall gets its replicas back up to half a timeout later.

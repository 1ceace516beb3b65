# A drain was refused for memory that it would free

**Found by** a reviewer (a model) who read release 0.2.0, and reproduced by an independent tester (a model).

**How it showed.** In the last wave of a split, `nodes drain` answered "node 4 would need 143 MiB ... but has 54 MiB; add a node first". It succeeded after the split.
A new node that waited for its wave was also shown as `replaced`.

**Cause.** `CheckMemory` added only the active slots to a node's free memory, although the nodes drop the second count when the request cancels the split. The status called every role without an active replica `replaced`.

**Fix.** `CheckMemory` also adds the next and the retired replicas. A role is `replaced` only if it is the home of a replica that others hold. Otherwise it is `idle`, or `recovering` while it loads a next slot.

**Tests.** `MapPlannerTest.ADrainCanUseTheMemoryOfTheNextSlots` and `SlotResizeTest.ANewNodeIsIdleUntilItGetsANextSlot`.

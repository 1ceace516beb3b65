# A wait of 5 s cancelled a slot split, which started again at once

**Found by** a reviewer (a model) who read release 0.2.0, and reproduced by an independent tester (a model).

**How it showed.** With a round trip of 60 ms to the log, each attempt was cancelled after 6 s, and none completed in 70 s. With checkpoints of 8 s, a split from 3 to 12 nodes was cancelled twice.
Nothing had failed. A node that did die discarded all loaded slots.

**Causes.**
- The planner cancelled on `is_stalled`, a status that appears after 5 s without progress.
- The log's replies and the verification of a download counted as no progress.
- A source read its chunks on the lane on which it also writes whole checkpoints.
- Only a lack of memory had a backoff, and each new leader forgot it.

**Fix.** Each decision has its own signal.
- `PlanReplicaSets` gives a failed next replica a substitute, as it does for an active one. A slot is ready once as many replicas as it has home nodes are loaded.
  That needs protocol version 7, since a leader of 0.2.0 would wait for the home node.
- A resize is cancelled if a failed replica has no substitute, if a replica is stalled for the replacement timeout and no peer works, by a crash loop, and by a lack of memory or disk space.
- The map's `resize_backoff` counts the cancellations and names the last cause. Release 0.2.0 ignores that field, so it needs no protocol version. Nodes share no clock, so a new leader waits the whole delay again.
- Chunks are read on the urgent lane. A wave has at most 21 slots if more would read one source, which pins at most 64 files.

The same review found two more uses of one signal for two decisions.
- The retired slots were dropped after three report intervals. They now stay until each forest node has reported the new map, or is lost.
- A split that lacked memory counted as a blocked repair. So all nodes released their free pages every 5 s for good, and a node that awaited a move gave `memory_full` instead of 429.
  It now has its own check, whose interval doubles up to 320 s.

**What remains.** A dead log member's successor can give up its shard role. That changes the target count, and so cancels the split without a delay.

**Cost.** A dead node pauses a split for the replacement timeout, as before.

**Tests.** In `SlotResizeTest`: `AWaitBelowTheReplacementTimeoutDoesNotCancelTheSplit`, `ADeadNodeGetsSubstitutesAndTheLoadedSlotsStay`, `TheDelayAfterEachCancellationDoublesAlsoUnderNewLeaders`,
`TheRetiredSlotsStayUntilEachForestNodeHasTheNewMap` and `ASplitThatLacksMemoryRarelyMakesTheNodesReleaseFreePages`. Also `CheckpointTransferTest.DoesNotWaitUntilTheSourceHasWrittenAnotherFile`.

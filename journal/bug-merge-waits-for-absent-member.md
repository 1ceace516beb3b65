# A merge among slots waited for a member that never started it

**Found by** a run on the full graph, in which two merges took 757 and 597 ms without a failure. That is the merge's timeout after a search of 200 and 150 ms. They were not traced,
so the cause below comes from reading, and is confirmed only in the simulator.

**Cause.** A cell plans a merge from the polls of the last two attempts. A member that has since moved to another cell, or whose slot has got a substitute primary, never starts it. Both follow
a change of the slow nodes. The member's node is alive, so only the timeout ended the others' wait.

**Fix.** A node answers a step of a merge that it does not run with a refusal, which ends that merge. So does a member that ends a merge early. Any member may stop at any time, so no result changes.
Refusals need protocol version 7, since release 0.2.0 would take one for an empty step.

**Cost.** None in a complete merge.

**Test.** `ShardExchangeTest.MergeEndsWithoutATimeoutIfAMemberDoesNotStartIt`.

# A resumed leader supersedes a recovered cluster

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Symptom.** Of three nodes the leader is paused, one is emptied, and the third is forced and acknowledges a write. The leader resumes while the others
are silent for 20 ms or more. They become superseded, and all nodes answer 503 (8 of 8 runs; 0 of 24 without the silence).

**Probable cause,** from reading. The leader answers its own gateway's report without a majority, so its history counts as having a leader and
rejects the recovery. The [fix for a paused gateway](bug-paused-node-supersedes-recovery.md) covers only replies that have waited.

**Open;** no fix has been tried. Only an answer that a majority has confirmed should count.

**Test.** `test_resumed_leader_does_not_supersede_the_recovery`, expected to fail.

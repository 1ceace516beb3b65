# A dead learner blocked every later member change

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Symptom.** A one-node cluster grows, and the first new node dies as a learner. `nodes remove` never completes, and the log keeps one voter among three running nodes.

**Cause.** A cycle. A new target waits for a majority of the established nodes, here both. The dead one leaves them only when it leaves the map, and that waits until it is no learner.

**Fix.** If the new target lacks a learner and the witnesses are missing, the leader clears the old target without them. The voters stay the same, and the next target still waits for its
witnesses. Shrinking the target instead would let the next step remove a voter whose replacement is gone.

**Tests.** `OneHistoryTest.DeadLearnerThatIsHalfOfTheEstablishedNodesCanBeRemoved`. The Spin model has the step (`drop_learner`).

**Cost.** At most one more entry when a target changes.

# A removed node could start again

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** About one removed node in eight kept running at its next start, if it reached no member.

**Cause.** The process exited within 250 ms of learning its removal, but stored its map only every 500 ms.

**Fix.** It stores the map before it exits. A stop by a signal now also waits for an unstored map.

**Test.** `test_removed_nodes_exit_at_each_start_without_the_cluster`.

**Cost.** One more write before that exit.

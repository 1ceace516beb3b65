# A what-if on a full node always got 429

| | |
|---|---|
| Found by | An independent tester (a model), as a regression of the [bound for epochs](bug-large-write-exceeds-memory.md) |
| Symptom | An idle, full node with all roles refused each what-if of 10,000 deletes or more: "other requests hold the free memory". The new test showed the same on a node with only slots. |
| Cause | A full node grants one overdraft to queries. The what-if's own reservation, or that of its slot snapshot, held it when the search asked for another. |
| Fix | The search reserves nothing on the node that answers the what-if, whose 500 bytes per update include it. On other nodes its reservation replaces those of the query's snapshots. |
| What failed | The sender of a task does not identify its origin, since even a local task passes a relay. The node now looks up the call id. |
| Cost | From its first search on, a what-if's snapshots on other nodes count only as resident memory and against the budget for snapshots. |
| Test | `test_full_node_answers_a_what_if` in `tests/regression/test_epoch_memory.py` |

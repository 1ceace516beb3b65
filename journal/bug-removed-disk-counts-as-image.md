# A removed node's disk and one disk image can lose a write

**Found by** the Spin model, once it had the removal of nodes. It has not been reproduced on real processes.

**Symptom.** Of six nodes, one is removed from the map and keeps its disk. Two of the three log members are replaced and erase their logs. The third
returns with a disk image from before these changes. The three founders then elect a leader that lacks acknowledged entries.

**Cause.** The census tolerates one node with an undetectable old copy. A removed node receives no later evidence, but the founders' old map still
lists it, so its disk acts as a second such copy.

**Why it is open.** No fix was built. The fault model counts that disk as an image until it is emptied (`LIMITS_REMOVED_NODES`), and so do the
[guarantees](../docs/guarantees.md). That is a limit of the promise, not a fix.

**Test.** `tests/model/test_log_model.py::test_disks_of_removed_nodes_need_not_count_as_images`, expected to fail.

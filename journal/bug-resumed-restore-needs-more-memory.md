# A resumed restore did not fit where an uninterrupted one did

| | |
|---|---|
| Found by | An independent tester of the restore fixes (a model) |
| Symptom | A restore of 570,000 links into a node of 400 MiB was killed after 330,000 or 390,000. Its repetition stopped with `memory_full` at 540,000, in 4 of 4 runs. |
| Cause | `WriteUpdates` chose by the remaining count, so the rest went through ordinary epochs, which need more memory than a bulk run. |
| Fix | The choice ignores the stored count. That restore completed after 9 of 9 interruptions, with peaks of 217 to 245 MiB instead of up to 284. |
| Left open then | An interruption ends the bulk run, and the node then builds its indexes and its forest. A node of 300 MiB accepts 1,680,000 links in one run, or with an interruption at 55%, but stops at 1,620,000 after one at 90%. It is then beyond its margin, and a larger margin [risks the limit](bug-restore-exceeds-small-memory-limit.md). |
| Tests | `test_resumed_restore_uses_a_bulk_run`. `test_restore_of_a_full_node_resumes_near_its_end` passes since [memory-account](memory-account.md). |
| Cost | A restore that resumes near its end rebuilds the forest once more; not measured. |

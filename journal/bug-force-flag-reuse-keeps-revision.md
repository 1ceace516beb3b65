# A second start with `--force-log-recovery` was not recorded in the cluster map

| | |
|---|---|
| Found by | An independent tester of forced recoveries (a model) |
| Symptom | A member that had used the flag started without it while the log had no leader, and its directory was copied. It then started with the flag, and an ordinary election followed. After a rollback to the copy, the flag forced a recovery that lost an acknowledged write, although a running node had the newest map. 3 of 3 runs. |
| Cause | Only a leader clears `has_force_flag` in the map, so the second start with the flag changed nothing there. `Raft::IsForceFlagStale` needs a revision above the copy's `force_flag_reset_revision`. |
| Fix | A node with the flag draws a new `join_nonce` for its map entry at each start, so the leader commits one new revision. Only a `Joiner` reads that field, and compares it with its own nonce; its requests never have the flag. No format changes. |
| Rejected | Clearing and setting `has_force_flag` in two revisions: a crash between them leaves a map that permits the flag. |
| Remains | The entry is committed shortly after the election, as for a first use, and writes do not wait for it. A node that stops before that does not know of the use, which is the README's known issue. |
| Tests | `test_second_start_with_the_flag_does_not_force_after_a_rollback`, `ForcedRecoveryTest.EachStartWithTheFlagIncreasesTheMapRevisionOnce` |
| Cost | One map revision per start with the flag. |

# With many sessions, a short loss of the majority left the log without a leader

| | |
|---|---|
| Found by | An independent tester of the core (a model) |
| Symptom | After 100,000 closed sessions, or with a full session table, the majority was absent for 4 s while one member's log was behind. All nodes then ran, but writes and linearizable reads still got `503` after 60 s. No data was lost. |
| Cause | A regression from the fix of [bug-force-flag-stays-stale](bug-force-flag-stays-stale.md). Each refused vote parsed the retained commands back to the last cluster map, or else the whole snapshot. A refused pre-vote is repeated every 50 ms, so this saturated the log threads of the only members that could win. The votes of a forced recovery ran the same scan. |
| Fix | `RaftLog` records the force flags of each map when it parses the entry, as it does for member lists, and `Snapshot` has those of its map. The scan is deleted. The log's other scans run once per boot, leadership or compaction, and none per vote, probe or tick. |
| Tests | `ForceFlagTest.CostOfARefusedVoteIsIndependentOfTheSessionCount` and `ForceFlagTest.LogTracksTheFlagsOfItsLastMap`. In the tester's script, seven nodes with 150,000 closed sessions had no leader after 21 s before the fix, and recovered in 0.9 s after it. With 300,000 open sessions, seven nodes took 1.6 s and three 0.7 s. Each is one run. |
| Cost | One revision and list of node ids in memory per retained map. No format or protocol changes. |

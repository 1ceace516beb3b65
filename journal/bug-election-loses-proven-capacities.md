# The removal of a full cluster's leader stalled

| | |
|---|---|
| Found by | An independent tester of replacements (a model) |
| Symptom | Three full nodes got an equal fourth. The leader's removal was accepted, but it still had 6 slots after 45 s. An election during another node's removal had the same effect. |
| Cause | Only the leader had the `CapacityTable`, and its removal moves the leadership. |
| Fix | `OutageNotice` carries the table to the other log members. It is now also sent while a node has less free memory than the estimates of its replicas. A restart of all log members still lost the table. Each now stores it in `gateway/outages`, which already held an `OutageNotice`, for as long as notices are sent. |
| Failed attempt | Storing the table also after the last notice failed `ReplacementTest.MemberForgetsAnOutageWhoseEndItHasMissed`. |
| Test | `test_next_leader_completes_the_removal_of_a_full_leader`, `test_proven_capacity_survives_a_restart_of_all_log_members` |
| Cost | Under memory pressure, one message per log member and report interval, and a rewrite of that file whenever the graph's size has changed by 0.1 to 0.2%; not measured. |

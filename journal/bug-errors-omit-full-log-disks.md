# Errors did not name completely full log disks

| | |
|---|---|
| Found by | An independent tester of the operator's tools (a model) |
| Symptom | With no free space on any log member, writes, `/healthz` and `backup` said only that no log leader was reachable. |
| Cause | A member that cannot store its vote stops its election timer, and the reason for the wait had no case for that. |
| Fix | Such a member names its full disk and the remedy in the reason. |
| Test | `test_errors_name_a_log_disk_that_cannot_store_a_vote` |
| Cost | None. |

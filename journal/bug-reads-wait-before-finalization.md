# Before the finalization, a leader change makes reads wait for the backlog (open)

| | |
|---|---|
| Found by | The simulator: `--old-disks`, seed 97000785, once that mode no longer paused its writes |
| Symptom | At protocol version 6, the leader changed during an overload. A linearizable read then got 503 in a healthy cluster. |
| Cause | A leader of 0.2.0 can reveal a write before its epoch, so at that version every new leader starts the read index at the end of its log. Release 0.2.0 does the same. |
| Not tried | A new leader could skip that if the last delta is bound, is of its predecessor's term, and covers all entries of earlier terms. That changes the path of every linearizable read, and helps only until `finalize-upgrade`. |
| Test | `test_read_after_a_leader_change_awaits_no_pending_write` is an expected failure at version 6, and passes at version 7. The seed still fails. |

# Site names and refusals revealed writes before their epoch

| | |
|---|---|
| Found by | The developer (a model) of the [first fix](bug-reply-reveals-write-before-epoch.md), for the list of names and the 409 of a link id guard. Another (a model) found the rest by reading every reply of the log's leader. |
| Symptom | A client saw the effect of a write, and its next linearizable read lacked that write. The effects were a listed name, a name that a query accepted, a refusal for a colliding or similar name, a guard's 409 or `version`, a `sequence_conflict`, a refused restart of a job, and a job's `other_update_count`. |
| Cause | The leader answered these from the committed log, which is ahead of the last epoch. |
| Fix | A lookup omits the names from the first write above the read index on, so it never waits, and no node can cache such a name. The other replies wait for the epoch of the writes that they can reveal. So does `POST /v1/sites/add`, since its names follow the omitted ones in the list. The read index is not raised. Only the leader changes, and no message or file. |
| Rejected | Letting lookups wait. Every read with names makes one, so a large write or a failed slot would block the reads of other clients. Omitting single names instead of a suffix, because nodes cache the list as a prefix. |
| Tests | `RevealedWriteTest`, `tests/regression/test_write_visibility.py` |
| Cost | These replies take as long as an acknowledgement would, and time out while a slot is down. A node's copy of a new name comes one epoch later. Each member keeps 16 bytes per pending write with new names. |
| Not covered | The writes of a bulk run and their names, which are confirmed before their epoch by design. The `version` of `/v1/status` is that of the log, beside `visible_version`. |

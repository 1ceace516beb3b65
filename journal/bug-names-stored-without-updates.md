# An interrupted write stored its names without its updates

**Found by** an independent tester of the clients (a model).

**Symptom.** The leader was killed during a write with 1.1 MB of new names and no session. In 6 of 7 runs, the reply was 504, and only the names were stored.
They count toward the limit of the name table. No link is lost, and a retry stores the updates with the same names.

**Cause.** The names are a log entry of their own before that of the updates, and a new leader may have only the first.

**Fix.** A batch of entries ended at its byte limit, also between those of one write. `RaftLog::CopyEntries` now continues to the write's updates,
for replication messages and disk writes alike. So a follower receives both entries or neither, and the loss of a leader no longer separates them.

**Open.** A crash can still tear the disk write between the two entries. That matters if this member leads next, as in a log with one member.

| Considered for that, not built | Why not |
|---|---|
| One entry for both, or names that take effect with the next entry | Either changes the log's format; the second also the snapshot's |
| Dropping a last entry of names at a restart | It has the same bytes as that of `/v1/sites/add`, which may be committed, and which an earlier release may have acknowledged |
| Dropping all entries after the last sync marker | The marker is not synced itself, so acknowledged entries can lack it |
| The opposite order | It would store links without their names |

**Tests.** `test_interrupted_write_stores_its_names_only_with_its_updates`. `test_torn_disk_write_stores_its_names_only_with_its_updates` is an expected failure.

**Cost.** A batch can exceed its limit by one write instead of one entry. Not measured.

# An interrupted write stored its names without its updates

**Found by** an independent tester of the clients (a model).

**Symptom.** The leader was killed during a write with 1.1 MB of new names and no session. In 6 of 7 runs, the reply was 504, and only the names were stored.
They count toward the limit of the name table. No link is lost, and a retry stores the updates with the same names.

**Cause.** The names were a log entry of their own before that of the updates, and a new leader may have only the first.

**First fix.** A batch of entries ended at its byte limit, also between those of one write. `RaftLog::CopyEntries` then continued to the write's updates,
for replication messages and disk writes alike. So a follower receives both entries or neither, and the loss of a leader no longer separates them.

**What it left.** A crash could still tear the disk write between the two entries. That matters if this member leads next, as in a log with one member.

| Considered for that | Why not |
|---|---|
| Names that take effect with the next entry | It changes the format of the log and of the snapshot, and every leader change must cancel them |
| Dropping a last entry of names at a restart | It has the same bytes as that of `/v1/sites/add`, which may be committed, and which an earlier release may have acknowledged |
| Dropping all entries after the last sync marker | The marker is not synced itself, so acknowledged entries can lack it |
| The opposite order | It would store links without their names |

**Fix.** In log 4 a write is one entry, under one checksum. Its payload starts with `WriteEffects`: the new names, the link id conflicts, the job checksum
and the source offset. The first fix is deleted. Two things follow:

- The state machine sees entries whose payload is on disk only, so an entry keeps its effects in memory, as the separate commands were.
- The payload's hash no longer identifies a retry, because the names are not new the second time. The effects hold a hash of the request instead.

**Tests.** `test_torn_disk_write_stores_its_names_only_with_its_updates`, `test_interrupted_write_stores_its_names_only_with_its_updates`,
`SourceTest.WriteWithNamesConflictChecksumAndOffsetIsOneEntry`.

**Cost.** A write without effects has the same bytes as before. One with effects is copied and hashed once more at the leader. Every retained entry takes 16 more bytes of memory. Not timed.

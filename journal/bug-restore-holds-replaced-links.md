# A backup from after a reload did not fit into an equal cluster

**Found by** an independent tester (a model). A graph was deleted and stored again with other site ids, between the checkpoints of two slots.
The backup had 2.2M sites and the cluster had held 2.4M, but the restore stopped at 47% with `memory_full`.

**Cause.** A restore sent each slot's file, and then the log. One slot's old links thus existed beside another's new ones, a state that the graph never had.

**Fix.** The reader first finds the last put or delete of each link in the backup's log, and omits everything that precedes it, and the deletes.
The restored graph then only grows. Such a restore has another checksum, because a restore resumes at an index into its updates.
If the cluster refuses that checksum, the command tries the full sequence, which release 0.2.0 may have begun.

| Considered | Result |
|---|---|
| Load each slot when the replay reaches its version | Needs no memory, but divides the bulk run into one per slot. |
| Apply all updates in the command, in passes over partitions of the ids | A backup from just after an import has its links in the log, and would take a pass per few million. |

**Cost.** The command reads the log once more, and holds up to 13M ids: about 270 MB, and half as much again while the table grows.
The updates of further links are restored as before.

**Tests.** `BackupReaderTest.OmitsWhatALaterUpdateReplaces` and `test_restore_that_the_previous_release_began_resumes`. The tester's script passes.

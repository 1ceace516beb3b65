# A restart after a failed sync could corrupt the log

**Found by** an independent reviewer (a model), who read that nothing enforced the documented new directory after a failed sync, while systemd restarts the node.

**Symptom.** The sync of a sole member fails, and it restarts on its directory. It acknowledges a write, and its next start finds a corrupt record before that write. Only a forced recovery, which discards it, remains.
Real processes showed this under a library that emulates the page cache. Without an eviction during the restart, nothing was lost.

**Cause.** Linux keeps the pages of a failed sync readable, but clean. Recovery therefore writes the records after the last sync marker again. It read them a second time for that,
so after an eviction it wrote zeros, and a marker behind them, while the replay had taken the entries.

**Fix.** Those bytes are validated before they are written. If they have changed, the node exits, and its next start drops them as a torn tail. They were never acknowledged.
The other files are written anew after a failure, so the rule to rename the directory is gone. For a sole member it had discarded everything.

| Rejected | Reason |
|---|---|
| A file that blocks the next start | The disk that must store it has just failed. |
| `POSIX_FADV_DONTNEED` before the replay | It is only a hint. |

**Test.** `test_write_after_a_failed_sync_survives_a_power_loss`. A simulator in which such a sync did not count as a lost disk passed 2,600 seeds. A failed sync of a directory was not emulated.

**Cost.** One more checksum of the unmarked records at a start. Not measured.

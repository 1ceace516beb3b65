# Planned restarts and removals cut off exports

**Found by** an independent tester (a model), who read `/v1/links` slowly during a rolling restart by the manual.

**Symptom.** The export ended with an error after 276,431 of 1,500,000 rows. Removals did the same. An export of the tree ended with the first exit of its forest replica.

**Cause.** An export reads a view or slot snapshots in the memory of other nodes, which exited without regard to them. A restarted replica cannot get an old version again.

| Option | Outcome |
|---|---|
| A node waits for the exports that need it | Not enough: the client decides how long that takes |
| The cluster is not `healthy` while an export has lost a replica | Not built: a read token could then block a rolling restart |
| Another replica continues the export | Not built: it lacks the version, and each forest replica lists the links in another order |
| The gateway always reads ahead into a file | Not built: each slow export would write to the log's disk |
| The gateway does that once a holder stops or loses its replica | Built. The holder waits for the transfer, and not for the client. |

**Fix.** `ExportHandover` on the holder calls `ExportSpooler` on the gateway, for all four kinds of export. A node also waits for the exports of its own clients.
The wait is at most 15 s after SIGTERM, so that the exit fits into the usual 30 s of a service manager, and 10 minutes after a removal.
Backups do not share the cause: they read checkpoint files, and repeat a failed transfer at another replica.

**Not fixed.** An export that outlasts the wait of its own gateway is cut off, with an error, and so is one whose only holder cannot send the rest in that time.

**Cost.** Those waits, and about 32 bytes of the gateway's disk per remaining link. Nothing changes for an export without such an operation. It needs protocol version 7.

**Test.** `ExportHandoverTest` and `test_planned_exits.py`.

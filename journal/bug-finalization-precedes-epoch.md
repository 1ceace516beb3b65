# The protocol version rose before the epoch of a new leader's inherited writes

| | |
|---|---|
| Found by | Fresh simulator seeds: `--liveness --repairs` 91009004, one of 80,000 |
| Symptom | At protocol version 7, the read index was four versions above the last epoch. |
| Cause | At version 6 a new leader starts its read index at the end of its log, since a leader of 0.2.0 may have revealed those writes. The finalization did not wait for their epoch. By reading, a further leader could then have started at the last epoch, below a revealed write. |
| Fix | The finalization is refused with 503 until an epoch covers the writes that the leader has inherited. |
| Rejected | Lowering the read index at the finalization, which could hide a revealed write. Holding back every map with the new version: after a recovery the epochs need such a map. |
| Tests | `FinalizationOutageTest.FinalizationAwaitsTheEpochOfInheritedWrites` fails in the same check without the fix. The seed passes. |
| Cost | After a leader change, the finalization waits for one backlog, or for the end of an open bulk run. Before it, a leader change still delays reads by that backlog. |

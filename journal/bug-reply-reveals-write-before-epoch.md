# Replies revealed writes before their epoch, or made all reads wait

| | |
|---|---|
| Found by | Three independent testers (models) |
| Symptom | After a close, a 410 or a job's count, a linearizable read lacked the session's write, which appeared later. A client that retried without a pause got that 410. Conversely, listing the sources or a leader change made every default read wait for an unrelated large write, or get 503. |
| Cause | A write is committed before its epoch. Some replies that reveal it did nothing about that. The others raised the read index to the end of the log, so each new leader had to start there too. A retry appended no entry, and so did not restart the idle time. |
| Fix | One rule: such a reply waits for the epoch of the writes that it reveals, and the read index is never raised. `PendingWrites` keeps their versions by session and by job, also after those have ended, so a retry waits too, at any leader. Retries, refused writes and refused renewals log a renewal, at most 60 times per session timeout. |
| Rejected | Raising the read index only to the revealed write, which still blocks other clients, and must be logged for the next leader. Waiting for the whole log, which would make every close wait for other clients' writes. Exempting sessions from expiry, which would change the state machine that 0.2.0 shares. |
| Tests | `RevealedWriteTest`. In every mode, the simulator checks the reads that follow a session's end, and that no read index exceeds the last epoch. It catches the mutations `session_ends_before_epoch` and `new_leader_raises_read_index`. |
| Cost | These replies take as long as the write's acknowledgement would, and time out while a slot is down. Each member updates one or two map entries per write of a session. Before protocol version 7 a leader change still delays reads, since the predecessor may have run 0.2.0. So does one in the first moments of a cluster, before its map is in the log. |
| Not covered | The writes of a bulk run, which are confirmed before their epoch by design. [Site names and refusals](bug-names-reveal-write-before-epoch.md) were fixed later. |

# Over a slow link, a command failed at every attempt

**Found by** three independent testers: of the clients, of files, and of the operator's tools (models).

**Symptom.** With TLS and a round trip of 500 ms, no command connected. Over an uplink of 4 Mbit/s, an import or a restore stored no row in 80 s.

**Cause.** Three timeouts ignored progress. That of a lookup, connect or handshake never grew. That of an upload covered the whole body, and
so did the node's 30 s. Eight requests shared the link, so all expired together.

**Fix.**

- Every timeout of an attempt increases the next one, in any phase.
- An upload's timeout counts from the last bytes that TCP has acknowledged. A completed write proves nothing, because the send buffer holds megabytes.
  The liveness monitor, whose probe queues behind the upload, spares a transfer that makes progress.
- The node allows 30 s for each 256 KiB of a body or response. A client that trickles bytes is still disconnected.
- A session pipelines at most a window of bytes. It starts at 4 MiB, grows with each timely acknowledgement, and halves after a late one. Otherwise
  requests that overtake each other would be refused after their upload.

**Test.** `test_handshake_longer_than_the_first_timeout`, `test_upload_longer_than_its_timeout_is_sent_once`,
`BodyThatMakesProgressMayExceedTheTransferTimeout`.

**Cost.** A new client needs three round trips to reach eight requests of 100,000 updates. Not measured.

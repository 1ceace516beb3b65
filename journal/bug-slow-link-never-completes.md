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
- A session pipelines at most a window of bytes. It starts at 4 MiB, grows with each acknowledgement, and halves after an attempt of over 5 s. Otherwise
  requests that overtake each other would be refused after their upload.

- A large write starts with three times the latency of the previous one as its timeout. The first version lacked this, and did not finish 20 MB in 150 s behind a
  relay with a buffer of 4 MB, which hides the progress from TCP.

| Import through a relay | Time | At the link's rate |
|---|---|---|
| 600,000 rows, 4 Mbit/s, also as a bulk run | 40 s | 40 s |
| The same with a buffer of 4 MB | 47 s; 42 s as a bulk run | 40 s |
| The same with `--batch-rows 10000`, whose requests overtake each other | 80 s | 40 s |
| 1,500,000 rows, 20 Mbit/s | 21 s | 20 s |

**Test.** `transport_test.cc`, `test_handshake_longer_than_the_first_timeout`, `test_upload_longer_than_its_timeout_is_sent_once`,
`BodyThatMakesProgressMayExceedTheTransferTimeout`.

**Cost.** A new client needs three round trips to reach eight requests of 100,000 updates. On a loaded machine, importing 900,000 random rows into 3 nodes took
2.10, 1.97, 1.84 and 1.90 s, and alternately 1.92, 2.14, 1.78 and 2.05 s with the previous command; the totals agreed.

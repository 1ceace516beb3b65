# A write whose client had disconnected applied after its node was paused

| | |
|---|---|
| Found by | An independent tester (a model), in recorded histories: 14 of 14 such writes applied. |
| Symptom | A client without a session sent a put to a paused node, timed out, closed the connection, and stored another cost through a second node. The first node resumed, and its put overwrote the acknowledged one. |
| Cause | A node [drops such a write](bug-abandoned-write-sent-to-next-leader.md) only after a delay of 300 ms, so that a client that half-closes is served. `LeaderCaller` measured that delay from its own call, which omits the time in the socket and in the HTTP thread. |
| Fix | The delay counts from the arrival, which `tcpi_last_data_recv` of `TCP_INFO` gives. It is read after the header: once the node reads a large body, the peer's kernel sends the rest, and a later sample would show no delay. [A later fix](bug-closed-write-over-tls.md) takes the first segment's timestamp before any read. |
| Limit | A write that is delayed by less than 300 ms, or in the network, can still apply late. Only a session orders it. |
| Test | `test_closed_write_after_pause.py`, with a body below and one above the receive buffer |
| Cost | One `getsockopt` per write request. A client that half-closes now also gets 503 if its upload and the parsing take 300 ms. |

# An abandoned write applied late if it was pipelined behind a large request

| | |
|---|---|
| Found by | An independent tester (a model), in a review of [the fix for paused nodes](bug-closed-write-after-pause.md) |
| Symptom | A client pipelined two writes without a session to a paused node, closed the connection, and stored another cost through a second node. The first node resumed, and the second write overwrote that cost. |
| Cause | Each write sampled the socket's last receive time. Reading the first body made the peer's kernel send the rest, so the second write seemed to have just arrived. |
| Fix | A request keeps the arrival time of its predecessor if input was already waiting before the predecessor's response. Every request with a body, or with more input behind it, takes a sample. |
| Still open | A second independent tester (a model) showed that the write still applies behind requests without a body that each fill one read of 4,096 bytes: the buffer is then empty although the socket has more input, so they take no sample. Sampling after a full read should fix it, and has not been tried. `test_closed_write_behind_aligned_reads.py` is an expected failure. |
| Rejected | Closing the connection after a dropped write, which misses a large predecessor that is no write or has a session. |
| Test | `test_closed_write_after_pause.py`, behind a write and behind another request |
| Cost | One `poll` per write, and also one `getsockopt` for other requests with a body. A client that pipelines for 300 ms and then half-closes gets 503 for its remaining writes without a session. |

# An abandoned write applied late if it was pipelined behind a large request

| | |
|---|---|
| Found by | An independent tester (a model), in a review of [the fix for paused nodes](bug-closed-write-after-pause.md) |
| Symptom | A client pipelined two writes without a session to a paused node, closed the connection, and stored another cost through a second node. The first node resumed, and the second write overwrote that cost. |
| Cause | Each write sampled the socket's last receive time. Reading the first body made the peer's kernel send the rest, so the second write seemed to have just arrived. |
| Fix | A request keeps the arrival time of its predecessor if input was already waiting before the predecessor's response. Every request with a body, or with more input behind it, takes a sample. |
| Second bug | Another independent tester (a model) showed that the write still applied behind requests without a body that each filled one read of 4,096 bytes. Only the buffer was checked for more input, and it was then empty although the socket was not. The check now includes the socket. |
| Rejected | Closing the connection after a dropped write, which misses a large predecessor that is no write or has a session. Checking the socket only after a full read, since a TLS read can end with its record. |
| Test | `test_closed_write_after_pause.py`, behind a write and behind another request, and `test_closed_write_behind_aligned_reads.py` |
| Cost | One `poll` per request, which takes 0.22 µs by itself, and one `getsockopt` for each request with a body or with input behind it. A client that pipelines for 300 ms and then half-closes gets 503 for its remaining writes without a session. |

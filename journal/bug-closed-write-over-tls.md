# A large abandoned write still applies after a pause over TLS

| | |
|---|---|
| Found by | An independent tester (a model), in a review of [the fix for pipelined writes](bug-pipelined-closed-write.md). Release 0.2.0 has the bug too. |
| Symptom | A client sent a write without a session to a paused node, half-closed its TLS connection, and stored another cost through a second node. The first node resumed, and its write overwrote that cost. Over loopback, bodies of 150 kB to 1 MB did so in 10 of 10 tries each, and a write behind 400 kB of pipelined reads in 5 of 15. |
| Controls | None of 10 tries failed with 60 kB, without TLS, or with an MTU of 1,500 bytes. A real network was not tried. |
| Cause | From reading the code: the node samples the socket's last receive time after it has read the header. A TLS read takes at least 16 KiB, which reopens the receive window, so the peer's kernel sends more before the sample. The write then seems to have just arrived. |
| Still open | The sample has to precede that read. Waiting for readability first would add system calls to every request. A first read of 4 KiB, with a sample if it is full, would not. Neither has been tried. |
| Test | `test_closed_write_over_tls.py`, an expected failure |

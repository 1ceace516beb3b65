# A large abandoned write still applied after a pause over TLS

| | |
|---|---|
| Found by | An independent tester (a model), in a review of [the fix for pipelined writes](bug-pipelined-closed-write.md). Release 0.2.0 has the bug too. |
| Symptom | A client sent a write without a session to a paused node, half-closed its TLS connection, and stored another cost through a second node. The first node resumed, and its write overwrote that cost. Over loopback, bodies of 150 kB to 1 MB did so in 10 of 10 tries each, and a write behind 400 kB of pipelined reads in 5 of 15. |
| Controls | None of 10 tries failed with 60 kB, without TLS, or with an MTU of 1,500 bytes. A real network was not tried. |
| Cause | The node sampled the age of the socket's last segment, after reading the header. That was too short for two reasons, both measured on plain sockets. The peer's kernel fills the remainder of the window up to 310 ms later, so a pause of 500 ms showed as about 245 ms, below the limit of 300 ms. That depends on the sizes of the client's writes, not on TLS. And with an MTU of 1,500 bytes, a read of 17 kB, or even of 4 KiB, reopened the window and made the age 0. |
| Wrong guess | That the first TLS read caused the tester's case. With the sample before the read, that case still failed. |
| Fix | `SocketStream` waits with `MSG_PEEK`, and takes the `SO_TIMESTAMP` of the first unread byte before it reads, also in the handshake. The last segment's age remains as a lower bound, because the timestamp is of the wall clock. The arrival time is kept until the HTTP buffer, the TLS session and the socket are all empty; the session was not checked before. |
| Rejected | The timestamp of the read itself, which saves a call: it is that of the last segment copied, into which the kernel had merged the late bytes. A first read of 4 KiB, which can reopen the window. |
| Limit | The kernel can merge later bytes into the first segment too, which shortened the age by about 40 ms in 2 of 24 cases on plain sockets. At worst, it is the age of the last segment. |
| Test | `test_closed_write_over_tls.py`: a large write, one behind the handshake, and one behind pipelined reads. `ArrivalTimeTest`. The tester's bodies of 0 to 1 MB now failed in 0 of 100 tries at two MTUs, and without a pause 60 of 60 half-closed writes of up to 3 MB were served. |
| Cost | Two peeks and one `getsockopt` per request that is not pipelined. `GET /livez` on one connection without TLS took 12.7 µs of the node's CPU time instead of 10.3 (medians of 5 alternating runs on a busy machine; the differences were 0.8 to 4.0 µs). At 20,000 requests/s that is 0.05 cores. The host's kernel also timestamps every received packet, which was not measured separately. The 300 ms now include a slow header. |

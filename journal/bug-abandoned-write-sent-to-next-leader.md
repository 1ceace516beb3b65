# A disconnected client's write applied after its next write

| | |
|---|---|
| Found by | A developer (a model), who followed a lead from the reverted [deferral of writes](bug-sequential-writer-refused.md). |
| Symptom | With the leader paused, an HTTP client without a session timed out after 100 ms and wrote the same link at another node. The first write applied last in 1 of 4 elections, and in 4 of 4 if its node was also cut off briefly. With a closed session, or the Python client, it did in 0 of 8 each, so the clients' promise of order held. |
| Cause | `LeaderCaller` sent the write as soon as it had a leader, up to 4.5 s after its arrival, without regard to the connection. |
| Fix | Once a leader change or 300 ms have delayed a write without a session, it is sent only if its connection is open. The same runs then gave 0 of 8. |
| Considered | A check before every send would refuse all clients that half-close after their request, since TCP shows no difference. A session's write needs none: its retry or the session's close orders it. |
| Limit | A write that is already in the network, or in the socket of a paused node, can still apply late. Without a session nothing relates it to the next write, so [api.md](../docs/api.md) promises no order for it. |
| Test | `test_abandoned_writes.py` |
| Cost | A client that half-closes gets 503 for such a delayed write. |

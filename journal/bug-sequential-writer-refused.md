# A client with one request at a time got 429

| | |
|---|---|
| Found by | A developer (a model), when two earlier reproductions could no longer load their graphs. |
| Symptom | On nodes of 400 MiB, sequential requests of 50,000 puts got "further puts might not fit" long before a node was full. |
| Cause | A write is acknowledged at its epoch, but counted against the [limit on pending puts](bug-puts-outrun-memory.md) until the replicas' next reports, up to two report intervals later. |
| Failed attempt | The leader deferred such a request, and its gateway resent it for 2.25 s. An independent tester of the memory limits (a model) showed that the resends continued after the client had disconnected, so a put applied after the client's next, acknowledged delete (11 of 11 timeouts at 150 MiB, 7 of 10 at 400 MiB). It was reverted. A new attempt needs cancellation on disconnect, and must not refuse a session's retry while another gateway resends the original. |
| Considered | A queue at the leader would take the memory that is short, and would hold resent copies of a write. Deferring under a real backlog, or the later requests of a session's pipeline, would multiply the traffic of an overload. |
| Open | The client must retry. `test_sequential_writer_waits_for_the_memory_reports` is expected to fail. |

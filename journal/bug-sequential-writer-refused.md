# A client with one request at a time got 429

| | |
|---|---|
| Found by | A developer (a model), when two earlier reproductions could no longer load their graphs. |
| Symptom | On nodes of 400 MiB, sequential requests of 50,000 puts got "further puts might not fit" long before a node was full. |
| Cause | A write is acknowledged at its epoch, but counted against the [limit on pending puts](bug-puts-outrun-memory.md) until the replicas' next reports, up to two report intervals later. |
| Fix | If the puts that await their epoch are not the cause of the refusal, the leader defers the request. Its gateway resends it every 100 ms for half of its 4.5 s, and only then answers 429. The limit is unchanged. |
| Considered | A queue at the leader would take the memory that is short, and would hold resent copies of a write. Deferring under a real backlog, or the later requests of a session's pipeline, would multiply the traffic of an overload. |
| Tests | `test_sequential_writer_waits_for_the_memory_reports`, `PutLimitTest.SequentialWriterWaitsForTheReports`, `PutAdmissionTest` |
| Cost | Such a 429 comes after 2.25 s instead of at once. `Redirect` has a new field. The timings are [those of the request bodies](bug-request-bodies-exceed-memory.md). |

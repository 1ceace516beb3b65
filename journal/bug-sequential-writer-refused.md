# A client with one request at a time got 429

| | |
|---|---|
| Found by | A developer (a model), when two earlier reproductions could no longer load their graphs. |
| Symptom | On nodes of 400 MiB, sequential requests of 50,000 puts got "further puts might not fit" long before a node was full. |
| Cause | A write is acknowledged at its epoch, but counted against the [limit on pending puts](bug-puts-outrun-memory.md) until the replicas' next reports, up to two report intervals later. |
| Failed attempt | The leader deferred such a request, and its gateway resent it for 2.25 s. An independent tester of the memory limits (a model) showed that the resends continued after the client had disconnected, so a put applied after the client's next, acknowledged delete (11 of 11 timeouts at 150 MiB, 7 of 10 at 400 MiB). A session's retry also got 429 while another gateway still resent the original. It was reverted. |
| Fix | The leader queues such a request for up to 2 s, and all later writes behind it. That equals a network delay which preserves order, so no write overtakes it and no retry is answered before it. The limit on puts is unchanged. Above 8 MiB the queue stops waiting. After a timeout it waits again only once a put was appended, so retries do not delay each delete. A leader that steps down refuses its queue. |
| Side effect, fixed | A gateway resends a session's write after 700 ms, and the refusal of one of two copies meant 504. It now waits 50 ms for the other refusals. |
| Considered | Delaying the previous acknowledgement needs no queue, but the size of the next request is unknown, and it does not help after an election. Letting deletes pass the queue would reorder a client's writes. |
| Tests | `test_sequential_writer_waits_for_the_memory_reports`, `PutLimitTest.SequentialWriterWaitsForTheReports`, `WriteQueueTest` |

**Cost.** Other writes wait behind the queued one. One client filled three nodes until `memory_full`, in two rows beside a client of single deletes (one run each, before → after):

| Limit, puts per request | Responses with 429 | Highest peak, MiB | Median and longest delete, ms |
|---|---|---|---|
| 400 MiB, 100,000 | 6 → 0 | 243 → 227 | |
| 400 MiB, 20,000 to 90,000 | 3 → 0 | 219 → 228 | 12, 460 → 21, 690 |
| 200 MiB, 40,000 | 5 → 0 | 119 → 120 | 7, 170 → 39, 360 |

`import --no-bulk` into three nodes on four cores, in three alternating runs:

| Limit, puts | d7e3101 | Before | After |
|---|---|---|---|
| 3,000 MiB, 1.5M | 4.0 to 4.8 s | 4.1 to 5.3 s | 4.3 to 4.6 s |
| 400 MiB, 600,000 | 1.4 to 1.5 s | 2.5 to 3.0 s | 2.6 to 3.0 s |

When the queue overflows, every queued write above the budget gets 429. On nodes of 400 MiB, eight writers of 100,000 puts had 65 and 66 requests
accepted in 25 s. Without the queue they had 47, and with its first version 109 and 118.

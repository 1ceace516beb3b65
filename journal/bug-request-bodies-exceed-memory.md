# Many large requests at once took a node beyond its memory limit

**Found by** a developer (a model), as the remainder of [one request that exceeded the memory](bug-request-exceeds-memory.md).

**Symptom.** Six bodies of 30 MiB took a node of 150 MiB beyond its limit, and valid requests did so to a full node of 768 MiB.

**Cause.** Each class of requests could buffer 256 MiB, whatever the free memory.

**Fix.** A body of 128 KiB or more is read only once the estimate for its request fits into the memory that the node neither uses nor
reserves (`MemoryQueue`). It waits for that in the order of arrival, and gets 429 after 1 s. A class that holds less than 8 MiB admits any
request, so a full node refuses no legal size.

One node was filled until it refused puts. Then 24 clients sent JSON requests of 100,000 queries or deletes for 15 s (one run each, two of the last figure):

| Limit, MiB | 150 | 400 | 768 |
|---|---|---|---|
| Peak before | 409 | 454 | 815 |
| Peak after | 207 | 329 | 500, 566 |

| Considered | Why not |
|---|---|
| A lower limit on buffered bytes | Each chunked request counts as 32 MiB there, so two small ones would be refused. |
| Refusing without a queue | A later request of a session could take the memory, and wait for its refused predecessor. |
| A fixed reserve | Each node would hold a smaller graph. |

**Tests.** `test_request_bodies_stay_within_a_small_memory_limit`, `MemoryQueueTest`. `test_idle_node_accepts_puts_after_a_peak_above_its_limit`
used this bug for its peak. It now sends one body per class to a node of 80 MiB, with the same assertions.

**Cost.** Those 24 clients completed 25% to 34% fewer requests on the full node. Three nodes on six overloaded cores, in three alternating runs:

| Limit | Work | d7e3101 | Before | After |
|---|---|---|---|---|
| 8 GiB | 1.5M puts, `--no-bulk` | 9.6 to 16.4 s | 8.9 to 12.5 s | 7.9 to 14.3 s |
| 8 GiB | 3M deletes | 2.0 to 2.5 s | 2.6 to 3.2 s | 1.4 to 3.0 s |
| 1,200 MiB | 1.5M puts, `--no-bulk` | 5.7 to 6.2 s | 7.1 to 8.8 s | 6.5 to 8.6 s |
| 1,200 MiB | 3M deletes | 1.3 to 1.6 s | 1.5 to 1.9 s | 1.3 to 1.9 s |

**Open.** A full node of 150 MiB lacks the memory even for one largest request at a time, [as for its epoch](bug-reprices-exceed-memory.md).
Smaller bodies, and the responses of paths, watches and exports, have only their fixed limits.

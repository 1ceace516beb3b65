# Many large requests at once took a node beyond its memory limit

**Found by** a developer (a model), as the remainder of [one request that exceeded the memory](bug-request-exceeds-memory.md).

**Symptom.** Six bodies of 30 MiB took a node of 150 MiB beyond its limit, and valid requests did so to a full node of 768 MiB.

**Cause.** Each class of requests could buffer 256 MiB, whatever the free memory.

**Failed attempt.** A body of 128 KiB or more waited in a FIFO queue until up to 7 times its size fit into the free memory, and got 429 after 1 s.
Under 24 clients, the peaks of full nodes of 150, 400 and 768 MiB fell from 409, 454 and 815 MiB to 207, 329 and at most 566 MiB.
It was reverted after an independent tester of the memory limits (a model) had measured this on a full node of 400 MiB:

| Workload | With the queue | Without |
|---|---|---|
| A session of 64 requests at depth 4, 8 and 16, the first delayed by 100 ms | 13, 1 and 0 acknowledged in 15 s | All in 3.2 to 3.7 s |
| Six concurrent `apply` commands of 2M reprices | 53 to 86 s | 6 to 7 s |
| `apply --timeout 10` of 200,000 deletes beside an upload at 64 KiB/s | Fails | 0.2 s |

Later requests of a session held the memory while they waited for their queued predecessor. A slow upload held it from its header on.

**Considered.** A lower limit on buffered bytes would refuse two small chunked requests. A fixed reserve would reduce each node's capacity.

**Left open then.** The tester also took a full node of 150 MiB up to 201 MiB with 900 small bodies, and up to 282 MiB with 24 unread paths.
Both were fixed later, without a queue: [memory-account](memory-account.md).

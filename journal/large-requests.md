# Requests of 1,000,000 updates

A regional repricing of 400,000 links took four requests, and readers saw the half-repriced trees between them.

The limit of one request is now 1,000,000 updates. It stays one log entry and one epoch, so atomicity and exactly-once retries need no new mechanism. Timeouts grow with the
request, and its memory is admitted before it is stored. Clients still send batches of 100,000 unless the input is atomic, since later writes wait for a request's epoch.

An independent test killed and paused leaders, killed clients and restarted all nodes under such requests. Each applied once, and none was visible in part.
`bench/time_large_requests.py` times each interface.

| First attempt | Result |
|---|---|
| Count the parsed updates as buffered bytes | A JSON write of a million updates got 429 beside a small write of the same client. They now reserve only memory. |
| Retry `memory_full` as for a batch | `apply --atomic` repeated its request until its timeout of 600 s. The C++ client now treats it as final for a write beyond a batch. Python and what-ifs still retry. |

One run with three local nodes, `metro` of 300,000 sites and a load average near 50: a million reprices as CSV took 0.82 s as a what-if and 0.79 s as a write.
A concurrent small write took at most 0.02 and 0.60 s. The other interfaces of `bench/time_large_requests.py` have not been timed.

## Small requests

Three clusters ran side by side, and got their requests in random order, at a load average of 32. These are medians in ms.

| Request | 5f70cec | 02b1a6a | After the change |
|---|---|---|---|
| No-ops among 10 versions | 1.03 | 2.25 | 1.14 |
| `import` of 10,200 rows | 31.1 | 27.1 | 26.3 |
| 10 CSV updates at the leader | 2.62 | 3.21 | 3.27 |
| 10 CSV updates at a follower | 3.18 | 4.13 | 4.19 |

The no-op query now runs with the pin of its snapshots, which saves a round trip to the slots.
In a second run, a build without the [majority check](bug-write-without-majority-applied.md) was 0.5 to 0.8 ms faster for these writes, and 0.1 to 0.5 ms slower than 5f70cec.
The check stays, since it makes the refusal of a write definite.

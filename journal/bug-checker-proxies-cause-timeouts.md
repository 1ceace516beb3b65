# The history checker's proxies caused the timeouts that it reported

| | |
|---|---|
| Found by | The documentation test, once, at a load average of 170 on 32 cores. A developer (a model) traced it. |
| Symptom | The example with 16 nodes in history-checker.md violated `available_when_healthy`: reads got 503 after 1.5 s without a fault. |
| Cause | One Python thread forwards all peer traffic, here over 400 connections. Its asyncio streams took several event loop iterations per message, and more per new connection. Short of processor time, it delayed messages beyond the nodes' timeout of 500 ms, mostly in the first seconds of a record, when the gateways connect to the forest replicas. |
| Fix | Callbacks on non-blocking sockets accept, connect and forward in one iteration. No limit, workload or check changed. |
| Test | `test_proxy_network.py` covers the partitions, with the same result for both implementations. No test measures the delay, since it would itself depend on the load. |
| Cost | None known |

| That example on 3 cores, beside | Failures before | After |
|---|---|---|
| 3 busy processes at nice 19, like the builds of `make test` | 0 of 4 | Not run |
| 14 busy processes at nice 0, like the failed run | 6 of 6; slowest answer 2.6 to 4.1 s | 0 of 6; 0.5 to 1.1 s |

So `make test` alone on 32 cores was unlikely to fail. The checker still catches the planted bugs `no_read_index`, `commit_without_majority` and
`vote_with_old_disk`, which need partitions.

**A second cause** showed on the way. The proxies of 16 nodes hold about 1,100 descriptors, so with the usual soft limit of 1,024 the example failed in 3 of 3 runs.
The checker now raises that limit (`test_soft_descriptor_limit_is_raised`). The six runs after the fix started with 1,024.

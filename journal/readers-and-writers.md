# Slow readers, and proxies

A watch reserved 160 bytes per link of a whole epoch, from the budget of the request bodies, until its client had read
it. A refused watch fetched that epoch from the forest replica again every 100 ms.

| Shared resource | Change |
|---|---|
| Buffered bytes | A budget each for writes, queries and streams |
| Resident memory | Separate budgets alone would let watches cause `memory_full`. They now share one copy of a change, and encode 128 KiB at a time |
| The forest's and the gateway's thread | Concurrent reads from one version make one call, and a refused watch makes none |
| The pool that parses and encodes | One per class |
| Connections | Readers may keep three quarters |

A cache that answers without the forest replica was rejected: it could return a change that a bulk run or a forced
recovery has discarded, and would duplicate the history even without slow watchers.

One node, 1M sites, 4M links and 64 watchers. These are single runs on a shared, heavily loaded machine, and the changes
were not measured separately.

| Load | | 0.1.0 | Now |
|---|---|---|---|
| 200,000 reprices/s; watchers read 500 KiB/s | Watches that the node ended | 34 | 0 |
| | Peak MiB | 1,229 | 1,033 |
| | Refused writes; longest lag | 0; 405 ms | 0; 478 ms |
| 400,000 reprices/s and 200 puts, a limit of 1,200 MiB; watchers and seven exports read 1 MB/s | Puts refused as `memory_full` | 190 | 38, and 5 once a [full node ends exports](memory-full.md) |
| | Peak MiB | 1,831 | 1,195 |
| One fast watcher, three runs | CPU ms for 20 MiB | 87 to 102 | 51 to 57 |

The reported 429 for writes did not occur with these bodies of 850 KB; `AdmissionTest` produces it with small budgets.

## Proxies

Debian 12's nginx and HAProxy were run with Chromium, by the examples of `docs/operations.md` and with a bare `proxy_pass`.

- Trusting `Sec-Fetch-Site: same-origin` fixed the console only on `localhost`. Browsers omit that header over plain HTTP,
  and module scripts are requested with an `Origin`. Public paths now skip the check, and the console's calls carry
  `X-Requested-With`.
- Accepting every `--allowed-host` as an origin was rejected, because it would admit any other port of that host.
- HAProxy delayed a watch line by 209 ms without `option http-no-delay`, and by 15 ms with it.

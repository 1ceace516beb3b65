# A command failed although an endpoint could answer

**Found by** independent testers of the clients (models).

| Symptom | Cause | Fix |
|---|---|---|
| With seven silent endpoints first, or ten that drop SYNs, the live one was never contacted | Endpoints were tried in turn, with a growing timeout, and the 3 s for a first connection ran meanwhile | After a timeout, untried endpoints are probed concurrently, 128 at a time. The 3 s apply only once all have been tried |
| A watch ended 3 s into a restart of its node | Its client for names had never connected | Clients with a copy of the same options share that state |
| A watch ended after the replacement of the CA, or of its token | The files were read once | A failed handshake reloads `--ca-file`, and a 401 `--token-file` |
| `path` and `watch` got 414 from nginx for 205 to 250 named links | 500 ids with duplicates made a URL of 10 kB | At most 150 distinct ids per request |

Keeping the timeout constant for an untried endpoint would still have cost 400 ms for each, which fails at 25 endpoints.

**Test.** `test_command_connections.py`, `test_name_lookup_fits_into_the_request_line`, `transport_test.cc`.

**Cost.** One request for `/healthz` per untried endpoint, after the first timeout.

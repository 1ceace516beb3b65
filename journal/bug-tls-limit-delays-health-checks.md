# The limit of anonymous TLS connections delayed health checks, and took repeated bursts for a flood

**Found by** an independent tester (a model), as a regression of [the wait at that limit](bug-tls-burst-evicts-clients.md). Idle connections that had
only asked for `/livez` delayed a health check by 5 s. Bursts of clients 3 s apart lost the clients above the limit.

**Cause.** A burst was measured only by time: it lasted until the limit had not been reached for 5 s.

**Fix.** A connection that has had a response without showing a token is closed at once for a new one. A burst ends when a new connection finds the
anonymous ones below half of the limit, so only connections that stay anonymous make it a flood.

**Limit.** Connections that never finish a request delay new ones once, by 5 s. Until then they look like clients in their handshake.

**Tests.** `tests/regression/test_tls_limit_delays_and_evicts.py`.

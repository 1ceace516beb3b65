# A burst of clients with tokens was evicted

| | |
|---|---|
| Found by | An independent tester (a model), as a regression of the [eviction of anonymous connections](bug-anonymous-connections-block-clients.md) |
| Symptom | Of 600 simultaneous clients, an idle TLS node of 256 MiB closed 344 during their handshake. |
| Cause | Each client is anonymous until its first request, and the limit of anonymous TLS connections evicted at once. |
| Fix | At that limit the node stops accepting, so further clients wait in the kernel's queue. It evicts only once the limit has been reached repeatedly for 5 s. |
| Rejected | A minimum age for each evicted connection. It would limit a flooded node to a few hundred accepts per second for good, and clients would queue behind the flood. |
| What failed | A first version also evicted after 2 s without a completed request. On a loaded machine it closed 341 of the 600. |
| Cost | The start of a flood delays new connections by up to 5 s, and can do so again after a pause of 5 s. A burst that lasts longer than 5 s still loses handshakes, which clients retry. |
| Test | `test_burst_of_clients_with_tokens_waits_at_the_tls_limit` in `tests/regression/test_anonymous_connections.py` |

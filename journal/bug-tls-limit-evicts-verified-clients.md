# Idle connections kept the Python client out of the nodes that it had discovered

| | |
|---|---|
| Found by | An independent tester (a model), as a regression of [the eviction of served connections](bug-tls-limit-delays-health-checks.md) |
| Symptom | Another address held a node at its limit of anonymous TLS connections. Each of the client's connections was closed before its first query. |
| Cause | The client asks a discovered node for `/v1/cluster-id` before it sends its token. That response made its connection the first to be evicted. |
| Fix | That response does not count, so such a connection is treated like one in its handshake. |
| Cost | Idle connections that have only asked for the cluster's id delay new ones once, by 5 s. |
| Test | `test_client_sends_its_token_after_checking_the_cluster_id` |

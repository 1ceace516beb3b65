# Behind nginx, a truncated export looked complete to an HTTP/1.0 client

**Found by** an independent tester of the clients (a model).

**Symptom.** `curl --http1.0` exported 1,500,000 links through the nginx of proxies.md, and the node was killed. `curl` exited with 0 after
about 669,000 rows, in 2 of 2 runs.

**Cause.** The [earlier fix](bug-export-truncated-behind-tls-proxy.md) looked only at the node's own connection. nginx spoke HTTP/1.1 to the node, removed
the chunks for its client, and closed that connection in order.

**Fix.** A node treats a request as HTTP/1.0 if its `Via` header names that protocol for any hop, and the documented nginx sets the header.
With nginx 1.22.1, the same `curl` now exits with 18, in 2 of 2 runs.

| Option | Verdict |
|---|---|
| A `Content-Length` for every export | Needs no change of the proxy. But every export would be read twice, and the header of a large one would outlast the timeouts of released clients |
| HTTP/1.0 to the nodes for the export's path | The same for every export through nginx |

An nginx with `proxy_http_version 1.1` and without the header gives the node no way to tell the client's protocol, so CHANGELOG.md has the step.
The command and the Python client check `Spantree-Link-Count` in any case.

**Test.** `test_export_has_a_length_if_a_proxy_serves_an_http10_client` takes the header from proxies.md. It does not run nginx.

**Cost.** Only for such clients: that export took 0.87 s instead of 0.67 s, in one run each on a loaded machine.

# Behind a proxy, a truncated export looked complete

**Found by** an independent tester of the clients (a model).

**Symptom.** With TLS nodes behind nginx and its default upstream protocol, HTTP/1.0, a node died during an export. `spantree export`
exited with 0 after 16,384 of 400,000 links, and Python returned a tree of 65,536. `spantree watch` exited with `internal` instead of resuming.

**Cause.** Without chunks, only a TCP reset marked a failed stream. nginx takes a reset of a TLS upstream for the end of the body.

**Fix.** An export without chunks has a `Content-Length`, so every HTTP client notices. The node reads the pinned view twice: once
to measure it, and once to send it. Every export also has `Spantree-Link-Count`, which the command and the Python client compare with
the complete rows. A watch that ends without an error line is resumed, with a delay and under `--timeout`.

| Option | Verdict |
|---|---|
| Only the link count | Leaves `curl` and released clients with the wrong answer |
| Refuse HTTP/1.0 | Breaks nginx with its defaults |
| A final marker row | Breaks every CSV reader |

**Test.** `test_proxied_streams.py`. `FailedExportIsVisiblyIncomplete` now injects its failure one call later, behind the first pass.

**Cost.** Over HTTP/1.0 the node does the work twice, and the header waits for the first pass, so a tree of tens of millions of links
needs a longer `--timeout` there. Not measured. The peer protocol has three new fields.

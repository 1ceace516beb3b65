# An abandoned write applied if its client had closed TLS by `close_notify`

**Found by** an independent tester (a model), in 5 of 5 rounds and also with release 0.2.0. An asyncio client timed out at a paused node, closed the
connection and wrote another cost through a second node. The first node resumed, and the abandoned write overwrote the acknowledged one.

**Cause.** The node asked the kernel for a FIN. The standard close of TLS is an encrypted alert, and asyncio keeps the socket open until the peer answers it.

**Fix.** `IsPeerConnected` decrypts the waiting input into the connection's buffer. After the alert it shuts the socket's reading side down, so the
check on the log's thread sees what it sees after a FIN. While a write without a session is in progress, new input repeats that.
Watches, queued queries and node changes use the same call.

**Limit.** The buffer has 64 KiB, so an alert behind more pipelined requests is not seen. A FIN behind a full receive window is not either.

**Cost.** Three system calls for each TLS write without a session. It was not timed.

**Test.** The cases `with_close_notify` of `test_abandoned_write_over_tls_is_dropped`.

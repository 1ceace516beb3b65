# Reloading credentials, and intermediate CAs

**Reloading.** SIGHUP ended a node. Copies of the TLS contexts live in every connector, the peer listener and the
HTTP server, on different threads. Posting a replacement to each would need a method in each of those classes,
and would miss the runtime that exists only while a node joins. So a context is now a shared handle,
`Reloadable`, which a new session reads under a mutex.

The token table takes that mutex once per request. `wrk -t4 -c64 -d4s` on `/v1/tree?min_version=0` over HTTPS, run
alternately on 32 cores with a load average of 29, showed no cost above the noise:

| Build | Requests/s |
|---|---|
| 0.1.0 | 164,069; 181,958; 181,113 |
| With reloading | 179,084; 185,804; 170,056 |

A restart had also closed the connections of a leaked credential, which a plain replacement does not. Closing all
peer connections at each reload would drop messages during a routine renewal. Instead a session compares a generation
counter before it decrypts, and checks its peer's issuer again after a reload. That check ignores expiry, so that
renewing the first node of a cluster with expired certificates does not disconnect it. A watch checks its token
before each read.

**Closing a terminal** also sends SIGHUP, and would have left `cluster up` running with its ports. `isatty` fails
after a hangup, which tells the two cases apart.

**Intermediate CAs.** `X509_V_FLAG_PARTIAL_CHAIN` lets an intermediate be the trust anchor. It does not exclude a
sibling CA when `ca.crt` is the usual bundle of the intermediate and its root. Peers therefore get a verification
depth of 0, with the node's own issuer added to the anchors. Refusing to start under a root alone was the
alternative; it would have stopped clusters that work in 0.1.0. Clients keep ordinary chains, since they also check
the host name and may face a proxy with a public certificate.

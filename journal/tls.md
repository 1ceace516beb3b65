# TLS

## Problem

A packet costs 50 to 70 µs of a small node's only core, far more than encrypting it. TLS must therefore not
add packets, and the plaintext path must not get slower.

## The stream

`asio::ssl::stream` has 17 KiB buffers and writes one record per system call, so a 60 KB message would be four
packets. It was rejected for that reason, without being measured. Kernel TLS needs a module that a host may lack.

`TlsSession` gives OpenSSL two memory buffers and does no I/O. `SocketStream` encrypts up to 256 KiB and then
writes once; without TLS each of its operations is one branch and then the socket's own. Because a session has no
socket, the listener thread can complete a handshake and pass the session to a service's thread.

In memory, on a machine with twice as many runnable threads as cores (nine runs): encrypting and decrypting
takes 1.4 to 2.4 µs for 200 bytes and 39 to 76 µs for 60 KB with AES-128-GCM.

## Handshakes

We expected 0.5 ms per side and measured 2.2 to 5.2 ms. The first guess was a static library without assembly
code, but the shared one was as slow. A profile showed 64% in generic elliptic-curve code: the machine's
`openssl.cnf` prefers P-384 for the key exchange. That is the host's policy, so the service follows it, and we
also removed our own preference for AES-128.

The client had one connection per concurrent read, up to 256. `metro` with 20,000 queries/s for 5 s on three local
nodes, load average 45 to 90:

| Client | Queries/s | Failed attempts |
|---|---|---|
| Plaintext | 19,887; 19,999 | 0 |
| TLS, each read opens a connection if none is idle | 2; 1 | 2,034; 2,039 |
| TLS, one handshake per endpoint at a time | 14,074; 9,906 | 0 |

All functional tests had passed with the second row. A short backlog started 256 handshakes, which together exceeded
the 400 ms attempt timeout, so all were closed and started again. With one at a time the client still spent the
whole backlog on handshakes. It now waits 0.5 ms per open connection before the next one, and requests take
whichever connection becomes free first: 16,730 queries/s against 13,712 in one 10 s run each, the latter under a
profiler.

The p99.9 lag was then still 598 to 791 ms against 72 to 100 ms in plaintext. A new request could take a free
connection ahead of a waiting one, so later writes held connections while the server awaited an earlier one. With
requests served in order it was 143 to 228 ms against 159 to 179 ms.

## Cost

One node's CPU per query on one established connection, the three variants alternating every 2,000 queries on one
core; three runs. "Before" is commit 6e20e8d, which also lacks the routes added since.

| Before | Plaintext | TLS and a token |
|---|---|---|
| 13.84, 13.89, 13.96 µs | 13.98, 14.13, 14.19 µs | 19.57, 19.78, 19.65 µs |

Plaintext lost 0.2 µs. A profile shows no single cause; a request now has a second route lookup and four more
header lookups.

Three local nodes with one HTTP thread each and `metro` with 3M links, alternating, three runs of 10 s. The load
average was 40 to 61 on 32 cores, so only the packet counts are precise. CPU is the sum over the nodes.

| Measure | Before | Plaintext | TLS |
|---|---|---|---|
| Import, s | 4.1, 2.5, 3.9 | 2.9, 3.5, 3.4 | 7.1, 4.2, 4.8 |
| Import, thousand packets | 13.4, 13.0, 13.2 | 9.7, 9.8, 10.0 | 10.6, 9.9, 10.0 |
| At 50,000 updates/s: CPU per update, µs | 29, 37, 31 | 31, 31, 32 | 60, 32, 34 |
| p99.9 lag, ms | 98, 78, 125 | 179, 159, 168 | 218, 228, 143 |
| At 10,000 queries/s: CPU per query, µs | 50, 73, 57 | 59, 55, 62 | 101, 99, 87 |
| Packets per query | 2.21, 2.20, 2.24 | 2.21, 2.15, 2.21 | 2.25, 2.29, 2.26 |
| p99 query latency, ms | 76, 20, 90 | 42, 8, 67 | 1,012, 1,163, 1,090 |
| Unanswered of 100,000 queries | 0, 0, 0 | 0, 0, 0 | 0, 7,101, 938 |

Three earlier pairs had imports of 2.0, 3.0 and 2.0 s in plaintext and 3.2, 3.2 and 3.0 s with TLS.

A TLS run includes about 400 handshakes, roughly 16 µs per query, and its client thread needed a whole core that
the machine did not always give it. A client that starts at its full rate has a backlog while its pool grows.

### The plaintext lag, measured again

The rise from 78-125 ms to 159-179 ms did not reproduce. `bench/run.sh metro --sites 300000 --duration 10
--update-rate 50000` with default threads, alternating, seeds 1 to 3, all verified. A second run of 5 s sent only
queries. The load average rose during the three rounds (13-20, 25-40, 42-45), and each TLS run came last.

| Measure | 6e20e8d | f880992 | f880992 with TLS |
|---|---|---|---|
| Import to first answer, s | 2.1, 2.1, 1.8 | 1.3, 2.4, 2.9 | 1.5, 2.6, 2.4 |
| p50 lag, ms | 9.0, 12.4, 18.2 | 8.6, 23.3, 18.2 | 9.7, 21.0, 18.9 |
| p99.9 lag, ms | 19.1, 57.3, 50.2 | 18.8, 69.6, 44.8 | 50.7, 87.0, 140.3 |
| At 10,000 queries/s: answers/s | 9,999; 10,000; 9,999 | 10,000; 9,999; 9,996 | 5,632; 6,157; 7,361 |
| p99 query latency, ms | 1, 1, 66 | 53, 73, 69 | 1,106; 1,098; 1,090 |

The client's one thread limits the TLS query rate. In one further run each, at a load average of 40, it ran for 53%
of the time and waited for a core for the rest; in plaintext it ran for 45% and waited for 46%. It was still opening
TLS connections after 6 s. With TLS it sustained 5,000 queries/s. [docs/performance.md](figures-before-0.2.0.md#tls) has the cost on an idle machine.

## Certificates and tokens

- Nodes check that a peer's certificate comes from the cluster's CA, but not its host name. A member can already
  send any message, so a name would restrict nothing, and it would break proxies and address translation.
- Nodes store digests of the tokens, so a copy of a node's directory contains no token. A slow password hash is
  unnecessary for 256 random bits.
- There are no session tickets: resumption in TLS 1.3 keeps the key exchange, which is the expensive part here.

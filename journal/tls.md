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

RESULTS

## Certificates and tokens

- Nodes check that a peer's certificate comes from the cluster's CA, but not its host name. A member can already
  send any message, so a name would restrict nothing, and it would break proxies and address translation.
- Nodes store digests of the tokens, so a copy of a node's directory contains no token. A slow password hash is
  unnecessary for 256 random bits.
- There are no session tickets: resumption in TLS 1.3 keeps the key exchange, which is the expensive part here.

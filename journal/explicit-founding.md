# Explicit founding

## Problem

In 0.1.0 the first seed founded a cluster after 3 s without news of one. A sole seed that came back empty, 6 s before
the other nodes, founded a second cluster, answered version 0 and passed `/healthz`. No delay fixes that: an empty disk
and silent peers look the same in a new cluster and in an outage. Only the operator knows which it is.

## Design

`spantree cluster init` polls `POST /v1/admin/init`, and each poll is one attempt. No node stores the request.

| Risk | Answer |
|---|---|
| A delayed peer message founds after the command has ended, or on a later boot | The request quotes the seed's boot nonce and clock from a reply just before, and is valid for 1.5 s |
| A paused node reads an old HTTP request | The handler refuses a request whose connection is closed |
| A retry cannot tell its own cluster from an earlier one | The request id is the high half of the cluster id |
| A seed is emptied while the command runs, and founds twice | The low half is random. With the whole id drawn by the command, the two clusters would have accepted each other's messages. |
| A node was emptied just before the command, and the seed still has its old request | Evidence of a cluster refuses the command only once it has been repeated |

`cluster up` with TLS has only the digests of the tokens. A signal to the seed was rejected, since a stray signal would
found a cluster, and so was a flag, since `command` in `cluster.json` would repeat it. It passes a random token in the
environment, which a node accepts only until it has joined.

## Measurements

Time until `cluster up` is ready in a new directory, alternately, on a loaded 32-core machine:

| Nodes | 0.1.0 | Explicit founding |
|---|---|---|
| 3 | 814, 840, 828 ms | 852, 748, 846 ms |
| 16 | 870, 895, 881 ms | 770, 771, 828 ms |

The first version failed the simulated founding of 1,000 nodes: the last maps arrived after more than 15.3 s, against a
limit of 15 s. A joining node asked all three seeds at the same instant, so their rate limits admitted the same nodes. With
a jitter of a quarter of the interval, the last map arrives after 7.1 s.

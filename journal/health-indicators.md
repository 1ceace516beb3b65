# What `/healthz`, `healthy` and `settled` mean

## Problem

Eight reproductions showed the three indicators wrong in both directions. `/healthz` has two users: a load balancer asks
whether a node serves, and the released docs tell an operator to wait for it before stopping the next node. It was
derived from the leader's last reports, so it was 200 at a new node that held one of 16 slots, and 503 at all nodes while
each loaded one substitute.

## Options for `/healthz`

Only the last was built.

| Option | Why not |
|---|---|
| 503 while any role lacks a replica | A load balancer drops every node of a cluster that serves. |
| 200 whenever the node serves, and a new path for operators | A script that follows the released docs would lose data. |
| The gateway remembers its first 200 | The answer then depends on when somebody asked: a first check during a repair still fails everywhere. |
| 503 at a starting node while any slot that it lacks has under three replicas | With one of four nodes dead and no memory for substitutes, a restart of the other three leaves all at 503 for good. Only missing *home* nodes count now, and the founders of a grown cluster lack none. |
| **Each forest and shard service catches up once per boot** | Chosen. It decides from its own report and the map in the reply. |

## Options for `healthy` and `settled`

| Option | Why not |
|---|---|
| Wait for reports that were sent after the request | Up to 2 s per request with 1,000 nodes, and clients avoid an endpoint after 400 ms. |
| The asked gateway probes every node | One node would talk to all others. |
| Probe the forest and shard services | Their threads are busy for a whole epoch, so a loaded cluster would look unhealthy. |
| **The leader probes the gateways, through the hubs** | Chosen. It uses only connections that the reports use, and concurrent requests share a round. |

`/metrics` and `/healthz` skip the probes: every node is scraped, and neither permits stopping a node on the strength of another one.

## What remains

A node can fail right after it has answered, and two operators can each stop a node on the same answer.

# The Python client: forks, input, discovery, failover and batching

All figures are from a 32-core machine that other builds shared; each names the load average.

## Forks

A forked child shared its parent's pooled connections and sessions, so processes read each other's answers. Resetting the pools
in a fork handler would have missed forks from C code, locks held by other threads, and pickles. Instead each such object lives in a
`ProcessLocal`, keyed by the process id and a fork count. 240 forks of a TLS client with four busy threads gave no wrong answer and no hang.

`multiprocessing` unpickles a client for each task and never closes it, so sessions also close on garbage collection and exit.
17,000 clients that each wrote once left no session.

## Input

| Input | Option | Outcome |
|---|---|---|
| `(u, v, key)` of a multigraph | Recognize the keys 0, 1, ... by value | Rejected: existing ducts at cost 0, and a star around site 0, look the same |
| | Recognize the view's type, and ask it for its data (chosen) | A list made from the view remains undecidable |
| Categorical `float32` | Read the type of the categories | Works in pandas 3.0. **The guess that it works everywhere was wrong:** pandas 1.5 has already widened categories and indexes |
| | In pandas 1.x, narrow the values if all are exact `float32` | Rejected: a true `float64` 1048576.25 would become 1048576.2 |
| | Refuse them there, if the two readings differ (chosen) | |
| 100,000 rows with long names, above 32 MiB | Split the request | Rejected: 100,000 updates are atomic |
| | Send ids, and each name once (chosen) | |

## Discovery

The advertised addresses may belong to other hosts in the client's network: through a tunnel, `127.0.0.1:8001` can be a local test
cluster. So only an endpoint that is its node's advertised address yields a list. A tunnel on the same port passes that test, so every
connection to a discovered node also asks for the cluster id, without a token. The id prevents accidents; only a certificate admits the token.

## Failover

| Option | Outcome |
|---|---|
| Probe `/livez`, as the C++ client does ([write-failover.md](write-failover.md)) | Not built: a node that is partitioned from its peers passes it |
| Hedge each slow request | Not built: it doubles the load of an overloaded log |
| A monitor thread | Not built: idle clients would load the leader, and every fork would be multi-threaded |
| Probe with a linearizable read on demand, and move only if another node passes a later probe (chosen) | The highest stall in 54 faults was 440 ms, at load averages of 22 to 53 |

A review of the first version found two gaps that those runs had not hit. A probe that began before a node's last response hid the node's
later failure for 2 s. And a watch's duration was added to its timeout. Each has a test.

## Batching

| Result of one item | Create, complete and read, µs |
|---|---|
| `concurrent.futures.Future` | 3.6 to 5.3 |
| An index into the batch, with one `Future` per batch (chosen) | 0.3 to 0.5 |

At 70,000 items per second an item has 14 µs, and all work took 8 to 12. One request is in flight at a time, which keeps the order
without pipelining; that reached 89,000 to 133,000 updates per second at load averages near 40.

## Cost

Medians in ms of three alternating runs against three nodes, at a load average of up to 72:

| Call | 0.1.0 | Now |
|---|---|---|
| A read at the floor | 0.105, 0.128, 0.131 | 0.148, 0.142, 0.128 |
| A linearizable read | 0.39, 0.51, 0.40 | 0.49, 0.55, 0.49 |
| One update | 4.7, 5.8, 6.6 | 5.8, 7.2, 7.2 |
| 100,000 rows | 930, 886, 1,071 | 969, 1,053, 989 |
| 100,000 rows of a DataFrame | 776, 775, 799 | 788, 761, 887 |
| 100,000 queries | 1,823, 1,925, 1,956 | 2,032, 2,307, 2,073 |

Interleaved in one process at a load average of 29, a read at the floor took 126 µs with 0.1.0, 128 µs now at one node, and 158 µs
balanced over three. So balancing with its probes costs a sequential reader 30 µs, and keeps it from reading a partitioned node indefinitely.

The default read moved from the table's first row to the second. That is the price of including other processes' acknowledged writes.

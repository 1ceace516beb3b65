# A leader that reaches only the voters

Superseded by the relays of [failure-monitor.md](failure-monitor.md).

With 16 nodes and the log leader cut off from the 11 that are not voters, 0.1.0 was unavailable until the leader was killed.

| Option | Why not |
|---|---|
| Step down when the reports of a replica set stop | A leader cannot tell a partition from nodes that are down, so leadership would cycle. Hubs also relay reports around a partition that still blocks writes. |
| Compare voters, but only when a whole replica set or most nodes are unreachable | A leader that misses two of a slot's three replicas would replace those healthy nodes after 60 s |
| Probe all of 1,000 nodes | Only hubs send to the log, and the probes would break the bound on a node's peers |

These were rejected by reasoning, not built. `ConnectivityMonitor` compares the voters whenever a probed node is silent, and
transfers only to a strictly higher rank, which cannot cycle on an unchanged network.

In the simulator, with 3 to 70 nodes, five sets of unreachable nodes and either or both directions blocked, the longest time
until a write and a linearizable read succeed at a cut-off node is 3.6 to 4.4 s for each size. One run with 16 processes took 4.1 s.
That is 1.5 s of silence, a round of probes, and 1.5 s in which the successor must stay better. The last part keeps a restarting
node, which answers one voter before another, from moving the leadership.

# The latency of one update in an idle cluster

## Profile

A delete with 22.5M crossing links took 21 to 23 ms to become visible on 64 one-core machines, against a target of 20.
In a run with a median of 21.0 ms:

| Stage | Network hops | ms |
|---|---|---|
| Write and acknowledgement | 4, and an fsync | 5.5 |
| Collecting the slots' results | 4 | 8.1 |
| Planning | | 0.06 |
| Committing the delta | 4, and an fsync | 4.7 |
| The rest: to a follower, to a read replica, to the client | 2 more | 2.6 |

A search takes 0.15 ms, and all of a shard node's work 0.7 ms. So the time is hops and the wait for the slowest of 43
slots, and no faster search can help.

## Options

Rotated in one running cluster as in [own-gains.md](own-gains.md): `single-cuts` at 8 updates/s, in windows of 3 s.

| Option | Median lag of each window, ms | Of all 76 updates |
|---|---|---|
| None | 18.8, 20.7, 21.2, 22.1 | 20.7 |
| **Idle cells read from the leader and start the attempt themselves** | 18.0, 19.6, 18.2, 19.0 | 18.8 |
| All 16 forest replicas read from the leader | 17.8, 19.1, 20.5, 20.2 | 19.2 |
| Both | 17.5, 18.1, 21.7, 20.4 | 18.9 |
| Both, without prepared deltas | 18.5, 25.7, 20.7, 19.1 | 20.1 |
| Both, with every slot hedged from the start | 17.4, 19.9, 19.0, 19.8 | 19.2 |
| Every slot hedged from the start | 19.2, 20.8, 20.3, 20.8 | 20.4 |
| No prepared deltas | 20.2, 21.5, 22.7, 20.6 | 21.2 |
| No eager secondaries | 20.1, 21.5, 22.6, 23.8 | 22.2 |
| Cells forward partial results after 0.5 ms | 20.3, 24.6, 21.4, 22.3 | 22.2 |

The first option is kept. It removes the hop from the coordinator to the cells, and is safe because an attempt
changes no state. Serving all replicas from the leader saves a hop too, but its 16 replies delay the acknowledgement
and the cells by 1 ms, so the two gains do not add.

The kept change (6234e8a) then gave 20.9 and 26.6 ms in two other clusters, so the machines decide whether the target
is met.

Not built: searching on entries that the log has not committed yet. It would save about 3 ms, but a forest replica's
history would have to roll back.

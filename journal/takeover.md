# Noticing a dead coordinator

## Problem

The takeover timeout was 250 ms plus 5 to 20 µs per update, with the rate taken from the previous epoch. A
small, slow epoch set the highest rate, so a coordinator that was killed in a burst was replaced after 4.25 s,
and the lag reached 5.0 s. No timeout on the epoch can be both short for a dead coordinator and long for a busy one.

## Options

| Option | Outcome |
|---|---|
| Take the rate from large epochs only | Still 1.25 s or more in a burst |
| Heartbeats from the coordinator | Its thread sends none while it plans or applies |
| Probe the gateway thread of its process (chosen) | That thread answers during a long epoch, and not if the process is dead, paused or cut off |

Probes start after 100 ms of waiting, so short epochs have none. The forest service is probed as well,
because a process that restarted quickly has a working gateway. Missed probes are counted rather than timed,
so a replica's own long computation does not make the coordinator look dead.

In the simulator, the successor of a paused coordinator commits an epoch of 99,000 updates within 600 ms of the
write, and a coordinator whose forest service is silent for 1.5 s gets no rival (`epoch_protocol_test.cc`).

A timeout remains for a coordinator that is alive but cannot commit. Its first value, 250 ms plus 20 µs per
update, was below the duration of overloaded `tree-hits` epochs on one-core machines. It is now 1 s plus 100 µs,
at most 8 s. The price is that a partition between the coordinator and only the log leader or the shards costs that long.

## A planned stop

On SIGTERM the log leader hands over before it exits. Three local nodes at 5,000 updates/s, the leader signalled
after 2 s, alternating, three runs:

| Signal | Longest write stall, ms | Highest lag, ms |
|---|---|---|
| SIGKILL | 278, 407, 339 | 328, 433, 353 |
| SIGINT: drains requests only | 318, 315, 380 | 332, 350, 412 |
| SIGTERM: also hands over | 33, 28, 60 | 431, 59, 443 |

The lag does not improve reliably, because the node's other roles are not handed over. `cluster up` stops its
nodes with SIGINT, since a leader would otherwise wait for successors that are exiting too.

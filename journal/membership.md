# Seeds, joining and resizing

The node list was a flag, equal on all nodes, and a node's id was its index in it. Each host needed its own
command, and no node could be added or removed.

## What identifies a node

A node with an empty disk must get its old id back without the log, because a restarted log may be waiting
for that very member.

| Option | Verdict |
|---|---|
| A random id in the data directory | An emptied node is a new node, and the log waits for the old one forever |
| The stored id, with an address that may change | Designed, then dropped. A copied directory, or a stale map after an address has passed to another node, gives two processes one id, and Raft two votes. |
| The advertised address | Chosen. Any member answers from its own map, and the address book only grows. A machine that moves keeps its name; `--connect-to` covers proxies and a local cluster's new ports. |

Two hosts could still advertise the same name, such as `localhost`. So a seed connects back to the
advertised address and compares a boot nonce before it answers. That also turns an unreachable name into a
message instead of a half-connected member.

Joining uses the peer port and not HTTP: it needs no token, TLS covers it, and the joiner is an ordinary
service that runs in the simulator. The process starts one runtime with a temporary id, and then another.

## Never founding twice

Empty seeds look the same on the first day and after a mistake. A flag for the first start only would be
safe, but then the command is not the same at every start. The guards instead are:

1. Every seed must answer, with the same seed list and settings, and without a cluster.
2. A few members send a notice to the founding seeds twice a second, and the seeds wait 3 s for one.
   The first design had only the leader send it. That fails exactly when it matters: three emptied seeds of
   five members leave no leader.
3. `--expect-nodes` counts only nodes without a cluster.
4. Each founding draws a cluster id, so two clusters never exchange data, and both log an error on contact.

What remains is all seeds emptied *and* cut off from the rest, without `--expect-nodes`. No protocol can tell
that from a first start.

## Placement

| Option | Verdict |
|---|---|
| Recompute the ring of shard nodes | One node more or less moves most replicas |
| Rendezvous hashing | Few moves, but with three replicas per node the counts vary widely, and the busiest node sets the epoch's time |
| Store each set's home nodes, and improve them greedily | Chosen. A move must lower (replicas in the same zone, load), so it ends. One node of 65 removed or added moves 3 replicas. The existing substitution logic follows the home nodes, so resizing got add-before-remove and the truncation rule without new protocol code. |

Swapping primaries pairwise stops at chains such as 2-1-0, so they are balanced by augmenting paths. Moves do
not keep a slot's replicas in different cells, as the initial ring does; the cost at a cell's failure was not
measured.

One planning step for 1,000 nodes takes about 4 ms in the property test's model. It runs on the leader's log thread.

Machines with at least 8 cores get half as many forest replicas, 8 of 64. This is reasoned, not measured: one
such replica answers far more than the planner's queries, and each further one costs the log a copy of every update.

## Wrong guesses

| Found by | Fault | Fix |
|---|---|---|
| The leader's log of the first run | A slot's next move started before the last one's source was dropped: up to 6 replicas | A move waits for the drop |
| Reading the role table | The sixteenth node separates log and shard roles, so it would have moved the links of 12 nodes to 7 | Log nodes keep slots until there is another node per slot |
| The simulator | A former log member stayed "rejoining", so its node never became ready | Readiness ignores a log service that the map does not use |

## Measurements

One 32-core machine with a load average of about 60 from other work; one run each.

| Run | Result |
|---|---|
| 8 to 16 to 8 nodes, then the coordinator drained; `metro`, 300,000 sites, 50,000 updates/s, 4,000 queries/s, 110 s | Grown in 17 s, shrunk in 12 s, drained in 4 s. Lag p99.9 125 ms, maximum 186 ms (112 ms in the last fifth, without moves). No failed request; verified. |
| 150 processes with TLS in 3 zones, then 50 more | Settled after 10 s. The 50 joined in 3 revisions and were settled after 26 s. |
| The same, removing nodes 0 to 4, with all seeds, and 3 others; then restarting all | 10 s; 6 s, without any seed |

## Why slots do not split

[slot-resizing](slot-resizing.md) describes a later attempt, which is not in the product.

With 5 slots on 16 nodes, all 7 shard nodes hold replicas but only 5 search. Splitting would fix that. The
slot count is, however, a constant that all nodes agree on in the coverage rule, the cells' partition of
updates, bulk staging, filtered log reads, link queries, checkpoint names, claims and the forest rebuild. An
online split needs two layouts at once in each of them, and a mistake in the first gives a wrong tree. It was
not built. `--slots` reserves room for growth instead, and a restore changes the count offline.

Reserving slots by default costs too much. On 8 nodes at the same update rate, alternately, the log+shard
processes used 20, 33 and 28 CPU seconds in 15 s with 5 slots, and 33, 43 and 39 with 15. Median lag was 39, 14
and 16 ms against 34, 18 and 21; the machine was too noisy to compare the tails.

# Few peers per node

## Problem

Three services of every node reported to the log leader, a new leader announced itself to all of them, and during an
import every forest replica asked every shard node what it had staged. With 1,000 nodes that is 999 peers for the leader
and for each forest replica. Reports had been slowed to one per 2 s to make that bearable, so a failure showed after 6 s.
On the machines for that run, the first packet to a peer after 30 s of silence can take seconds.

## Options

| Question | Chosen | Rejected, by reasoning unless a figure is given |
|---|---|---|
| Writes through a cell | The hub forwards the unchanged proposal, like a router | The hub calls the leader itself: it would need its own filter for duplicates, valid across its restarts |
| Reports through a cell | Held until the leader has answered the batch | Answered from a cache: a restart could then proceed before its old claims were void, and a hub could keep a dead node alive |
| Merge tree | A root without shards, with four candidates | A coordinator that leads a cell: 28 more peers. A middle level: one more hop per epoch, and a failover of its own, to save peers only beyond 1,000 nodes |
| Cold paths | Keep-alives among hubs only | Also from each shard node to a second cell: it doubles a cell's peers, and the slot's other replicas cover the delay |
| Slots that fall behind an import | Wait for their own cell; the log caches entries divided by slot | Each cell spools the whole run to disk |

## Peers in the simulator

The most distinct peers of any node, over an import and 5 s of load, and then over ten deaths and their replacement.

| Version | 100 nodes | 1,000 nodes |
|---|---|---|
| First | 60, 42 | 43, 77 |
| Final | 27, 46 | 43, 58 |

- **Wrong guess: that a shard node should prefer whichever cells the controller lists as serving.** One cell then had 60
  peers, probably because few cells are listed right after a bulk run. Now the first two choices are fixed, and the list only picks the third.
- The 77 was a substitute forest replica: it asked all 37 others for a checkpoint, then took over a cell. It now asks eight.

## 200 processes on one machine

200,000 sites, 5,000 updates/s and 2,000 queries/s for 60 s, on 32 cores at a load average of 70 to 140, so the lag says
little. One run. The cluster was ready in 5 s. The leader, the coordinator, three cells and five shard nodes were killed one
second apart, and were replaced. The p99.9 lag was 514 ms, the longest write stall 297 ms, and the tree and the sampled answers were exact.

| | Leader | Forest node | Shard node |
|---|---|---|---|
| Most peers before the deaths | 34 | 26 | 4, and 1 for all but three |
| After them | 33 | 33 | 9, without the substitutes for forest nodes |
| Messages sent per epoch | | 23 | 3.8 |

A cell forwarded 2.5 results per epoch, not one: late primaries and hedged slots each add a message.
A status was 1 KB with `detail=node`, 31 KB by default and 99 KB in full.

## 64 processes, before and after

Three alternating runs at a load average of about 45. The writes had one update each and went to a shard node; their path did not change.

| | 2607d79 | 9556b1d |
|---|---|---|
| Messages per second from the idle leader | 246, 251, 251 | 123, 122, 124 |
| Median acknowledgement, ms | 8.8, 5.8, 5.4 | 9.6, 5.8, 3.9 |

## Not measured

The longer timeouts of `cell_selector`, the fewer probes of late takeover ranks, the cache of divided log entries and the
read timeout that follows large replies come from estimates for one-core machines. None has an old-against-new figure.

## One routing tree

`report_relay`, `log_forwarder` and `hub_selector` became `rpc/routing_tree`. The selector's probes and timeouts went to the failure monitor,
and the resending of open calls to the balancer.

| Question | Chosen | Rejected |
|---|---|---|
| Which nodes have a parent | None up to the log's fan-out of 64, then all but the hubs | Filling the fan-out first: the leader of 1,000 nodes would have 64 peers instead of 43. Parents at every size: a hop through a busy cell for each write. |
| Reports of 17 to 64 nodes | Direct, like their other traffic. By the table above, that doubles the idle leader's messages at 64 nodes. | A second threshold |
| Reports as ordinary forwarded calls | No: they are merged, and each hop names its own map | The leader would answer 1,000 batches per second, each with a copy of every new map. |

**A second death cost two timeouts.** In `LargeClusterLagTest` a node whose parent died turned to a cell that had died 2 s earlier. It had never
monitored that one, so its writes were refused after 400 ms. The first guess, that the longer timeout of later parents was to blame, was wrong.
Parents that the controller does not list as serving now come last. Two deaths within about three report intervals can still cost two timeouts.

**1,000 nodes in the simulator.** The round trip is 2 to 4 ms. Computation and bytes take no time, and a burst is 48 small requests, so these are
lower bounds for real machines. One seed:

| Death | None, or a shard node | The client's parent | Another cell | Coordinator | Follower | Leader, after that follower |
|---|---|---|---|---|---|---|
| Maximum lag, ms | 45 to 55 | 297 | 55 | 238 | 225 | 357 |

The busiest node sent 0.5 to 1.5 MB per round, against 0.4 MB with 70 nodes.

With replacements, a substitute forest replica had 89 peers. Each shard node probed the label source at its rank modulo the number of assigned
replicas, which changes with every substitute. With the home nodes instead, the most is 50.

**The selector's later fixes.** The first routing tree alternated between two parents that ran but reached no leader, and gave eight dead parents
their timeouts in sequence. It now leaves a route after 1.5 s without a reply of the leader, which outlasts an election: for one other parent,
then for the log itself, and then starts again with another second parent. After two failed parents it monitors the remaining ones concurrently.

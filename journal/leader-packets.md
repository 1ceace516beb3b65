# Packets at the log leader

## Problem

At the planner's load on 64 one-core machines the median lag was 92 to 139 ms, and the median
acknowledgement took 26 to 43 ms. Every update passes the leader twice, once itself and once in its
delta. The leader's core was 92% busy, but only 22% in the process: the rest went to the machines'
network tunnel and the hypervisor, at 10,300 received and 18,400 sent TCP segments per second.

## Steps

`metro`, 5M sites, runs of 15 to 30 s, in ms. **Each row is one run**, and each restart elected
another leader, on machines whose speeds differ by up to four times. So only the segment counts are
firm evidence of a change's own gain.

| Build | Request interval | Leader's segments/s in, out | Acknowledgement p50, p99.9 | Lag p50, p99.9 |
|---|---|---|---|---|
| 870ba5e | 1 ms | 10,300, 18,400 | 43, 127 | 139, 356 |
| 870ba5e | 5 ms | 10,800, 18,300 | 31, 94 | 122, 283 |
| Two-way connections | 1 ms | 10,100, 17,400 | 30, 89 | 93, 183 |
| Two-way connections | 5 ms | not sampled | 12, 66 | 75, 208 |
| Also paced rounds, rarer reports, readers on followers | 5 ms | 3,900, 6,900 (the sample includes seconds without load) | 12, 28 | 49, 172 |

- **Wrong guess: that the client's 1,000 requests/s were the load.** A fifth as many requests left the
  segment count unchanged. A round of replication started as soon as the previous one committed, so the
  leader used whatever CPU time became free for more rounds.
- **Two-way connections.** Each direction had its own connection, so every message drew a separate TCP
  acknowledgement. With a shared one, a shard node's segments fell from 532 and 830 to 404 and 706 per
  second. The saturated leader again spent the gain on rounds.
- **Paced rounds.** While an epoch is in progress, rounds without a delta are at least 10 ms apart. Such
  updates cannot become visible before that epoch ends, and an idle cluster is not delayed.
- **Reports.** An idle leader was 24% busy, with about 340 reports per second. They are now half as
  frequent from 63 nodes on, and a failed node still shows after 1.5 s.

An alternating comparison of pacing alone was started twice and gave no result. The first script
restarted the nodes during its own runs. The second hit the reload loop described in
[fault-runs.md](fault-runs.md). The third found no gain in lag: [own-gains.md](own-gains.md).

The interval has since been removed, and large rounds are relayed: [log-dissemination.md](log-dissemination.md).

## What gained nothing

| Attempt | p99.9 lag in ms, default → changed | Verdict |
|---|---|---|
| Reno instead of the machines' BBR on peer connections | 213 → 334; later 103 → 635 and 156 → 116 on two clusters | No consistent effect |
| `SCHED_IDLE` for compaction and checkpoints | 213 → 238; later 103 → 94 and 156 → 120 | Perhaps a small gain, but `tree-hits` needs compaction most when the core is full |
| 24 forest replicas instead of 16, on another set of machines | 156 against 103; import 125 s | More readers only load the log's followers |
| Relaying entries from follower to follower | not built | Followers already send as many bytes to forest replicas as the leader sends to them |

## Query latency

The p99 of a `min_version` query was 25 to 35 ms in all these runs. The guess was that queries waited for
a lagging replica or for compaction. Neither one reader per replica nor `SCHED_IDLE` changed it, and at
100 updates/s it was still 38 ms. With all updates but 2,000 queries/s it was 7.8 ms. The limit is the
packet rate of the machines, the load generator's included: spread over four generator machines, 20,000
queries/s gave 19 and 26 ms.

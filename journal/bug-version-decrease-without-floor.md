# A client that passed a low `min_version` saw an older version

**Found by** an independent check of a record of requests (a model). A client wrote at the majority, and then read with `min_version=0` at an
isolated node, which answered with the version before that write. A second tester (a model) refuted the first argument for leaving it: in a
healthy cluster, 7 of 900 such reads missed a write that the same connection had just had acknowledged.

**Cause.** A write is acknowledged when its epoch commits, which may be before the node's own forest replica has applied it. The node kept no state per client.

**First fix.** A connection remembers the highest visible version that it has returned: of a write, a read, an export, a watch line, the status or
`/healthz`. A read whose answer is below that floor is repeated at the floor. The version of a staged bulk request is not visible, and `from_version` is the client's
own value, so neither raises it.

A proxy shares a connection among clients. In a partition its floor may be above the node's replica, and a forced recovery may lose it. Such a read gets 503,
never 410, and the connection closes. So each connection fails at most once, and the retry needs only its own `min_version`.

**Second fix.** An independent tester of the API (a model) refuted the argument for stopping there: in a healthy cluster, 2 to 3 of 1,500 reads missed a write
that the same node had acknowledged on another connection. The node now keeps the highest floor of its connections (`http/version_floor.h`), and a read is repeated at
the value that it had when the request arrived. If that repetition fails, the first answer stands unless it is below the connection's floor, and the node waives its floor for answers up to that version.
A refusal for overload is passed on instead. Exports, analysis and large batches are too expensive to repeat, so they get their version from an empty batch first.

| Rejected | Why |
|---|---|
| A floor per node that binds every read | In a partition no new connection could escape it |
| Keeping an unreadable floor of the node | Every read in the partition would wait 1.5 s for it |
| Resetting that floor to 0, which was built first | An independent tester of recoveries (a model) found that each `/healthz` raised it again at a node that still reached the log, so 8 of 8 reads took 1.55 s |
| Comparing with the node's floor at the time of the answer | Under a steady load of writes, a read would be repeated for writes that are concurrent with it |
| Answering below the connection's floor in a partition | That is the bug |

**Failed attempt.** The first fix raised `min_version` to the floor before the read, to save the repetition. That hid a lost `min_version`: after one read in a
restored cluster, it got 200 instead of 410 on that connection. `test_clients_report_a_lost_version_floor` showed it. Only the client's own version is checked against the lost ranges.

**What no floor can fix.** A client that passes a `min_version` below what it has seen, and reads at another node, or on another connection of a node that has restarted or reaches no replica with that version. Take a
second client that has seen nothing and sends the same bytes on a new connection to the same isolated node. The manual promises it an answer.
The node has equal input and equal state in both cases, so it answers both or neither. Refusing both removes the reads that `min_version` exists for.
Any token that tells the two apart, such as a cookie or a session, must carry the version, since the isolated node cannot look it up: that is `min_version`.
In a healthy cluster the node could ask the leader what other nodes have returned, but that is the linearizable read, which is the default. Both shipped clients pass their highest version.
This argument assumed that `min_version` must select the local read. [read-consistency](read-consistency.md) drops that assumption.

**Tests.** `VersionFloorTest` and `test_version_floor.py`.

**Cost.** Such a read runs twice, and waits for its replica to apply one epoch. At the start of a partition, a connection that is ahead of its node's replica gets one 503,
and other connections of a node that is ahead wait 1.5 s once.

The floor of the node against the commit before it, in three alternating runs of `bench/run.sh metro --duration 10` on 32 shared cores, all verified. The host delayed some runs, so the latencies show no difference;
the processor time per query probably rose.

| | Before | After |
|---|---|---|
| Median of a `min_version` query, ms | 0.61, 0.39, 1.55 | 0.52, 0.42, 0.40 |
| Its p99, ms | 332, 2.3, 223 | 40, 3.1, 1.8 |
| Queries per CPU second of the forest nodes | 4,581, 3,741, 3,784 | 3,303, 3,669, 3,268 |

**Not built.** An independent reviewer (a model) noted that a healthy cluster could ask the leader for a floor at each such read. That would
give every `min_version` read the round trip that it exists to avoid, and would leave the partition case.

# Suspected bugs that are none

Testers (models) and earlier entries of this journal listed suspicions that had no reproduction. A developer (a model) went through all of them. Those
that were real have their own entries. These are the others; each verdict is from reading the source, unless it says otherwise.

| Suspicion | Why it is no bug |
|---|---|
| `ReportRelay` overwrites a waiting batch of the same sender | A report is a state, and the overwritten call is repeated after its timeout. Two held batches were both answered in the simulator. |
| After a forced recovery at the first start, a surviving write of 0.1.0 gets `410` for its version (a tester's run) | 0.1.0 acknowledged before the epoch, so the log does not show whether the entry was committed. A lost member may have served other updates at those versions. The refusal is the documented rule, and a retry in the session reports the write as applied. |
| Log-only nodes report no memory | Theirs does not follow the graph: 155 MiB during an import of 8 million puts. Retained entries have their own bound. |
| `ShardFeed` keeps the capacity of a catch-up | It has three partitions, each bounded by the history or an epoch, and they count as resident memory. |
| The leader's tables grow with each node id | By bytes per node that ever joined. |
| A log snapshot could exceed the 128 MiB that a peer may have queued | Its sessions, names and jobs are bounded far below that. |
| A hub stops announcing leaders if terms restart; a successor takes over needlessly | An announcement only shortens a timeout, and the log commits one delta per epoch. |
| A bad committed delta stops every forest replica | That is the intended result of a violated invariant. No cause of such a delta is known. |
| A wrong label passes the 16-bit check of a replacement | The check is a safeguard, on which no answer depends. No instance is known. |
| A node was found dead after a pause test | It never recurred. The kernel sends SIGHUP to an orphaned group with a stopped member, which then ended a node. That is likely, not proven. |
| A tree differed by one link after requests of 100,000 updates | Its checker had replayed only the last requests. With a full replay, 93 exports equalled Kruskal in four runs with 906 such requests and 103 faults. |
| `backup` starts again without end | Its attempts are bounded, and it then fails with the cause. |
| A refused resume ends the session of a running import | A rerun is documented to fail a running copy. No row applies twice. |
| `--replace` with a shorter file keeps the later links | An import deletes nothing, and it warns. |
| `delete` and `reprice` ignore their sites; an unknown link is not in the tree | A link is named by its id alone, and the answer is true. |
| A cost with spaces around it fails over HTTP | Run: a CSV body drops the spaces. In JSON or in `cost=` it is refused with the value, as in d7e3101, and nothing is stored. |
| Python has no `literal_names` | It refuses a suspect name, and accepts one that was stored in advance, as files.md shows. |
| A pickled Python client contains its token | Only one that was passed as `token`, which the copy needs. python.md says so. |
| The filter of evicted jobs refuses a few new ones | It stores nothing then, and names `--restart`. A table of bounded size must err in one direction, and the other would apply rows twice. |
| A resumed pipe outlasts its session while it skips rows | The [renewal](bug-import-session-expires.md) starts before that. |
| An id in the range of site names aliases a name | It is that site's id. |
| A write without a session applies twice if it is sent twice | Those are two requests. Sessions exist to tell them apart. |
| The target `a:#` fails an assertion of Boost.URL | Only if that is built from headers. The linked library answers 400. |
| One write got 504 while only one follower had syncs of 600 ms | Not reproduced on processes: all of 45,000 writes got 200 within 0.3 s, on 3 to 7 nodes, also with the slow disk from the founding on and during a drain of the leader. Once another of three members is down, the slow one is in every majority, and a write took 2.4 to 3.0 s. A few more syncs then exceed the documented 4.5 s. |
| Directories have mode 0755 | Only the files hold data, and they have 0600. |
| `cluster up` gives each node the machine's memory; a port in the ephemeral range can be taken | Both are settings that operations.md describes. |

These need more than the [fault model](../docs/guarantees.md#fault-model) allows:

| Suspicion | It takes |
|---|---|
| Evidence is stored 500 ms late; `end` is synced once per segment | The loss or damage of a majority of the log's disks |
| Without zones, a slot's replicas are on neighbours | The loss of three disks of one slot |
| A slot has no usable checkpoint after a forced recovery | The loss of the log's majority. No state of the recovered history then exists. |
| A sole member has a corrupt record | A cluster without a second copy |
| `cluster init` founds a second cluster while the first is down | Emptied seeds and an explicit command |
| A restore reuses versions | A wrong clock, or a low `--base-version` |

These are limits of speed, or missing features, and the documents state the ones that users meet:

| Kind | Entries |
|---|---|
| Speed | Lags and 504 under overload; stalls after a large import; 1.9 s until a C++ client leaves a cut-off leader; one request of 27.6 s with `--search levels` under repeated faults, which was not traced; Python's batch reader with many unknown names |
| Security | Certificates that are bound to a node, revocation, TLS key updates, and quotas per client |
| Diagnostics | The status shows a superseded node as unreachable, and names neither a lost slot nor a blocked member change. It is not `healthy` or `settled` then. |

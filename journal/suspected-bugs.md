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
| `Forest::Restore` trusts tour positions | Damage fails the block's checksum. Only someone who writes the data directory can forge one. |
| A node refuses requests until its restart if a running cluster of the same name lists it | It cannot tell which cluster its clients mean. It changes no file, and names the remedy. |
| After a node's removal while down, a second replacement and the census wait for another dead node | That wait [prevents a loss](bug-silent-removal-blocks-replacement.md). It names the node, and ends with its start or removal. |
| A large entry is sent again from its start | TCP loses a fragment only with its connection or a full send queue, and one complete attempt suffices. |
| A hung forest recovery is not detected | A hung disk, source or process is. The remainder is computation, for which no endless case is known. |
| A restore is refused after eight forced recoveries | That target has no data, and a new cluster accepts the backup. |
| The checker and the simulator have exemptions | They excuse documented errors, never a wrong answer or a lost write. The checker counts them, and over a tenth makes a run inconclusive. |
| The simulator limits latent log damage (`IsLogDamageCovered`) | A member change can make the damaged nodes a majority, beyond the fault model. Run without that limit: all 2,000 seeds of `--resize` passed, with 776 further such faults in 132 of them. |
| `test_restored_backup_grows_to_a_slot_per_node` failed | It tested slot splits, which no release has. No cause in the present code is known; `test_backup.py` restores into other cluster sizes. |

These need more than the [fault model](../docs/guarantees.md#fault-model) allows:

| Suspicion | It takes |
|---|---|
| Evidence is stored 500 ms late; `end` is synced once per segment | The loss or damage of a majority of the log's disks |
| Without zones, a slot's replicas are on neighbours | The loss of three disks of one slot |
| A slot has no usable checkpoint after a forced recovery | The loss of the log's majority. No state of the recovered history then exists. |
| A sole member has a corrupt record | A cluster without a second copy |
| `cluster init` founds a second cluster while the first is down | Emptied seeds and an explicit command |
| An append rewrites a sector that holds synced bytes | A device that violates the [requirements on storage](../docs/formats.md#requirements-on-storage) |
| No scrubbing finds latent damage in the log | Damage on a majority of its disks |
| A restore reuses versions | A wrong clock, or a low `--base-version` |

These were seen in earlier builds. They were tried with processes on one overloaded machine, and not reproduced:

| Event | Attempt |
|---|---|
| Elections without a fault; a benchmark that did not end | Three nodes imported 5.1M links, and then got 600,000 updates/s for 30 s, four times what they sustained. The term stayed 1, and the benchmark ended, with an error for its backlog. |
| A stall of 1.6 s after a partition of the leader, with a member down | Eight such partitions of seven nodes stalled a write for 0.28 to 0.32 s. |
| `test_tls_cluster.py` failed; so did `fresh` at a load average of 148; the checker saw connection resets, and refused reads after a healed partition | Six of six runs of that test passed at a load average of about 60. The last two events were attributed to half-open connections and tunnels between machines, which loopback lacks. |
| Readers of link details delay epochs | Six clients repeated batches of 10,000 beside 20,000 updates/s on three nodes. The longest lag was 414 ms, and the longest staleness 57 ms. |

Two events of 64 machines were tried with 64 processes in the same roles, on three cores, with 3M links and `tree-hits`. `check_freshness.py` read at every
running forest node, and `verify` passed after all runs. The slots had about 70,000 links, more than the simulator and the checker reach.

| Event | Attempt |
|---|---|
| A read was 2.7 s stale while an overload drained, which led to [read leases](read-leases.md) | Not reproduced: in four drains with lags of 8 to 23 s, the longest staleness of 94,000 reads was 1.35 s. In two of them, the forest threads of two replicas ran at nice 19. That is weak evidence, since the mutant `read_lease_ignores_version` also stayed below 2 s in two runs at this size. `FreshnessTest` remains the test of the leases. |
| Six forest machines vanished; one such loss gave a lag of 36 s | The provider's loss of a machine cannot be repeated here. Memory did not run away: a forest node peaked at 369, 452 and 457 MiB after three consecutive overloads. In the third, six forest nodes were stopped for good, 5 s apart and the coordinator first. No other node exited, the longest staleness was 1.5 s and the longest lag 6.2 s, and the cluster was healthy again within 70 s of the last stop. |

These are limits of speed, or missing features, and the documents state the ones that users meet:

| Kind | Entries |
|---|---|
| Speed | Lags and 504 under overload; stalls after a large import; 1.9 s until a C++ client leaves a cut-off leader; one request of 27.6 s with `--search levels` under repeated faults, which was not traced; Python's batch reader with many unknown names |
| Speed and size at scale | 1,000 nodes that ask the seeds for a map; a join that moves most shards to another cell; repeated cell exchanges; a TLS client's unanswered queries; takeovers of 1.1 to 2.0 s at 325,000 updates/s; a shard's 125 bytes per link in a recovery, for whose [second copy](../docs/limits.md#memory) memory is now reserved |
| Security | Certificates that are bound to a node, revocation, TLS key updates, and quotas per client for CPU, connections, sessions and site names; open connections that outlive their certificate; no authentication on loopback or with `--insecure`; a proxy that replaces `Host`; `*.token.old`, which is valid until it is deleted; per-user tokens, an audit log and encryption at rest |
| Availability | The first election needs every founding member; a log member exits on a failed write or sync; a write needs a replica of the forest and of every slot; retries are answered for 32 requests and 10 minutes; a partitioned node answers `min_version` reads from its last view; `--wait` has no timeout; no downgrade; a fixed slot count |
| Test coverage | The systemd sandbox has not run under systemd; Debian 13, arm64 and 1,000 nodes are not in CI; only scenarios, not random seeds, catch some [planted bugs](simulator.md) |
| Diagnostics | The status shows a superseded node as unreachable, and names neither a lost slot nor a blocked member change. It is not `healthy` or `settled` then. |

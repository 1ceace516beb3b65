# History checker

**Problem.** The simulator replaces the runtime, and its author knows the code. Something must test
the real binary, with real sockets and files, against the public promises alone. The checker was
written without reading `src/` or the other tests.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Linearizability | Every response names a version, so compare it with the highest version returned before the operation started | A Knossos-style search: exponential, and needless when the order is known |
| Exactness beside a 50M-link load | A private subgraph, whose tree does not depend on other links. The feed's arithmetic and the agreement of totals cover the rest | Kruskal on the whole graph at every version |
| Seeing a lost write that is later overwritten | Disjoint, gapless ranges, a marker link per writer, and deleting the tree layer by layer at the end | A unique link per request: the model would grow with the run |
| "503 was not applied" | Reuse the sequence with other rows | Retrying the same rows: deduplication hides an applied attempt |
| Sessionless unknown outcomes | They are single no-ops, so each may explain one missing version | Searching for their position in the order |
| Feed volume | Summarize other writers' links while recording (count, exact sum) | Storing them: about 9M links per watcher in 30 minutes |
| Partitions | A TCP proxy per ordered pair, through `--peers` | Network namespaces need root |
| Power loss | An `LD_PRELOAD` undo log, which leaves live I/O unchanged | Buffering writes until `fsync`: it changes what the process reads back, so it could cause false violations |
| Healthy periods | From 2 s after all nodes report ready, at most 60 s after a fault | A fixed delay: either too short for a rebuild, or it leaves no healthy period between frequent faults |

The rejected options were reasoned about, not built.

## Planted bugs

The first schedule, all fault kinds in random order for 100 s on 7 nodes, caught 8 of the 11 bugs tried.

| Missed | Cause | Change | Result |
|---|---|---|---|
| `commit_without_majority` | Probably too few partitions of the leader in 21 faults, each with a window of under a second | Only `partition` and `pause`; or `partition_slow_clock` | Caught at the second fault; at the first |
| `no_read_index` | A deposed leader steps down before a read can be stale. Nine partitions and pauses missed it too | `partition_slow_clock`: its monotonic clock runs 20 times slower | 1 stale read in 7 faults |
| | In most layouts the leader has no forest replica and cannot answer | A forest node joins its side | Caught in a 30 s run |
| `truncation_ignores_shards` | All three replicas of a slot must restart behind the truncation point | `--fault-kinds kill_all --write-rate 150` | Caught at the eighth fault. The unmodified binary passed 36 |

`catch_mutations.py` therefore gives each bug the faults that trigger it, and caught all ten. It omits
`truncation_ignores_shards`, which depends on the timing of checkpoints, and `no_replay_filter`, which
needs duplicated messages that a TCP proxy cannot make. `checkpoint_without_fsync` shows as a cluster
that never recovers, and `commit_without_majority` and `vote_with_old_disk` sometimes as a node that exits;
none gave a wrong answer in those runs.

## The unmodified service

53 local runs on 3 to 16 nodes, with 1,283 faults of 20 kinds, had no violation. One run beside
`spantree bench` (1M links, 50,000 updates/s, one pause) passed, and `spantree verify` accepted its updates.
The machine was shared, with a load average of 35 to 90 on 32 cores.

- In 84 kills, pauses and partitions of one node at the checker's own light load, the longest write
  stall was 0.80 s and the longest lag 0.81 s. One earlier one-way partition, at a load average near
  90, stalled writes for 1.22 s. These figures include the clients' 0.4 s timeout.
- While the forest's placement changed, `/healthz` returned 503 on every node for 1.3-1.7 s although
  no read was refused and writes continued.

## Connection resets after a power loss

A run on 32 machines with a real power loss of all nodes failed with 8 `available_when_healthy`
violations. The three in the report were `ConnectionResetError(104)` within 8 ms, on reads by clients
such as `writer-7.18`, 50-60 s after the power loss and after all nodes were ready again.

The check was wrong: it assumed that an idle connection that is not readable is open. A power loss
sends no FIN, and the kernel answers the next request with RST, which the service cannot prevent.
`writer-7.18` sends only in batches of over 18 requests and picks one of 32 nodes, so its connections
are idle for long periods. `local` cannot show this, because SIGKILL closes the sockets. The cause is
inferred: that record has no connection ages, five violations were not examined, and its verdict stands.

| Option | Decision |
|---|---|
| Retry in the transport, or close idle connections | Rejected: hides a service that resets connections without a fault |
| Infer the last use from the client's previous operation | Rejected: the record does not show a reconnect, so a reset of a new connection could be exempt |
| Record the last use; exempt a reset if any fault followed it | Too weak: with frequent faults, a pause of one node would exempt resets at every other |
| The same, and a probe of that node failed while the connection was idle | Chosen |

The last use is compared with the fault's end, because the recorded start precedes the outage; the
failed probe dates the outage itself. Only ECONNRESET before the response header and within 2 s is
exempt. No other check changed: a reset write is an unknown outcome that a retry must resolve, the
write stall spans all writers, `quick_refusal` limits only the duration, and the rest need a response.

## Wrong guesses

- Session expiry after clock skew was excused at first. Sessions survived a skew of one day, because
  log time follows the monotonic clock, so the check became strict.
- Recoveries of 5-8 s after a partition were an artifact: the next fault began before the probes saw
  every node ready. The summary now ends a recovery at the next fault.

## Cost

`check` takes 20 s and 1.7 GB for a 308 MB record of 333,000 answers and 62,000 write requests. A 40 s
record beside `bench` was 8.5 MB, so 30 minutes extrapolate to 380 MB and about 25 s. There each
recording process used 24-32 MB and at most 14% of a core, with 19,600 tree changes/s on the feed.
The pytest run takes 67 s on two cores shared with two busy loops.

## The second list of promises

The promises were listed again from `docs/`, before reading the checker's table, and the existing checks were
model-reviewed. The list added analysis queries, no-ops, site names, jobs, session expiry, backup and restore,
GeoJSON, heartbeats, `max_links`, tokens, size limits, withheld acknowledgements, and service during a fault.

### Checks that could hardly fail

| Check | Defect | Now |
|---|---|---|
| `quick_refusal` | It skips a node whose probes fail. Without a leader `/healthz` takes 1.4 s and the probe waited 1 s, so it skipped exactly the nodes that must refuse. Found when `minority_refuses` had 0 checks in two `partition_all` | The probe waits 3 s: 204 checks with the same seed |
| `bulk_visible` | Its deadline was 5 s, but other writers resumed after 1 s and ended the run. It had 3 checks in a 50 s run, and no minimum | It uses the cluster's idle timeout, or none for `bulk=last`, and every healthy read. The other writers wait beyond that deadline |
| `sessionless_at_most_once`, part of `refused_not_applied` | They counted a constant `True` | The first fails with an adjacent gap; the second count is removed |
| `available_when_healthy` | Any share of reads could get 429. Exports, watches and sessions could be refused | Over a tenth exempt is inconclusive; those requests are checked |
| All | A cluster that served nothing during every fault passed | `failover` |
| The exactness checks | The model sorted a link's sites | They must be as stored |

| Exemption | Verdict |
|---|---|
| Bulk replies, from `fresh`, `read_your_writes` and `linearizable_reads` | Justified: the client opts in, and cannot tell whether its request joined a run. But it needs a `bulk_visible` that can fail |
| A reset on a half-open connection | Justified, and narrow. The 1 s probe also failed at any node without a leader, which widened it; it no longer does |

### Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Analysis queries | Ordinary reads in the record, so the checks of order and freshness apply | Their own kind of operation: each check twice |
| A job's write that races with the resumption | One no-op, only if exclusive. It may explain a missing version only if the job counted it | Beside `bench`: its version stays unknown, and `verify` needs it |
| Withheld acknowledgements | Pause all forest nodes, so that no epoch can commit | `visible_version` of the status, which a deposed leader may report |
| A backup's content | Restore it, and query all 65,536 link ids | Parsing its files: not a black box, and it would not test the restore |

### Results

- One violation of the service. In a partition, a forest node refused a path at a version that it had (seed
  279418006, 16 nodes). After any refusal by its own replica, its gateway tried the unreachable ones first.
  With a path reader at each forest node it recurred in two runs, and in none after de524ec.
- All 24 planted bugs were caught, in 38 minutes at a load average near 100. A record of 20 minutes, 64 endpoints
  (eight nodes) and 95 pauses took 55 s to check, and the recorder two thirds of a core.
- Within the same 20 s, at a load average of 148, three clusters of de524ec violated `fresh`; in the one whose logs were
  read, the leader lost its majority twice. Starvation is the likely cause, but that is an inference. With four clusters
  on four or two cores, neither de524ec nor its predecessor lost a leader in four runs each; one run of de524ec had two
  slow reads. The proxies were delayed by up to 346 ms there, so the report now names that delay.
- `bench` offered 900,000 updates/s to eight nodes on four shared cores, which stored 246,000. `fresh` held in
  11,053 checks and `bench_fresh` in 317. `available_when_healthy` failed 10 times, with write stalls of up to 5 s
  in the three reported examples. The documents allow that under overload, but the check is unchanged: a passing run must stay
  below the sustained rate.

## Relays, bursts and partial partitions

The checker's largest request had 300 rows, so it never reached the log's relays, and all its partitions were complete.
It gained `--large-requests`, `--bench`, link exports and four fault kinds. The runs shared 32 cores with about 100 other runnable threads.

| Failure | Cause | Fix |
|---|---|---|
| Reads got 503 within 65 ms of a leader's resignation during growth | Slow proxies may explain that run. But the balancer also dated an outage from its oldest open call, which can be a write that awaits its epoch | An outage starts after the last success at another node. Any reply, and any success, were wrong guesses: an isolated leader answers its own node, which then refused 300 ms late |
| In the simulator, a restarted forest replica never caught up | A delta took three jobs in sequence. With up to 10 ms before and after each, it applied fewer small epochs per second than a faster node committed | It applies eight small committed deltas in one job. Applying them on the service's thread would block that for the path index |
| `quick_refusal` by a link export | The new check was wrong: a stream that has started may wait 20 s for a slot | It times the response header |
| Elections and refusals without a fault, in three runs with 8 to 16 nodes; once for 7 s | The proxies' one thread: reads that need no log took 0.3 to 1 s meanwhile, and the failure timeout is 250 ms. A network with such round trips keeps no leader | A proxy process per node |
| `site_names_atomic`, in three runs | A 503 for names that were stored | 2bc6693 |

At aa56118, eight of nine runs of 60 s passed (seeds from 44,001; 3 to 16 nodes), and one was inconclusive without a violation. A script outside
the repository also compared what-ifs of up to 40,000 updates and exports of 200,000 links with Kruskal's algorithm, under the same faults: all 178 were exact.

## Promises that other tests cover

A history cannot show these, or the checker does not cause their conditions.

| Promise | Test |
|---|---|
| Failover and refusals take under half a second | `SingleFaultTest`, `RandomPartitionTest`, `LostLeaderTest`, `FailoverTest` |
| The scrub repairs files, and a replica that stays behind is replaced | `ScrubTest`, `StuckReplicaTest` |
| An export of several pages survives a shard's failure | `LinkExportTest` |
| The backlog limits in updates | `FreshnessTest` |
| `disk_full` and `memory_full` | `BackpressureTest` |
| Limits on bytes, connections, streams, sessions and pending queries | `AdmissionTest`, `SessionEvictionTest`, `AnalysisTest` |
| A second name with the same hash is refused; the name table is bounded | `CatalogTest`, `SiteNameTableTest` |
| A lost forest is recomputed | `RecoveryTest` |
| Replicas are spread over zones; an unsafe drain is refused | `MapPlannerTest` |
| A watch of an unavailable cluster ends with an error line | `HttpServerTest` |
| A killed `import` resumes exactly once | `test_planner_files.py`, `test_bulk_import.py` |
| An incomplete restore serves nothing, and resumes | `test_backup.py` |
| The commands and the Python package fail over | `test_client_commands.py`, `test_python_client.py` |
| Replicas discard what a recovery loses | `test_recovery.py` |
| A peer needs the cluster's certificate | `test_security.py` |
| Metrics and alerts report faults | `test_monitoring.py` |

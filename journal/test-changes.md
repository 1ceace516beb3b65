# Changes to fault tests

A fault test may only be replaced by one that is as strict. This entry covers the changes to fault
tests up to commit 09ef259. They are model-reviewed, independently of their writing; no human has
reviewed them. For each: was the old check wrong, and could a real violation that it caught now pass?

Five old checks were wrong or unsafe, and each replacement was weaker than necessary. Three other
commits reduced coverage without a wrong check. No tightened check found a bug in the service.

## Verdicts

| Change | Was the old check wrong? | What could pass afterwards | Now |
|---|---|---|---|
| 76ddeff: a reset on a half-open connection is exempt | Yes: a power loss sends no FIN. That this caused the eight violations of the original run remains an inference | A reset after a pause, which closes no connection. A reset after a failed probe and an unrelated fault at another time | The probe must fail during the fault, and pauses, slow disks and clock faults exempt nothing (40c1b8c) |
| The observer ignores reads that skip ahead | Yes: a forest rebuild starts at the end of the log. The change predates the first commit, so `simulator.md` is the only evidence | Wrong or uncommitted records in those replies, unless they changed an answer | The records are checked once their predecessors are known (4609be5) |
| fc285f7: an export may return OVERLOADED, and the final export is retried | Yes: with several pages, exports that faults abandoned can occupy a replica's four pinned views | Any OVERLOADED, even from leaked views or with one-page exports. Any error on a later page of the final export | The replica's messages must show four unfinished exports. Later pages must succeed in a healthy cluster. The final export no longer waits for readiness (4609be5) |
| fc285f7: one damaged shard node once a slot has two replicas | Yes, by reasoning: damaging both replicas after a truncation destroys every copy. The old limit did not fail in seeds 1 to 8,000 | The limit followed the service's own placement, so a bug that left one replica would switch off shard damage. It also never rose again | A slot with one replica is a violation. The limit returns to two after the slot has three replicas and the log is truncated (4609be5) |
| cd78225: `wait_until_healthy` also waits for `/healthz` | For the kill tests, no: they had found a false `healthy`, which 865624c fixed later. For the tests that destroy disks in turn, it was unsafe: a shard's status can be 1.5 s old | The kill tests no longer exercised that false `healthy` | The kill tests wait for the status alone again (65934ba). The disk tests keep `/healthz`, as `docs/operations.md` requires |
| c366078: stall bound from 1,000 to 900 ms | No. The bound is stricter, but the commit also cut 40 seeds to 15 without saying so | A long stall in seeds 16 to 40 | bc213ef had already restored the 40 seeds, which pass at 900 ms |
| 059a0e4: the checker's short run uses seven selected fault kinds | No | Bugs under bit flips, failed syncs, slow disks, an old disk or a kill of all nodes, which seed 1 draws from all kinds | Both schedules run (d313376), for 64 s more |
| 52ea970: 30 instead of 300 simulator seeds with sanitizers | No | Memory errors in seeds 31 to 300 | 300 seeds again, for 4 minutes of CPU time |

Not weaker: c67f2cb no longer excuses session expiry; e1e60b0 and d74c0f9 add faults; 663656c adds a
scenario. fc285f7 also orders messages per pair of services instead of nodes, which allows more
reorderings, and its setup calls avoid paused nodes, which cannot answer.

## Runs with the tightened checks

| Run | Result |
|---|---|
| Simulator, seeds 1 to 20,000; `simulator_test` | Pass |
| Simulator with sanitizers, seeds 1 to 300 | Pass |
| The four kill tests with sanitizers, the build in which they had failed; one run | Pass |
| The checker's drawn schedule, one run; its tests of the checks and of resets | Pass |
| Planted: a finished export keeps its view | Caught by seed 8, with the OVERLOADED that had been exempt |
| Planted: a slot may shrink to one replica | Caught by seed 135 |

The check of deferred records has no planted bug of its own.

## What stays exempt

- One reset per connection that was idle while its node was down or unreachable.
- A refused export while a replica has four exports that were used in the last 10 s. The service
  allows 5 s, and a simulated clock can run at half speed.
- A slot that continues with two replicas survives one lost disk, not two.

## Changes from 870ba5e to the end of the speed work

Model-reviewed, independently of the changes to `src`. No existing limit, timeout, seed or schedule
changed, and no test was removed.

| Change | Verdict |
|---|---|
| 1681ef5: the simulator's client does not count the success of a bulk write as an acknowledgement | Not weaker: only `--bulk` sends such writes. Its options are drawn only with that flag, so other seeds keep their configurations and workloads. A planted bug that answers ordinary writes in the same way is caught |
| 9911db8: `--bulk` also draws `bulk=last` | Stricter. It changes what the `--bulk` seeds do |
| 5b0e8f7: `--bulk` requests have at most 6 puts, and a run of the simulator at most 1,000 new links | Less coverage, in a mode that was half an hour old, and no failure was hidden by it: the model copies the graph for each request and export page, and 1,500 seeds had not finished after 34 CPU minutes. All planted bulk bugs are still caught. `test_bulk_import.py` covers larger requests |
| `workload_test.cc`, `node_runtime_test.cc`, `test_benchmark.py` | An extracted helper, a renamed header and one more workload; the assertions are the same |
| e585ebe: the history checker exempts bulk successes from three promises, and its unit test allows `bulk_visible` to be unchecked in a history without bulk writes | Only with `--bulk`. Without the new flags the generators draw the same values. This change is the reviewer's own, so it has had no independent review |

## The recorder's own pause counted as a stall

`test_tls_cluster.py` failed once, at a load average of 112 on 32 cores: `available_when_healthy`
found 3.3 s without an acknowledgement. The record shows that the writers' process had no request in
flight for 2.8 s of them. The gap lay between the end of the load and the final deletes, which start
when the last writer has stopped. A pipelined writer had just begun a sleep of 0.6-1.8 s, and looked at
the stop event only afterwards. The record does not show where the remaining second or more went;
the overload is the likely cause.

Clients now look at the stop event every 0.2 s of their sleep. The check, its limit, the seeds and
the intervals between requests are unchanged.

`IdleRestartTest` and the three simulator runs of ctest are split into ranges of the same seeds.

## Changes from 6e20e8d to f880992

Model-reviewed, independently of their writing. Four changes had reduced coverage, and one older exemption
was too wide. The tightened checks (c571e94, d737665) pass, and are the reviewer's own.

| Change | Verdict |
|---|---|
| 1bf6536: committed entries are compared by hash | The old check read an evicted payload. The new one was **weaker**: the hash is in the header, so a wrong payload passed. Payloads are compared again wherever they are present, and the dropped assertion is back. |
| 2bc67ee: slot queries may fail while slots reload after a bulk run | The old check was wrong, but the exemption was **too wide**: it covered paths, which need no slot, and any error. It now covers neither paths nor errors other than `UNAVAILABLE` and `OVERLOADED`. It still covers any slot load after the first bulk request. |
| e585ebe: bulk successes are exempt from `fresh`, `read_your_writes` and `linearizable_reads` | It matches the API, and durability, exactly-once and write order remain checked. It was **too wide** for a bulk request with a delete or reprice, which is an ordinary write; those are checked now. `bulk_visible` still grants `bulk=last` the idle timeout, and has no minimum count. |
| The tests of interrupted imports resume by job | Stricter: they add SIGKILL and a restart. But `--skip-rows` **lost its only tests**; it has a new one. |
| The cases for `--id`, `--peers` and `--roles` are replaced | Those flags are gone. A node's refusal of roles without a forest **lost its test**; it has a new one. |
| 2c2c8fe: deleting tree layers stops at an empty tree | As strict. The model decides, and that empty state has just been compared. |
| 1b99bde: the checker's clients poll the stop event | As strict. It shortens only the recorder's own idle time. |
| Simulator seeds draw analysis queries, a fifth act as large clusters, and nodes write a membership file | No fault or limit was removed, but every seed has another history, so seed numbers in older entries no longer replay. 240 instead of 300 CI seeds reach the log directly. The planted bugs were not run again for this review. |
| The simulator's minority check and log damage limit follow the member list | Unchanged with fixed roles. With `--resize`, the check is off during a member change, and at most one log disk is damaged. |
| The checker excuses nodes that join or leave | Only with such events. A leaving node must serve until its last successful probe. |
| `UNREACHABLE_VERSION` rises to 2^53 - 1 | As strict; restored versions are large |
| `ClosesSilentConnections` first sends a request | The silent connection is now in `ClosesAConnectionWithAnIncompleteHeader` |
| The manifest's fuzz target no longer expects the original values | The old check was wrong, since the fuzzer can forge the checksum. `test_backup.py` damages the backup's files. |
| Sizes of deltas, bounds for dearer links, packed deletes, metric names, identity fields | They follow changed formats. The delta's size is now an upper bound instead of an equality. |
| The certificate merge test moves; Raft tests gain spare nodes; seed ranges are split | The same assertions, counts and draws for the existing cases |

## A reset under TLS was recorded as an orderly close

A run with TLS on real machines (8 to 16 to 8 nodes, 10 faults, 18241d6) failed with five violations
of `available_when_healthy`. Each was a read that ended in `RemoteDisconnected` after 3 to 9 ms, and
each was the first request on its connection since a power loss of that node:

| Client | Node | Previous response, s before the power loss | Read, s after it |
|---|---|---|---|
| writer-6.1 | 2 | 3.4 | 54.2 |
| writer-7.2 | 2 | 41.6 | 60.0 |
| writer-7.29 | 2 | 6.2 | 148.4 |
| writer-7.12 | 0 | 47.5 | 163.0 |
| writer-7.16 | 11 | 20.8 | 275.8 |

The process that had accepted each connection died before its idle timeout of 60 s, so no server
closed a live connection. In plaintext such a read gets ECONNRESET and is exempt. Python 3.11's
`SSLSocket` discards errno (CPython issue 115627) and then suppresses the resulting `SSLEOFError`: the
record has no `ConnectionResetError` at all. Against a mock server, 3.11.2 and 3.11.7 return `b""` for
RST, FIN and `close_notify` alike. `suppress_ragged_eofs=False` is not enough: 3.11.7 then raises
`SSLEOFError` for both RST and FIN, and the TCP state is `CLOSE` after both.

The recorder now runs TLS over memory buffers, so the plain socket reports the kernel's errno. The
checks and the exemption are unchanged. `test_connection_resets.py` runs each transport case over
HTTP and HTTPS, and adds `close_notify` and a close during the request. Its two exempt HTTPS cases
fail with the old recorder. The old record lacks the errno, so that run remains a failure.
A second reading of the change found it as strict: only the transport differs, and a FIN is still an orderly close.

## The recorder's pause, again

Three runs of `test_tls_cluster.py`'s command on one core, at a load average of 128, failed in many ways, as
expected. Two had a gap of about 3 s before the final deletes, as in the failure above. In it the recorder sent eight
requests one after another, each taking 0.1-0.6 s, and only the last was a write that could be accepted. Five of them
belonged to the new job client. The original failure had no request in flight, so its last second remains unexplained.

One writer now continues from the stop event until the final deletes end, so that neither cause leaves a gap. The
check and its limit are unchanged.

## The checker's new clients

The next section has their second review. No seed, fault schedule or limit of an existing check was relaxed.

| Change | Effect |
|---|---|
| Clients for the secondary features | More load; the other clients draw the same values |
| A probe waits 3 s instead of 1 s | Stricter: fewer nodes count as unresponsive. A node is ready at most 1 s before its answer, as before. During a pause a probe of over 1 s still counts as failed: without that, a read that spanned two pauses violated `quick_refusal` |
| The bulk writer waits up to 3.3 s instead of 1 s for visibility, while reads succeed | Stricter; it differs only if a run is late |
| A writer that has been idle for a quarter of the session timeout writes | Needed for a short `--session-timeout`; 150 s by default |
| The unit test that every promise is counted | Replaced by one that every promise has a failing history |

## Changes from f7cd3fc to the first release

Model-reviewed, independently of their writing. No fault test lost a seed, a limit or an assertion. No existing Raft scenario
changed for the new election timing.

| Change | Verdict |
|---|---|
| `DurabilityTest.PowerLossAtEach*` | Stricter: the same operations and seeds must now include a replaced file, and a removed segment for the log |
| `checkpoint_without_fsync` affects only checkpoints | As strict. The log now shares that code, and its missing fsync would get the mutant caught for the wrong reason |
| `BitFlipAtAnyOffsetNeverShortensTheLogSilently` | Stricter: the same assertion holds before and after the repair, which now waits for a write |
| `PowerLossAtEachStepOfRepairKeepsTheLossKnown` | Stricter: the original image keeps its exact assertion, over 30 steps instead of 20. Three of four new images may report a loss to the end of the term, which overstates it |
| `admission_test`, `http_server_test`, `node_runtime_test`, `frame_test` | As strict: moved tests, extracted helpers and literal digests |
| A repeated id in a pipe | Stricter: five cases, with resumption and the stored row count. The message no longer names the id's first row; that for a file does, and is tested |
| `CellRankingTest.WaitsWhileAReplicaIsBeingReplaced` is reversed | The policy changed on purpose. Three tests assert exact node lists |
| An unwritable output; `verify_links`; the path of `promtool`; mutations that follow renamed code | As strict, or with more cases |
| Checker: exemptions in healthy periods | The same for the old kinds of read, and a run with over 10% exempt reads is now inconclusive |
| Checker: probes, bulk visibility, the order of a link's sites, value types | Stricter. A probe over 1 s used to excuse its node always, and now does only during a pause or after 3 s |
| Checker: three `expect(..., True)` are gone; timing violations no longer catch a mutant | Stricter: they counted checks that could not fail |
| The tests on two public graphs generate similar ones by default | The reviewer's own change. They are never skipped now. The larger has 10,000 sites instead of 135,543, which took 183 s; `SPANTREE_DATA_DIRECTORY` still selects the originals |

New exemptions concern only new kinds of request. A slot query may get 503 after 1 s in a healthy period, and a query for
no-ops may get `history_truncated`. Only their minimum counts limit how often, so read the report's `NOTE` lines.

## The simulator's observer sees the placement of each sender

The observer missed placements that log members read from their own log, so seed 3868 damaged both replicas of a
reduced slot. No limit, timeout, workload, seed or random draw changed. The check that a slot keeps two replicas now
also covers those placements. `RecoveryTest.FaultModelDamagesOnlyOneReplicaOfAReducedSlot` fails without the change.
[simulator.md](simulator.md#seed-3868-the-injector-exceeded-the-fault-model) compares the fault counts.

## The last changes before the first release

Model-reviewed, independently of their writing. Two changes were weaker than the tests that they replaced. Their
corrections are the reviewer's own.

| Change | Verdict |
|---|---|
| 54d286b: the observer reads each sender's placement | The old guard was wrong: in seed 3868 it allowed a flip on node 0 after node 1's rollback, while slot 0 had only those replicas. The new one is as strict, since nodes hold only committed placements. Seeds 200,001 to 201,500 pass with equal fault counts before and after. Reverting it fails seed 3868 and the new test |
| 296553a: `min_backlog_limit_epochs` in `StatusIsNotHealthyUntilInheritedBacklogIsReadable` and `AcknowledgedWritesStayFreshWhenEpochsAreSmall` | As strict, and necessary: it keeps their former limit of 1,000,000 updates, which would now be 5. Each test catches a planted bug with the setting and misses it without: health that ignores the inherited backlog, and a freshness limit that ignores the epoch size |
| f963483: the compaction guard's test | New; it catches its mutant |
| f963483: generated graphs in `test_recovery.py` | The old test was not wrong, but was skipped without external files. The faults and assertions are the same. It was **weaker**: 10,000 sites fit one export page. It now has 18,000, and takes 25 s. The graph of 135,543 sites still needs `SPANTREE_DATA_DIRECTORY`; both originals pass at 54d286b |
| Checker: a probe waits 3 s instead of 1 s | The old timeout was wrong: a node without a leader answers after 1.4 s, and was excused as unresponsive. But a lost probe delayed the next by 2 s more, so a healthy period could start that much later, which was **weaker**. That delay is now subtracted, also for existing records. A lost probe still excuses its own node from the refusal limits for up to 2 s longer |
| 5566bb9: a slow probe during a pause counts as failed | The check before it was wrong, since a stopped process cannot refuse. It also excuses a slow node that is not the paused one, as f7cd3fc did. Ignoring timing violations of mutants is stricter |
| Checker: the bulk writer's longer wait | Stricter. Other writes used to end the run after 1 s, before `bulk_visible` could fail |
| Checker: the coverage assertion | As strict. The same 31 promises must be counted in the valid history, and each also needs a failing one. The five that are listed by hand have failing cases in `test_timing_checks.py` |

Two late changes to `src` were read as well, without a finding:

- 4e0509c: a record enters the history before its epoch, and a bulk run resets the history, so `backlog_bytes_` cannot
  underflow. Under overload a replica can exceed `--history-size` by the exempt part of the backlog, which the log bounds.
- b05e39d: files that already exist keep their mode. Directories and the logs of `cluster up` still follow the umask.

## Changes from release 0.1.0 to 2f73038

Model-reviewed, independently of their writing. Six checks were weaker than the new behavior requires. Their
corrections are the reviewer's own, and none found a bug in the service.

| Weaker than necessary | What could pass | Now |
|---|---|---|
| 9ccafa7: any session may expire early in a seed with a small session table | In half of the seeds, any loss of a session | A leader must have sent an entry that evicts that session. Seed 15 catches `eviction_ends_all_sessions` with this check. A log that has had a sole voter stays exempt, since its entries appear in no message |
| 92c610c removes `FullShardReleasesFreePagesOnlyAfterLosingLinks` | The rule is gone, and `MemoryUsageTest` and `test_memory.py` cover the release of pages. But no test required that a replica counts its next rebuild as used memory | `ReplicasReserveTheMemoryOfARebuild`, which catches `rebuild_memory_not_reserved` |
| The simulator limits old copies of gateway directories to 1 or 2 | Bugs when more nodes, such as all forest nodes, return with old disks, which 0.1.0 simulated | The limit applies only with automatic roles, where the member list can change |
| d41e0c3 left the checker's `acknowledgements_withheld` unchanged | Acknowledgements for 1.5 s or more without an epoch | No write that starts in `pause_forests` is acknowledged in it, apart from the clock margin of 0.5 s |
| 5f8d17f: the token test omits `/v1/cluster-id` | A token requirement on that route, or more data in its response | The test requests it without a token, and matches the whole body |
| 2ddbb7f: two assertions on a repeated link id match fragments | A message without its column | They match the whole message again |

| Other change | Verdict |
|---|---|
| d41e0c3: one test replaces the two on withheld acknowledgements | Stricter: every write must wait for its own epoch. The log's other tests use `acknowledges_before_epoch`, as they used unreachable thresholds before; the simulator runs the real rule |
| `SessionEvictionTest` replaces `TableIsBoundedAndFreedByExpiry` | The policy changed on purpose. The bound, expiry and the refusal of retries are still asserted |
| Python: reads without a majority pass `min_version=0` or `linearizable=False` | As strict; the default is now linearizable |
| 39c2c5b: the Python partition test disables balancing and the probe timeout | Stricter: either could move the client off the partitioned node without the code under test |
| Checker: `lost_log_refuses`, rollbacks and member changes | Added checks. `member_changes_complete` has no doctored history because, like `resize_completes`, it observes processes |
| CSV: `1.234,5`, grouped site ids and a `reprice` with both sites are accepted; `7.0` needs literal names | Documented changes. Exact values replace the expected errors, and ambiguous costs are still refused |
| The tests of segment corruption | Moved, and stricter: a repair must report the exact lost position, over 45 steps and 6 images. Corruption now ends with rejoining, which is asserted. A torn tail keeps the earlier synced end, as after a real power loss |
| Simulator: an emptied node asks its seeds, so one gateway directory must survive | Necessary: the node used to get the newest map from the simulator |
| Founding tests send a request; a cluster without a forest role fails `cluster init` instead of the node | As strict, with more assertions |
| `ThreadCountTest` has 6,000 sites instead of 60,000 | It selects small tasks instead, and also compares tour positions with those of 0.1.0 |
| `step_table_test.cc` is deleted | So is `StepTable` |
| Twice the slot tasks per tolerance query; 2-year certificates; format version 2; a limit on the bytes of changes | Exact assertions of the documented values |

With the corrections, seeds 1 to 2,000 pass, as do seeds 1 to 300 with each of `--bulk`, `--resize` and `--old-disks`, and
one checker run with six `pause_forests` faults.

## Review of the changes since d7e3101

Model-reviewed, independently of their writing: the whole diff of `tests` up to aa56118, and each commit up to 3c157d2 that changed a test added since.
The entries in the sections below this one are accurate, and as strict, except for the first row here. The other rows were not recorded.

| Change | Verdict |
|---|---|
| `AttemptTest` is replaced by `ScatterGatherTest` | Weaker: one example instead of 200 random orders, and no test saw a cell forward a replica's role. Both are restored |
| The simulator gives the epoch's lanes a tenth of the background delay (b5899d3) | Weaker, and it hid a [bug](history-checker.md#relays-bursts-and-partial-partitions): with the whole delay, 2 of seeds 70,001 to 70,300 never became healthy. Reverted |
| Ten mutations have a new text | Seeds 1 to 300 catch eight. `CompetingDeltasTest` catches `prepared_delta_not_compared`, and `FreshnessTest` catches `read_lease_ignores_version`, which now names it |
| `PreparedDeltaThatLosesIsDiscarded` commits one new link during the fault, instead of three random requests | Acceptable: the link makes the winning delta differ, and the three requests follow the fault |
| `RandomPartitionTest` runs 11 seeds instead of 300 | Less coverage, for 100 s less. Of seeds 5,001 to 5,300, two exceed its 450 ms: 510 ms for a leader of 32 nodes, and 1,010 ms, which is the stall timeout, for a coordinator of 64. Not fixed |
| The simulator has three more faults, what-ifs and link exports, and `BeginFault` draws two more values | Every seed has another schedule. No limit changed, and no test names a seed of the old schedule |
| A link export may be refused while the slots reload after a bulk run | As documented, and as for the other slot queries |
| `PartsOfAnySizeFormTheSameLine` allows a part 150 bytes above its limit, instead of 100 | The line has three more counts. It now also compares the text |
| `watch_exact` checks the id lists only if a line has them | So that it can check release 0.1.0. `HttpServerTest` requires them |
| `DropCacheKeepsSyncedAndUnsyncedContents` is replaced, and skipped on tmpfs | Stricter on other file systems: it also counts the cached pages |
| The console's tests expect `entered`, `left` and `repriced` | The page changed on purpose. The texts are more specific |

The reviewer made two changes of its own, which need another's review:

| Change | Reason |
|---|---|
| In `LostLeaderTest`, a definite refusal may take over 100 ms if it comes within 425 ms of the fault | `docs/failover.md` promises it "not before those 400 ms". An isolated leader answers the first write when it steps down, from 300 ms on. With the whole background delay, one seed's second write therefore took 113 ms. The latest permitted time is unchanged |
| The checker has a proxy process per node, instead of one thread | That thread delayed reads that need no log by 0.3 to 1 s, an unrecorded fault. No limit, schedule or seed changed. One more marker link shifts the workload's ids |

## The query service

| Change | Verdict |
|---|---|
| `AnalysisTest` finds the search task as a `SlotRequest`, and expects three messages per shard instead of two | As strict. The protocol has changed: the release of a snapshot is now a message. Faults, times and limits are the same |
| `test_every_route_needs_its_token` counts `POST /v1/sites/links` and `POST /v1/what-if` as reads | As strict. Both are new, and documented to need only the read token |
| `LinkStorePropertyTest` searches a `Fork` instead of a `TakeSearchSnapshot` | As strict. The one replaces the other, with the same assertion |

## Later changes

| Change | Verdict |
|---|---|
| The checker finds a slot's replicas by `shard/slot-*.checkpoint` | Model-reviewed, independently of its writing: the pattern is that of `docs/formats.md`. It keeps the schedule within the fault model, and changes no assertion |
| The checker gives a removed node running members as seeds | Reviewed likewise: `docs/operations.md` requires this of every new node |
| `SizingTest` expects 10 nodes of 4 GiB for 50M links, instead of 8 | The peak per link replica rose from 79 to 100 bytes, so 8 nodes have no room for a failed node's slots. A new assertion compares the plan with the measured peak |
| `VoterThatReachesTheForestOutranksThoseThatReachMoreNodes` becomes `OneVoterThatReachesTheForestSuffices` | It asserted the leadership transfer of the deleted `ConnectivityMonitor`. The partition is the same; it now asserts that the leader stays, and that a later write and read take under 100 ms |

## Jobs by processor speed

`CellRankingTest` went with the ranking. `JobOrderTest` asserts exact node lists for the policy that remains: a lost job moves to the
fastest read replica, never to the last one, and a dropped node is not assigned again.

## The failure monitor

| Change | Verdict |
|---|---|
| `ReplyTimeoutIncludesTheWaitForTheLog` holds the log service's messages for 1.2 s, instead of pausing its node | A paused leader is now refused within 0.5 s, while a busy one is still awaited. The duration and both assertions are the same |
| `SingleFaultTest` allows a stall of 450 ms instead of 900, and `LeaderPartitionTest` an outage of 500 ms instead of 7 s | Stricter, and with more faults and sizes |
| Half of the simulator's seeds draw random timeouts | Added variation. The draw follows all others, so each seed keeps its cluster, options and world seed |

## Slots that split and merge

| Change | Verdict |
|---|---|
| The simulator's `MessageObserver` requires two replicas of each slot whose own count is at least 2, instead of each slot in a list of at least 2 | Equal while one count exists. A single node's only slot now shares the list with its successors before it has a second replica. A new assertion requires the active slots to cover the hash space |
| `MapPlannerTest`'s model derives a node's free memory from the slots that it holds | It assumed three slots of one size. New assertions limit each node's memory, and require all replicas of a slot that becomes active |
| `World::Isolate` also separates the isolated nodes from machines that are added later | Stricter fault. A new node reached both sides and relayed between them, so a supposed minority had a real majority (`--resize` seeds 15, 153 and 232) |

## Rounds without an interval

| Change | Verdict |
|---|---|
| `RoundPacerTest` no longer asserts 10 ms between rounds (100 writes in 800 to 1,100 ms) | The interval is deleted. The same writes must now take under 400 ms, and `OpenRoundTest` asserts that a delta and a read index do not wait for an open round |
| `SteadyWritesShareRounds...` uses syncs of 9 ms in place of the interval, and allows a delay of 21 ms instead of 11 | The limit of 125 rounds is unchanged. The delay limit is weaker: a round that a heartbeat starts waits for two syncs (19.3 ms measured). |
| `LostLeaderTest` expects a definite refusal of the first write at a cut-off node, instead of an unknown outcome | Stricter. The majority check fails, so the write is never sent. |
| A third of the simulator's seeds use small relay thresholds | They follow from the seed's value, so no random draw of a run's configuration changes |

## Speculative epochs

| Change | Verdict |
|---|---|
| `PreparedDeltaThatLosesIsDiscarded` also withholds the delta from the successor, and drops its commit from every node | Cells now commit a delta whose coordinator cannot, so the old filter made no delta lose. Two replicas have it and discard it, instead of three. |
| `PausedCoordinatorOfLargeEpochIsReplacedSoon` waits for the acknowledgement | Stricter: it checked only that the successor sent a delta, within the same 600 ms |
| `LargeDeltaIsRelayedOnlyToCellsAndOmittedByTheLog` becomes `LargeDeltaIsBroadcastInStripesAndOmittedByTheLog` | The policy changed on purpose |
| `AttemptTest` is deleted | Coverage and late slots moved to `ScatterGather`, whose tests have them |
| `ReplayMemoryTest` delays only the two compaction lanes by up to 2 s, instead of every lane | Deltas are now applied on lanes too. With all of them delayed, the replay was slow whether or not it waited for a rebuild, and took over 100 s. The limits are unchanged, and the test fails without the wait |
| The mutation `prepared_delta_not_compared` runs with `--competing-deltas` | Replicas now commit a prepared delta themselves, so only 3 of 2,000 default seeds discard one, against 308 with that flag |
| With `--old-disks`, the workload starts no write while the harness retries its own write after an unknown outcome, if the backlog exceeds 20 epochs. With a smaller backlog the step is unchanged | The step required an acknowledgement within one call, behind a [backlog that kept growing](speculative-epochs.md#what-the-executors-cost-a-small-epoch), which nothing promises. It failed in 5 of 2,200 seeds. It still requires an acknowledgement within 30 s, so the backlog must drain by then; it no longer tests that under new writes. Retrying one request of a session instead fixed one of four seeds: such retries were refused, or their session expired. **Since restored**, with [a lower backlog limit](bug-overload-times-out-writes.md) |
| The tests of epochs on uncommitted deltas are deleted | [That mechanism was left out](speculative-epochs.md#why-speculation-was-left-out). `CellTest` and `CoordinatorTest` now assert that nothing runs on such a delta |

## Unused functions

| Change | Verdict |
|---|---|
| `PriceRegionsAbandonTheIndexAndMakeSmallSplicesEager` calls `ScanAllLinks` instead of `SearchCuts` | No other code called `SearchCuts`. The test still asserts both of its steps: the index is abandoned, and the scan finds the certificate |

## Clusters under sanitizers

| Change | Verdict |
|---|---|
| `test_request_of_an_ended_command_founds_no_cluster` and `test_only_log_member_waits_while_its_segment_is_truncated_or_missing` wait for the node's HTTP port | They inferred it from a peer's reply and from a log message, which both precede it. A ThreadSanitizer build refused the connection. No assertion changes |
| The `nodes` fixture fails on a sanitizer report in a node's log | Stricter |

## Second review of the checker's own changes

| Change | Verdict |
|---|---|
| Each node's proxies run in a process of their own | Accepted: the same pairs are blocked, and no check or limit changes |
| `LostLeaderTest` accepts a refusal within 425 ms of the fault, as well as within 100 ms of the write | Accepted, although it is looser for one write by up to about 25 ms. The old limit failed a node for answering the *previous* write early: it allowed 550 ms after a late answer, and 412 after an early one |
| Two tests wait for the HTTP port | Accepted: only their set-up changes |

## Review of the merge

A model that wrote none of the merged code compared the tests of both sides with the merged ones. It then removed 39 ported fixes, one at a time, and ran the tests meant to cover them.
An unchanged test that passes proved too little: faster refusals and relays can keep it from reaching its code.

| Finding | Change |
|---|---|
| `test_abandoned_write_is_not_sent_to_the_next_leader` passed without its fix, because the write is refused after 0.4 s without a majority | A process test and a log test in which the election ends in time |
| `WriteIsAcceptedWhileASlotReachesOnlyTheCells` passed without its fix, because relays deliver the reports | A variant drops the reports themselves |
| `OnlyAnUnansweredNodeChangeHasAnUnknownOutcome` passes the call kind that it used to check | `ResizeTest` checks the gateway's choice |
| No C++ test noticed the removal of the replica's path queues, the second pass of a tree export, a watch's transfer timeout, the splice limit, the epoch size by memory, `accounted_version`, `replayed_version`, the progress of a block, a write's look-alike keys or the precedence of a log conflict | Each has one |
| `CorruptSyncedEndPreventsTheFirstElectionOnlyWithASegment` had been deleted, and failed | [Fixed](bug-damaged-log-passes-as-new.md) and restored |
| The eight tests of `SingleFaultTest` had other names, and `RoundPacerTest` had moved its steady writes to slower disks | The names are restored, and the limit of 10 ms holds on the former disks too. The limit on their rounds went with the interval |
| Three backup tests have longer checkpoint intervals | Accepted: the scrub or a truncation would remove the fault before the backup meets it |
| `NodeProbesNoLaterHubWhileItsSecondAwaitsTheLog` allows probes for a relay | Accepted: only to hubs that already send notices to the node, so it gets no new peer |
| Three mutants seemed caught by `--old-disks` seeds 145 and 221, which failed through the harness's overload and not through the mutation | Seed 232 catches `recovery_without_census`. `recovery_without_listening` and `plan_drops_substitutes` now name unit tests; the second needed a new one |
| With the range index, the test of abandoned searches called the policy directly, so nothing checked that a search informs it | `BudgetBoundsTheWorkWhereNoListHelps` does |

## Review of the changes from 5f70cec to b07a6beb

A model that wrote none of the code or tests matched the tests of both commits by name, and read every change to an existing test from 02b1a6a to b07a6beb.
The edited tests kept their strictness, with the exceptions below. The larger loss was in tests that nobody had edited: more voters and resume tokens had changed what they exercise.

### Restored

| Finding | Change |
|---|---|
| `Cluster.kill_node` of the integration tests kept the resume token. Tests that kill all nodes, such as those of `test_recovery.py`, no longer held a recovery election. | It removes the token, like the other helpers |
| Three tests of `LeaderConnectivityTest` partition the voters 0 to 4, but 16 nodes now have seven. The other two still reached the forest. | They ask for five voters |
| Two tests of `StalledLogTest`, and `LogMemberWithAFullDiskIsReplacedOnce`, expect a log member to be replaced. With every node a voter, it was only dropped. | They ask for their former three or five voters |
| In `CopiesDoNotCompleteTheCensus`, the two former voters were no majority of five. Even with three voters it passed without the census's rule for copies, because one of them had seen the first change. | Three voters, and a variant with a disk image, which starts a second history without the rule. The planted bug `copies_complete_the_census` removes the rule. |
| The test of a founder with fixed roles grew to three nodes instead of five | It checks both sizes |

Eleven planted bugs in the census, member changes and histories were run afterwards, and all were caught. The four seeds among those catches pass without the bug.

### Accepted

| Change | Verdict |
|---|---|
| Tests that ask for `--log-members 3` or 5, and planner tests with new counts | The same scenario as before, or an exact new value |
| The fault models allow F lost disks instead of any minority | The same number for each default cluster. With an explicit `--log-members 5` on fewer than seven nodes, the checker now injects one lost disk instead of two; no test uses that. |
| `ReplicasOfASlotShareTheirLabelsButDoNotNeedTo` waits 1 s before it ends the bulk run | The assertion is unchanged. Without the wait it passes with its own seed, but fails with 2 of 20 others, in which fewer labels are shared. With it, 40 of 40 pass. A replica may miss so short a run, and sharing is optional. |
| Three tests of the shard's search policy record more splices first | A store now becomes eager only after an excess of pieces. Each still asserts the same result, two of them against a standby as a control. |
| `SmallEpochsKeepTheIndexOnManyThreads` runs 1,000 epochs instead of 20 | Stricter |
| `DefersRebuild...` requires 5/4 of the usual epochs instead of 3/2 | The deferral itself fell from twice the threshold to 0.05 entries per site. A new assertion bounds the case without a deferral by the same factor. |
| `test_idle_node_accepts_puts...` fills 100 MiB instead of 160 | The node now refuses bodies beyond its limit. It must then fall below 50 MiB instead of 144. |
| `test_largest_reprice_requests...` sends 34,000 reprices per request instead of 100,000 | A node of 200 MiB now refuses the larger request, which the test asserts. The peak is still an expected failure. |
| `test_small_forest_node...after_a_long_pause` expects the replica to stop | It was an expected failure. The limit of 60 MiB is now asserted, in two modes. |
| Other memory tests | They lost their mark as expected failures and kept their limits. `test_resumed_restore_uses_a_bulk_run` needs a smaller node to become full. |

### The 36 tests of 5f70cec that are gone

| Tests | Replacement or reason |
|---|---|
| Six of `CellRankingTest` | `JobOrderTest`; see [above](#jobs-by-processor-speed) |
| Four of `RoundPacerTest` | The interval is gone; see [above](#rounds-without-an-interval). Each has a successor in that suite. |
| `LogTracksTheFlagsOfItsLastMap`, two of `RejoiningTest` on the force flag, `ForcedRecoveryWaitsForTheEvidenceInTheLog`, `LinkKeepsBothNamesAndReplacesNoFile` | The flag and `LinkFile` are deleted. `RepetitionChangesNoFileEvenOfACopy` and `DirectoryThatHasChangedSinceItsSummaryIsRefused` check that a plan acts once. |
| Five of `HistoryTest` on which forced recovery replaces which | No history replaces another: `GenerationsNeitherReplaceNorSupersedeEachOtherAtAnyClock`, `ForcedRecoveryOfAnEarlierReleaseExtendsOnlyAPrefixOrTheNodesOwnFiles` |
| `MixedLogIsRenamedOnlyIfAVoterHasItsCommittedEntries`, `test_majority_of_the_replicas_corrects...`, `test_error_names_the_member_to_force...` | The operator now chooses: `MixedLogWaitsForTheOperator`, `test_chosen_replicas_correct...`, `test_recovery_does_not_choose_between_differing_logs` |
| Two of `test_job_with_key_of_0ef3cf4...` | That build was never released, and its support is deleted |
| `RestoredClusterWithEmptyLostVersionsCoversOnlyItsCopiedLog` | `test_backup_without_lost_versions_covers_a_restore_at_a_low_base`, on backups that the releases wrote |
| `AnswersLocallyOnlyWithMinVersion`, `FindsFirstAndLastArgumentOfEveryStep`, `DropCacheKeepsSyncedAndUnsyncedContents`, `DefersRebuild...`, `test_idle_node_accepts_puts...` | Renamed with the behavior that they test |
| `PriceRegionsAbandonTheIndex...`, `RebuildLeavesThePositionIndexToTheNextJob` | The range index replaced that index: `BudgetBoundsTheWorkWhereNoListHelps`, `AbandonedSearchesMakeSmallSplicesEager`, `RebuildIndexesItsResult` |
| `LargeDeltaIsRelayedOnlyToCells...`, `VoterThatReachesTheForestOutranks...` | `LargeDeltaIsBroadcastInStripes...`, `OneVoterThatReachesTheForestSuffices` |
| `ValuesTellUnitsFromOrganizations` | `ValuesTellUnitsFromCounts`, which is **not as strict**, by [decision](extra-column-table.md). `km` and `m` under `unit_id` are now stored, and `North` and `South` under `unit_name` are now refused. |

### The reproductions of earlier bugs

Of 122 standalone scripts, 102 passed against b07a6beb and none showed its bug. The other 20 stopped in their setup.

| Scripts | Cause | Result |
|---|---|---|
| 11 | They assume three or five voters | All pass when the nodes get that `--log-members` |
| `min_version_read_in_partition` | A local read now needs `consistency=local` | Passes with it |
| `nginx_name_lookup`, `backup_before_upgrade_drops_lost_versions` | They need nginx, or the program of 0.1.0 | Both pass with those |
| `crash_after_forced_recovery`, `force_keeps_no_diverged_log`, `kill_during_diverged_rename`, `force_overrides_live_majority` | The force flag is gone | Ported as four tests of `test_generations.py` |
| `force_reuses_versions`, `import_calls_lost_rows_stored` | The same | Ported in `test_forced_recovery.py` |

## Slow nodes

| Change | Reason |
|---|---|
| `ApplySpeedTest` and `JobLeavesOnlyANodeThatIsThreeTimesAsSlowAsTheMedian` are deleted, and a lost job goes to a read replica that is not slow instead of the fastest | [Their mechanism is gone](slow-nodes.md). `SlowNodeTest` and two cases of `JobOrderTest` cover its replacement. |
| `HedgesLaterWhileHedgesOvertakeNoPrimary` expects exactly 10 and 5 hedges instead of 8 and 3 | The delay now shrinks in epochs without a hedge. |

## Review of the changes from db578f26 to 54914e6f

A model that wrote none of the code or tests read every change to an existing test. No fault test has a new limit, timing or seed.
`StarvedNodeTest`, the starvation case of `LivenessTest` and `KeyPrefixTest` are unchanged.

| Change | Verdict |
|---|---|
| `EpochLimitTest` lost its assertion on the limit before the first epoch | **Restored** with the new value: a large graph now starts at 800,000 updates instead of 200,000. |
| One command of `test_last_row_of_a_pipe_needs_a_line_end` lost `--no-bulk` | **Restored** |
| The changes under [Slow nodes](#slow-nodes) | The counts are still exact, and the deleted tests have no subject. |
| `MergePlanTest` expects savings of 0 and 4,000 links instead of 5,000 | Exact values of the new estimate, on both sides of its break-even point |
| Four test files and the simulator set the minimum saving of a merge to 0 instead of 1 | As strict: with 1, sets of up to four slots would no longer merge. |
| `test_full_shard_nodes_take_a_default_batch` may pass with 12 slots | It hides no violation, but a fix of that known issue no longer fails the test. The case with 3 slots is unchanged. |
| Tests of small pipes pass `--prefetch-rows` | The same requests and assertions as before |
| `ForestSearchTest` schedules its jobs with a second generator | Its seeds give other updates. The comparisons and the minimum counts are unchanged. |
| `RemovalOfManySegmentsKeepsFewFilesOpen` removes the segments in several calls | The same limit for each call. `TruncationTest` checks that a member makes those calls. |
| Two mutations follow their code | Each injects the same defect. |
| `test_plan_reports_a_loss_that_a_checkpoint_proves` names its source node | The same loss. A new assertion covers the default, which now avoids it. |
| The simulator's recoveries prefer an intact log | The same scenarios as before. So **no seed covers the new default**, a recovery from later checkpoints; only unit and process tests do. |
| `test_connector_rollback.py` and the pipe test of `test_known_limits.py` are deleted | Both were expected failures. `test_previous_release_ignores_the_keys_and_chunks_of_an_abandoned_copy` and `test_first_million_rows_of_a_pipe_are_validated_in_any_mode` assert the same. |
| Aligned reads, unfinished restores and colliding link keys within one database are no longer expected failures | Stricter |

## Review of the changes from 43b8da6b to e596a550

An independent reviewer (a model), who wrote none of the code or tests, read every change to an existing test, harness, model guard and mutation.
It compiled nothing, and ran only the import in the second table.

### Weaker

| Change | Verdict |
|---|---|
| The model excuses an image or an empty disk of the last remaining node, and `DeadLearnerThatIsHalfOfTheEstablishedNodesCanBeRemoved` no longer expects the wait | The old check was right. This **narrows the fault model**, by [decision](bug-dead-node-of-two-blocks-growth.md), and the guarantees say so. The clause at first also covered one-node clusters without a removal; it now requires one. |
| `test_batch_that_cannot_fit_fails_long_before_the_timeout` passed `--atomic` | **Restored.** It had caught an incompatibility: 0.2.0 documents a call of up to 100,000 updates as atomic, and the clients had begun to halve it. |
| `test_path_options.py` no longer expects the refusal of `nas-01:30/nightly` | **Weaker, by [decision](bug-url-becomes-local-directory.md).** That path cannot be told from `backup-23:59`, which 0.2.0 accepts. |
| `test_largest_write_fits` resets the peak before each attempt | It gains a check against the bound itself, and one after the import. It loses the peaks between one write's check and the next attempt. |

### As strict

| Change | Verdict |
|---|---|
| `NodeLossTest` allows 51 peers instead of 48 on 1,000 nodes | The old limit was 44 other hubs and 4 more nodes. Seven voters and 41 forest nodes make that 47 and 4. The limits for 100 nodes and during failures are unchanged. |
| `ThirdCopyTest` accepts one `OUTCOME_UNKNOWN` while it fills the log | The old set-up failed if the leader yielded during a write, which is permitted. It still requires `DISK_FULL`, and the later assertions are unchanged. |
| `GatewayOfAFollowerSendsOneCopyAndReceivesNone` counts no chunk that its filter drops | The old count was wrong. The assertions are unchanged. |
| `ControlProtocolTest` expects `idle` instead of `replaced` | That node never had a replica. |
| Three tests of `CheckpointTransferTest` block the urgent disk lane | The source now reads there. A new test covers the bulk lane. |
| `ADeadNodeCancelsTheSplitUntilItReturns` runs at protocol version 6 | The same assertions. Two new tests cover version 7, with and without a substitute. |
| The planner's test model ends a resize's backoff after one step | It has no clock. `TheDelayAfterEachCancellationDoublesAlsoUnderNewLeaders` checks the delay. |
| `FencedServiceTest` and its mutation expect the protocol version to be stored before the next write, not before the next message | An intended change. `test_finalization.py` checks the order on a real node. |
| The removal of half of the nodes uses two of four instead of one of two | The same assertions, on the smallest cluster that still waits |
| `LateSurvivorLoadsNoCheckpointWithALostWrite` names its source node, and two tests of `PlanTest` pass the new flag or protocol version 7 | The same plans as before. The simulator's other recoveries now use the default. |
| `test_ordinary_import_stays_within_a_small_memory_limit` passes `--batch-rows 100000` | These are its former requests. The default import now halves its batches until the node is full, so the final put was rightly refused. In two such runs the node peaked at 87 of 150 MiB. |
| The tests of admission use bytes and counts by slot, and `remaining_nodes_suffice` follows its code | The same values and defect. One request of puts that was exempt is now refused. |
| `LargeReadDoesNotOverdrawWhileACompactionIsBehind` is deleted | [Its rule was reverted](bug-reads-exceed-memory-of-full-node.md), because an existing test failed. That test is unchanged. |

Stricter: `HubZoneLossTest` (380 ms instead of 500), `StarvedNodeTest`, the rolling restarts, and the tests that lost their `xfail` mark.
`test_tls_limit_delays_and_evicts.py` also lost its two controls, which its remaining cases imply.

### New tests that show less than their names

| Test | Limit |
|---|---|
| `test_large_reads_during_an_overload_stay_within_a_small_limit` | An expected failure that had passed in every run. The tester's highest peaks needed a paused node, which it lacks. |
| `test_forest_node_with_a_path_catches_up_within_its_limit` | It runs only with `SPANTREE_LARGE_TESTS`, so not in CI. |

## Review of the changes from 6b1cde3c to release 0.3.0

An independent reviewer (a model), who wrote none of the code or tests, read every change to an existing test, harness and mutation, and the new tests.
It compiled nothing. No fault test has a looser limit or another seed.

### Weaker

| Change | Verdict |
|---|---|
| Four tests of reads without a majority pass `consistency="local"` beside `min_version` | **An incompatibility, by [decision](bug-client-reads-are-local.md).** The old tests asserted the defaults that the clients of 0.2.0 document, which contradicted the README's promise. `test_min_version_alone_gives_no_stale_answer` now also requires the refusal, and the changelog has the step. |
| `recovery_without_census`, `history_is_not_stored` and `idle_bulk_run_stays_open` name `simulator_test` instead of random runs | The mutants are unchanged. Scripted tests now catch them, because the random runs had missed them. |
| `test_restart_beside_dead_leader.py` is deleted, after 1 of 76 runs took 2.09 s against its limit of 2 s | It was an expected failure, and a limit in real time cannot tell a stall from an overloaded machine. It passed the reviewer's 16 runs. `RestartedCellBesideASecondFailure` is deterministic, has a limit of 1 s, and fails without the fix. But it restarts no node with an empty directory, so **only a benchmark covers that case**, and the one slow run is unexplained. |
| The tests of release 0.2.0 are skipped if it is not built | They failed in a shallow clone. A run without that program now passes with less coverage, so check the count of skipped tests. |

### As strict

| Change | Verdict |
|---|---|
| `FormerSoleVoterListensForNodesThatKnowBetter` isolates the node for its first 700 ms | Stricter: the notice used to arrive before an election was possible. |
| `MemberChangeWaitsForAMajorityOfAllNodes` and `StatusAndErrorsNameALostSlot` expect further problems | The lists are still exact. They now have the stopped nodes. |
| The simulated operator looks back over all partly applied plans | It chooses the source log as the docs say, and no check changes. The test for one plan also runs with two. |
| `unbound_delta` also disables the check of the read index | It removes more of the protection against the same defect, so the mutant is caught for its own reason. |
| `test_write_visibility.py` waits for the stored version instead of the listed name | The name is no longer listed. The assertion is the same, and no longer an expected failure. Its three tests pass without effect in a run in which the leader refuses the write. |
| The connector's tests of an image and of a restore without an offset | Stricter: no longer expected failures, and the link must be both listed and deleted. |
| `test_link_keys_of_two_earlier_sources_get_different_ids` waits for the first link before it inserts the second | Two databases that record their keys at the same moment now end a connector. `test_site_key_that_another_database_records_concurrently_is_refused` forces that order. |
| `test_oversized_python_query_with_names_needs_no_majority` is deleted | It was an expected failure. `test_oversized_python_reads_with_names_need_no_majority` asserts the answers of three kinds of read. |
| `InitialFloorSelectsLocalReadsByDefault` becomes `ReadsWithAFloorAreLocalOnlyOnRequest` | It asserts both settings. |
| `EpochFailoverTest` has searches of 200 ms instead of 150, and restarts that load slowly | Stricter, at the same limit of 1 s. |
| `BacklogLimitTest` is rewritten, and `burst_backlog_*` replaces `min_backlog_limit_*` in five tests and harnesses | The rule changed on purpose, and the new values are exact. The other tests admit the same writes as before. The upper bound moved to the sequencer, where `StalledEpochsRefuseWrites` covers it. |
| `test_overload.py` is no longer an expected failure | Stricter. It depends on real time, but passed the reviewer's 16 runs at load averages of 100 to 167 on 32 cores. |
| `test_failed_name_lookup_marks_the_export_as_incomplete` refuses the lookups in a proxy, instead of killing two of three nodes | The same assertions, and it now also requires rows before the error. |
| A simulated node hands over its reads before it exits | As the server does, within the unchanged exit timeouts |
| Two console tests wait for one more text; helpers are extracted from two memory tests and the test of the clock offset | The same assertions |

## Review of older changes that had none

By the same reviewer, from the diffs and today's tests.

| Change | Verdict |
|---|---|
| 0e004493: `ExportOfASupersededBaseEndsOnlyWhenMemoryIsFull` becomes `...EndsWhenMemoryIsFull` | As strict. The four assertions are the same, including that the export continues before the memory is full, and 0.9 is the default threshold. "Only" no longer holds, and a second test covers the new cause. |
| c6f4b557, f960154a: the port to seven voters | As strict, with the corrections of the [review of b07a6beb](#review-of-the-changes-from-5f70cec-to-b07a6beb), which covered these commits. One more assertion was loosened: `LogHasFiveMembersIfNoZoneGetsAMajorityOrOneGetsItAnyway` accepts five or more members. The next test has exact counts for three of its four layouts, and both assert the number of lost disks. |
| a3b0b0e4, 9f23a8e4, f77f8e0c, 112d125b: the port to `spantree recover` | That review had only matched these tests by name. They are as strict: all 19 scenarios of `ForcedRecoveryTest` moved, the process tests that asserted a superseded history now assert the links of both generations, and seven marks of expected failures are gone. The new exemptions follow documented behavior, and apply only after a recovery: older sessions may expire, and a slot may have one replica until it has had two. The model of the force flag went with the flag; its successor was not read. |
| `RandomPartitionTest` ran 11 chosen seeds, while 5209 and 5254 failed | **Restored.** The [system was fixed](bug-failover-takes-two-timeouts.md), the limit is still 450 ms, and both seeds and four more run in CI. The range of 1,000 seeds is `DISABLED_Full`. |
| `HubZoneLossTest` allowed 500 ms instead of 380 | **Restored** to 380 ms, like `ZoneLossTest`, with the same fix. |
| `--old-disks` paused new writes behind a backlog of over 20 epochs | **Restored.** The old step had found a real bug: an overload caused unknown outcomes. That [is fixed](bug-overload-times-out-writes.md), and the harness pauses nothing. It has since found an [open bug](bug-reads-wait-before-finalization.md), for which no check was relaxed. |
| Slot queries may get 503 after 1 s in a healthy period | Accepted: that is the documented timeout of the shard nodes. It is no longer limited only by minimum counts, since a run with over 10% exempt reads is inconclusive. Fewer such refusals still pass, and are only counted in the report. |
| `LostLeaderTest` accepts a refusal within 425 ms of the fault | Accepted, as in its [second review](#second-review-of-the-checkers-own-changes). The first write must now get a definite refusal, which is stricter. |
| `RoundPacerTest` allows 21 ms instead of 11 | Accepted: that limit is two syncs of 9 ms and three messages. `SteadyWritesWaitAtMostTenMillisecondsOnDefaultDisks` has 10 ms on the former disks. |
| The test of shared labels waits 1 s | Accepted: sharing is an optimization, and the test still compares all links with and without it. |
| Three clusters violated `fresh` at a load average of 148 | No test changed for this. That starvation caused it remains an inference. |

### A test that depended on its order

`test_delete_and_reprice_may_repeat_the_whole_link` failed in one full run. Its file shares a cluster, and the fixture deleted only the links 0 to 9, so the links of an earlier test
were in its total. It failed in every sequential run of the file. The fixture now deletes all links, and no assertion has changed. This change had no independent review.

### A poll that failed on another refusal

`test_large_writes_leave_the_memory_for_the_next_one` failed in one of four full runs, with a `TypeError` in its first polls after the large writes. A size refusal did not name the log's limit.
Its text was not kept; by reading, it was the receiving node's, which still held the last epoch's memory. The poll now continues after that refusal, and must reach the same 93%. This change had no independent review.

Repeated under heavy load, that test then showed an [open bug](bug-idle-node-refuses-large-write.md), and became an expected failure. That is **weaker**.

# Journal

One entry per design decision: the problem, the options with their measurements, and what failed. An entry
describes the code of its time; [docs/](../docs) describes the current product.

## Algorithm and epochs

- [algorithm-choice](algorithm-choice.md): Why epochs, certificates and a replicated forest
- [epoch-protocol](epoch-protocol.md): The messages between coordinator, cells and shards
- [epoch-pipeline](epoch-pipeline.md): Overlapping and shortening the stages
- [speculative-epochs](speculative-epochs.md): The protocol as a state machine, adaptive hedges, and why epochs do not start on uncommitted deltas
- [overlapped-epochs](overlapped-epochs.md): Searching for the next epoch during the plan and apply, and why it was removed
- [large-requests](large-requests.md): Requests of 1,000,000 updates
- [epoch-bytes](epoch-bytes.md): Fewer bytes per tree change
- [epoch-roofline](epoch-roofline.md): The roofline of an epoch
- [where-the-time-goes](where-the-time-goes.md): The full graph's epochs by stage, node and resource
- [earlier-figures](earlier-figures.md): Figures from before the second design was complete
- [figures-before-0.2.0](figures-before-0.2.0.md): Measurements between releases 0.1.0 and 0.2.0
- [feature-times](feature-times.md): The first timings of each feature
- [early-stall](early-stall.md): The stall in the first seconds of load
- [large-epochs](large-epochs.md): The rate at which a backlog drains
- [shard-exchange](shard-exchange.md): Broadcasts and Borůvka steps among the shards
- [bursts](bursts.md): Classification, the order of a shard's work, and the epoch limit
- [tree-burst-path](tree-burst-path.md): The epochs of a burst, fresh memory, and jobs beside a search
- [hedged-searches](hedged-searches.md): One search per slot, and few cells
- [cell-choice](cell-choice.md): Which replicas lead cells and coordinate
- [slow-nodes](slow-nodes.md): Routing around a node that is measured to be slow
- [takeover](takeover.md): Detecting a dead coordinator
- [write-failover](write-failover.md): The lag after a node's silent death
- [idle-latency](idle-latency.md): One update in an idle cluster
- [read-leases](read-leases.md): How a replica that is behind stops answering
- [what-if](what-if.md): Scenarios as uncommitted attempts, the tree of relays, and swaps in the feed
- [tree-snapshots](tree-snapshots.md): Pinned views on all replicas, their repair and memory, and diffs
- [slot-queries](slot-queries.md): Link details, tolerances and no-ops at one version
- [query-service](query-service.md): Reads on their own service, and link exports
- [subtree-sums](subtree-sums.md): Subtree costs, the heaviest links and components, without work per epoch
- [cost-key](cost-key.md): An exact decimal cost in 64 bits

## Forest

- [forest-tour](forest-tour.md): The Euler tour and its splices
- [forest-path-index](forest-path-index.md): The path-max index and its alternatives
- [forest-speed](forest-speed.md): The cost per tree change
- [parallel-forest](parallel-forest.md): Forest stages on all cores, and the deferred path index
- [forest-compaction](forest-compaction.md): When to merge layers and rebuild the base
- [layer-merges](layer-merges.md): Cheaper merges
- [rebuild-stalls](rebuild-stalls.md): Lag during a base rebuild at 40M sites
- [forest-memory](forest-memory.md): Peak bytes per site
- [forest-tail](forest-tail.md): Small epochs on one thread, and the replay after a restart
- [large-epoch-stages](large-epoch-stages.md): Serial work and rebuilds in the stages of large epochs, and what remains of the peak memory
- [forest-serial-steps](forest-serial-steps.md): Parallel cut and cycle rules, threads for small epochs, and a rebuild in three jobs
- [chunked-forest](chunked-forest.md): Why copy-on-write chunks did not replace the layers

## Shards

- [shard-search](shard-search.md): The link store and its cut search
- [shard-large-epochs](shard-large-epochs.md): The link store under many splices
- [shard-full-scan](shard-full-scan.md): One parallel pass in key order, and its price for small epochs
- [range-index](range-index.md): A search that does not read every link
- [search-tail](search-tail.md): The slowest epochs at the planner's load: jobs, trims, merges and cache misses
- [bounded-search](bounded-search.md): A parallel index search, a filtered scan, their budget, and slow wake-ups
- [index-targets](index-targets.md): An index that survives ordinary updates
- [search-holes-and-hedges](search-holes-and-hedges.md): Holes in a group's intervals, searches in secondary replicas, and expensive regions
- [splice-link-tokens](splice-link-tokens.md): Splices without the tokens of exchanged links
- [shard-memory](shard-memory.md): Peak bytes per link

## Log

- [own-raft](own-raft.md): Why Raft is written here
- [commit-path](commit-path.md): The hops of a write and of a commit, a slow leader, and freeing disk blocks
- [log-dissemination](log-dissemination.md): Taking payloads off the leader, and the log's roofline
- [release-comparison](release-comparison.md): Timings against the releases 0.1.0 and 5f70cec, and their regressions
- [acknowledgement-rule](acknowledgement-rule.md): Whether a write waits for its epoch
- [backlog-limit](backlog-limit.md): How many updates may await their epoch
- [slot-resizing](slot-resizing.md): Slots that split and merge under load
- [slot-loads](slot-loads.md): Slot loads that restarted forever, and fetching each site once
- [rejoining](rejoining.md): Members that return with an old or empty disk
- [restart-without-operator](restart-without-operator.md): Recovery elections with absent members, and resume tokens
- [simultaneous-failures](simultaneous-failures.md): One timeout for the loss of a zone, and roles that leave starved nodes
- [one-history](one-history.md): Timelines, witnesses and the census against a second history
- [corruption-repair](corruption-repair.md): When a log member removes the records after corrupt bytes
- [member-changes](member-changes.md): Adding and removing log members
- [model-checking](model-checking.md): Exhaustive searches of elections and member changes under disk faults
- [segment-format](segment-format.md): Distinguishing a torn tail from corruption
- [synced-end](synced-end.md): Detecting a shortened log, and repairing beside the damaged one
- [log-truncation](log-truncation.md): Truncation that stalled acknowledgements
- [leader-packets](leader-packets.md): Fewer packets at the leader

## Cluster and recovery

- [membership](membership.md): Seeds, joining and resizing
- [large-clusters](large-clusters.md): Few peers per node, up to 1,000 nodes
- [default-roles](default-roles.md): The roles on 8-core nodes, and sizing for a rate
- [self-healing](self-healing.md): Timeouts across leaders, replicas that never catch up, and the scrub
- [recovery-and-placement](recovery-and-placement.md): Recovery, truncation and replacement of replicas
- [checkpoint-transfer](checkpoint-transfer.md): Checkpoint files and their transfer
- [postgres-connector](postgres-connector.md): The link registry, the outbox and hashed keys of `spantree sync postgres`
- [source-offsets](source-offsets.md): The position of a feed, stored with its updates
- [backup](backup.md): Backup and restore without reusing a version
- [read-consistency](read-consistency.md): Only `consistency=local` selects a local read
- [lost-versions](lost-versions.md): Refusing a `min_version` that a restore has lost
- [explicit-founding](explicit-founding.md): Why only `cluster init` founds a cluster
- [leader-connectivity](leader-connectivity.md): A log leader that reaches only the voters
- [failure-monitor](failure-monitor.md): One failure monitor, relays around partial partitions, and one balancer
- [comparing-old-files](comparing-old-files.md): Comparing the files of earlier releases instead of voting
- [control-structure](control-structure.md): The controller without I/O, a narrower `Member`, and why old files have no single migration
- [competing-histories](competing-histories.md): Competing histories
- [offline-recovery](offline-recovery.md): Recovery from stopped directories, as a new generation
- [offline-recovery-independent-test](offline-recovery-independent-test.md): What an independent tester found in offline recovery, and what held
- [health-indicators](health-indicators.md): What `/healthz`, `healthy` and `settled` mean
- [stall-detection](stall-detection.md): Telling a stalled replica from a slow one
- [suspected-bugs](suspected-bugs.md): Suspected bugs that are none

## Runtime and network

- [threading](threading.md): The threads of a node
- [transport](transport.md): Connections between nodes
- [one-core-nodes](one-core-nodes.md): Lag on one-core machines
- [multi-core](multi-core.md): One node on many cores
- [http-stack](http-stack.md): The HTTP server and client
- [client-requests](client-requests.md): What a request costs a node
- [python-client](python-client.md): Forks, ambiguous input, discovery, failover and batching in Python
- [batched-queries](batched-queries.md): Query throughput on small machines

## Files and import

- [parsing](parsing.md): Parsing CSV and JSON exactly
- [file-checks](file-checks.md): Refusing damaged files; the times of the planner's interfaces
- [ambiguous-layouts](ambiguous-layouts.md): Row names and titles between spaces need an option instead of a guess
- [extra-column-table](extra-column-table.md): One table of titles decides which extra columns are checked
- [misread-inputs](misread-inputs.md): Suspect names, separators, extra columns and gzip members
- [site-names](site-names.md): Names as hashed ids
- [resuming-imports](resuming-imports.md): Resuming without applying a row twice
- [bulk-import](bulk-import.md): A large import in one epoch
- [import-phases](import-phases.md): The time of a bulk import before and after it stores rows
- [full-size-import](full-size-import.md): Importing and verifying 400M links
- [import-pipeline](import-pipeline.md): One sort per slot load, shared labels, and merges on all cores

## Operation

- [credential-reload](credential-reload.md): Reloading on SIGHUP, and intermediate CAs
- [tls](tls.md): TLS, certificates and tokens, and their cost
- [limits-and-fuzzing](limits-and-fuzzing.md): What one client could exhaust; fuzzing
- [bounded-tables](bounded-tables.md): Sessions, jobs and site names that clients used up
- [readers-and-writers](readers-and-writers.md): Slow readers, and proxies
- [memory-account](memory-account.md): One account for the memory of buffers, queries, catch-up and restores
- [memory-full](memory-full.md): What counts as used memory
- [operator-tools](operator-tools.md): Metrics, configuration and packaging
- [rolling-upgrades](rolling-upgrades.md): Protocol versions, and the handover of a stopping node
- [web-console](web-console.md): The console at high rates and with many nodes

## Testing and measurement

- [simulator](simulator.md): The whole-cluster simulator and the bugs that it found
- [old-disk-simulation](old-disk-simulation.md): Why the simulator missed the second history
- [history-checker](history-checker.md): Checking real processes against the promises
- [mutation-run](mutation-run.md): Which planted bugs the tests catch
- [final-check-0.3.0](final-check-0.3.0.md): The independent check of that release
- [fault-runs](fault-runs.md): Faults on separate machines
- [resize-faults](resize-faults.md): Faults during resizing
- [scale-runs](scale-runs.md): The full-size, 8 to 64 node, resize and 1,000-node runs
- [workloads](workloads.md): Updates that keep hitting the tree
- [load-generator](load-generator.md): Measuring lag and verifying a run
- [workload-parameters](workload-parameters.md): The exact parameters of the generated graphs and updates
- [index-workloads](index-workloads.md): Workloads that defeat the range index
- [national-graph-tools](national-graph-tools.md): Generating and verifying 115M sites in 32 GiB, and the workload `region-reprice`
- [own-gains](own-gains.md): The gain of each optimization by itself
- [ci-time](ci-time.md): The duration of the builds, tests and linters
- [cost-of-corrections](cost-of-corrections.md): The timing against d7e3101
- [liveness-simulation](liveness-simulation.md): A simulation that never repairs the failed nodes
- [test-harness-races](test-harness-races.md): Failures that the tests caused themselves

## Reviews

- [review-findings](review-findings.md): What the simulator cannot detect
- [final-review-epochs](final-review-epochs.md): The path of an update and of a query
- [review-of-speed-work](review-of-speed-work.md): The correctness of the optimizations
- [review-of-membership](review-of-membership.md): The correctness of joining and resizing
- [library-assumptions-storage](library-assumptions-storage.md): System calls, protobuf and the stored formats
- [test-changes](test-changes.md): Whether each changed fault test is as strict
- [checking-member-changes](checking-member-changes.md): The history checker across member changes and old disks
- [library-assumptions-network](library-assumptions-network.md): Asio, Beast and OpenSSL against their sources, and ThreadSanitizer
- [open-leads](open-leads.md): Which suspected bugs were real

## Bugs

One entry per bug: who found it, how it showed, its cause, its fix, its test and its cost.

- [bug-abandoned-copy-deletes-other-links](bug-abandoned-copy-deletes-other-links.md): The keys of an abandoned copy were deleted by the next one
- [bug-abandoned-paths-fill-short-queue](bug-abandoned-paths-fill-short-queue.md): Abandoned paths still starved others on a busy machine
- [bug-abandoned-paths-starve-others](bug-abandoned-paths-starve-others.md): Long paths without a client starved other paths
- [bug-abandoned-write-sent-to-next-leader](bug-abandoned-write-sent-to-next-leader.md): A disconnected client's write applied after its next write
- [bug-aborted-exports-hold-capacity](bug-aborted-exports-hold-capacity.md): Closed exports made a running one fail
- [bug-aborted-upgrade-spreads-origin](bug-aborted-upgrade-spreads-origin.md): After an aborted upgrade, the next one rejected every checkpoint
- [bug-aggregate-rows-become-links](bug-aggregate-rows-become-links.md): Further rows of aggregates were stored as links
- [bug-anonymous-connections-block-clients](bug-anonymous-connections-block-clients.md): Connections without a token could take all connections of a node
- [bug-backup-and-restore-accept-mismatches](bug-backup-and-restore-accept-mismatches.md): `backup` and `restore` accepted two mismatches
- [bug-backup-before-upgrade-drops-lost-versions](bug-backup-before-upgrade-drops-lost-versions.md): A backup of 0.1.0 nodes dropped the lost versions
- [bug-batches-not-halved](bug-batches-not-halved.md): Clients halved the wrong batches
- [bug-blocked-exit-message](bug-blocked-exit-message.md): A node did not exit while standard error was blocked
- [bug-btrfs-snapshot-is-no-copy](bug-btrfs-snapshot-is-no-copy.md): A node served an old version from a btrfs snapshot
- [bug-bulk-backoff-lost-at-election](bug-bulk-backoff-lost-at-election.md): A new leader forgot the backoff between bulk runs
- [bug-bulk-commit-timer-ends](bug-bulk-commit-timer-ends.md): A bulk run was never committed
- [bug-bulk-memory-overrun](bug-bulk-memory-overrun.md): A bulk run exceeded the memory limit
- [bug-bulk-run-ends-while-puts-await-memory](bug-bulk-run-ends-while-puts-await-memory.md): Bulk runs ended at their idle timeout while the client had rows to send
- [bug-bulk-write-invisible](bug-bulk-write-invisible.md): Reads missed bulk writes that had got status 200
- [bug-ca-replacement-fails-writes](bug-ca-replacement-fails-writes.md): The replacement of the CA lost messages, and an untrusted peer kept receiving
- [bug-cancelled-commit-skips-standby](bug-cancelled-commit-skips-standby.md): A cancelled wait counted as the standby's confirmation
- [bug-census-waits-for-removed-nodes](bug-census-waits-for-removed-nodes.md): A restart waited for nodes whose removal was complete
- [bug-certificate-reload-under-backlog](bug-certificate-reload-under-backlog.md): A new certificate lost messages that were in transit
- [bug-checker-hides-bulk-status](bug-checker-hides-bulk-status.md): The history checker could not see a wrong 200 for a bulk request
- [bug-checker-proxies-cause-timeouts](bug-checker-proxies-cause-timeouts.md): The history checker's proxies caused the timeouts that it reported
- [bug-checkpoint-read-error](bug-checkpoint-read-error.md): One read error disabled an intact checkpoint
- [bug-client-reads-are-local](bug-client-reads-are-local.md): The Python and C++ clients made reads local without being asked
- [bug-clone-replaces-connector](bug-clone-replaces-connector.md): The connector of a physical clone replaced that of the original
- [bug-close-notify-is-no-close](bug-close-notify-is-no-close.md): An abandoned write applied if its client had closed TLS by `close_notify`
- [bug-closed-standard-input](bug-closed-standard-input.md): `import -` hung if its standard input was closed
- [bug-closed-write-after-pause](bug-closed-write-after-pause.md): A write whose client had disconnected applied after its node was paused
- [bug-closed-write-over-tls](bug-closed-write-over-tls.md): A large abandoned write still applied after a pause over TLS
- [bug-colliding-ids-stop-epochs](bug-colliding-ids-stop-epochs.md): Ids that collide in a hash table stopped the epochs
- [bug-color-taken-for-comment](bug-color-taken-for-comment.md): A hexadecimal color was refused as a comment
- [bug-command-gives-up-before-live-endpoint](bug-command-gives-up-before-live-endpoint.md): A command failed although an endpoint could answer
- [bug-commands-ignore-timeout](bug-commands-ignore-timeout.md): Commands waited 30 s for a paused node, whatever `--timeout` was
- [bug-commands-need-majority-for-names](bug-commands-need-majority-for-names.md): Commands could not print site names without a log majority
- [bug-compaction-backlog-exceeds-memory](bug-compaction-backlog-exceeds-memory.md): A pause, an overload or a slow checkpoint took a full node beyond its memory
- [bug-compaction-stalls-raft](bug-compaction-stalls-raft.md): A compaction of the log stalled its Raft thread
- [bug-concurrent-look-alikes](bug-concurrent-look-alikes.md): Two concurrent writes stored look-alike spellings as two sites
- [bug-concurrent-numbered-imports](bug-concurrent-numbered-imports.md): Concurrent imports without link ids overwrote each other
- [bug-concurrent-streams-evict-chunks](bug-concurrent-streams-evict-chunks.md): Concurrent large writes got 503 without a fault
- [bug-connections-exhaust-descriptors](bug-connections-exhaust-descriptors.md): Idle connections ended a node that had few descriptors
- [bug-connector-acts-as-synchronous-standby](bug-connector-acts-as-synchronous-standby.md): The connector stood in for the synchronous standby
- [bug-connector-retries-oversized-write](bug-connector-retries-oversized-write.md): The connector repeated a request that was too large for a node
- [bug-connector-search-path](bug-connector-search-path.md): The connector could run other roles' code
- [bug-console-after-forced-recovery](bug-console-after-forced-recovery.md): The console kept lost answers after a forced recovery
- [bug-console-misleading-details](bug-console-misleading-details.md): The console hid costs on a phone, miscounted imports and restores, and ran unintended queries
- [bug-console-stale-answers](bug-console-stale-answers.md): The console showed another cluster's, another site's or outdated values as current
- [bug-constant-cost-ignores-separator](bug-constant-cost-ignores-separator.md): `--cost` ignored `--decimal-separator`
- [bug-copied-local-cluster-stops-original](bug-copied-local-cluster-stops-original.md): A copy of a grown local cluster stopped its original
- [bug-copies-block-intact-members](bug-copies-block-intact-members.md): Copies of other nodes' directories blocked the restart of intact log members
- [bug-copy-invalidates-own-slot](bug-copy-invalidates-own-slot.md): A copy invalidated its own replication slot
- [bug-copy-lists-original-urls](bug-copy-lists-original-urls.md): A copied local cluster listed the URLs of the original
- [bug-corrupt-read-stops-log](bug-corrupt-read-stops-log.md): Reading a corrupt record stopped the log
- [bug-cost-title-rules-differ](bug-cost-title-rules-differ.md): Files and Python recognized different currencies in a cost title
- [bug-cpp-client-floor-after-forced-recovery](bug-cpp-client-floor-after-forced-recovery.md): The C++ client's floor passed the versions that a forced recovery had lost
- [bug-cpp-client-write-after-restore](bug-cpp-client-write-after-restore.md): The C++ client continued after a restore had lost its writes
- [bug-cpp-client-write-order](bug-cpp-client-write-order.md): The C++ client's failed write could apply after its next write
- [bug-crash-after-forced-recovery](bug-crash-after-forced-recovery.md): A crash after a forced recovery brought the former history back
- [bug-crash-after-move-needs-second-force](bug-crash-after-move-needs-second-force.md): A crash after a move needs a second forced recovery
- [bug-crash-loop-holds-log](bug-crash-loop-holds-log.md): A node in a crash loop was never replaced, and blocked the truncation of the log
- [bug-crash-loop-outlasts-elections](bug-crash-loop-outlasts-elections.md): A log member in a crash loop was never replaced, and an election reset the count of boots
- [bug-crash-while-keeping-checkpoint](bug-crash-while-keeping-checkpoint.md): A crash while a checkpoint was kept left its slot unloadable
- [bug-damage-before-first-election](bug-damage-before-first-election.md): A new cluster never elected a leader after damage to one member's `log/end`
- [bug-damaged-gzip-pipe](bug-damaged-gzip-pipe.md): A damaged gzip pipe stored altered rows
- [bug-damaged-input-equals-valid-input](bug-damaged-input-equals-valid-input.md): Some damaged input equals valid input, and is stored
- [bug-damaged-log-passes-as-new](bug-damaged-log-passes-as-new.md): A log with a damaged first entry passed for that of a new cluster
- [bug-data-directory-entry-not-synced](bug-data-directory-entry-not-synced.md): The entry of an existing data directory was never synced
- [bug-dead-learner-cannot-be-removed](bug-dead-learner-cannot-be-removed.md): A dead learner blocked every later member change
- [bug-dead-node-of-two-blocks-growth](bug-dead-node-of-two-blocks-growth.md): Removing the dead node of two blocked the growth of the log
- [bug-delayed-job-start](bug-delayed-job-start.md): A delayed or repeated job request changed a job wrongly
- [bug-delayed-message-counts-as-restart](bug-delayed-message-counts-as-restart.md): Each delayed message of a former process counted as two restarts
- [bug-deleted-diverged-checkpoint-hides-others](bug-deleted-diverged-checkpoint-hides-others.md): Deleting one diverged checkpoint hid those with higher numbers
- [bug-deposed-leader-delta](bug-deposed-leader-delta.md): A deposed leader stored the delta of its successor's updates
- [bug-descriptor-table-growth](bug-descriptor-table-growth.md): New connections stalled a node for tens of milliseconds
- [bug-directory-sync-failures-ignored](bug-directory-sync-failures-ignored.md): Replicas moved back to a node whose directory syncs failed
- [bug-discarded-history-supersedes-upgrade](bug-discarded-history-supersedes-upgrade.md): A history that 0.1.0 had discarded stopped the upgraded cluster
- [bug-disk-alert-follows-refusal](bug-disk-alert-follows-refusal.md): Writes could be refused without the disk alert firing
- [bug-diverged-log-not-kept](bug-diverged-log-not-kept.md): The log of a replaced history was not always kept
- [bug-documented-update-deletes-kept-links](bug-documented-update-deletes-kept-links.md): The manual's statement deleted a link that the operator had kept
- [bug-drain-ignores-loading-replicas](bug-drain-ignores-loading-replicas.md): A drain directly after a restart was accepted, although it could not fit
- [bug-drain-refused-during-resize](bug-drain-refused-during-resize.md): A drain was refused for memory that it would free
- [bug-early-sighup-ends-node](bug-early-sighup-ends-node.md): A SIGHUP just after the start ended a node
- [bug-election-loses-proven-capacities](bug-election-loses-proven-capacities.md): The removal of a full cluster's leader stalled
- [bug-empty-checkpoint-lacks-tree-link](bug-empty-checkpoint-lacks-tree-link.md): The only checkpoint of a slot was accepted although it lacked a tree link
- [bug-empty-chunked-response-aborts-command](bug-empty-chunked-response-aborts-command.md): An empty chunked response aborted a command
- [bug-empty-site-list-returns-all](bug-empty-site-list-returns-all.md): An empty `site_ids` returned all sites
- [bug-empty-slot-waits-after-upgrade](bug-empty-slot-waits-after-upgrade.md): An empty slot of an earlier release waits for its other replicas
- [bug-epochs-wait-for-dead-nodes](bug-epochs-wait-for-dead-nodes.md): A large epoch waited for timeouts although a node was known to have failed
- [bug-equal-node-cannot-replace-full-node](bug-equal-node-cannot-replace-full-node.md): An equal node could not replace a nearly full one
- [bug-errors-omit-full-log-disks](bug-errors-omit-full-log-disks.md): Errors did not name completely full log disks
- [bug-errors-repeat-secrets](bug-errors-repeat-secrets.md): Error messages repeated tokens and passwords
- [bug-eviction-after-failed-sync](bug-eviction-after-failed-sync.md): A restart after a failed sync could corrupt the log
- [bug-export-blocks-its-name-lookup](bug-export-blocks-its-name-lookup.md): On a full node, an export blocked its own lookup of site names
- [bug-export-fails-in-rolling-restart](bug-export-fails-in-rolling-restart.md): Planned restarts and removals cut off exports
- [bug-export-lacks-error-line](bug-export-lacks-error-line.md): A failed export command left a CSV that `import` accepted
- [bug-export-merges-normal-forms](bug-export-merges-normal-forms.md): Importing an export merged two sites whose names are equal in NFC
- [bug-export-mixed-line-ends](bug-export-mixed-line-ends.md): PostgreSQL refused an HTTP export
- [bug-export-saved-with-crlf](bug-export-saved-with-crlf.md): An export lost its markers when it was saved with CRLF
- [bug-export-truncated-behind-tls-proxy](bug-export-truncated-behind-tls-proxy.md): Behind a proxy, a truncated export looked complete
- [bug-export-truncated-for-http10-client](bug-export-truncated-for-http10-client.md): Behind nginx, a truncated export looked complete to an HTTP/1.0 client
- [bug-expression-index-stops-copy](bug-expression-index-stops-copy.md): An expression index stopped every copy
- [bug-failback-reuses-stale-slot](bug-failback-reuses-stale-slot.md): After a failback the connector used the former primary's old slot
- [bug-failover-takes-two-timeouts](bug-failover-takes-two-timeouts.md): A partial partition or the loss of a zone could cost two timeouts
- [bug-fast-clock-supersedes-recovery](bug-fast-clock-supersedes-recovery.md): A clock that was ahead stops a later forced recovery
- [bug-fast-member-ends-slow-election](bug-fast-member-ends-slow-election.md): A member with a fast disk ended every election of a slower one
- [bug-file-rewritten](bug-file-rewritten.md): A file that was saved during its import lost rows
- [bug-finalization-side-effects](bug-finalization-side-effects.md): A leftover file finalized an upgrade, and a finalization froze a node
- [bug-fixed-role-founder-keeps-one-log-member](bug-fixed-role-founder-keeps-one-log-member.md): A founder with fixed roles kept one log member for life
- [bug-force-elects-other-history](bug-force-elects-other-history.md): A forced recovery elected the log of the other history
- [bug-force-flag-acts-twice-in-one-boot](bug-force-flag-acts-twice-in-one-boot.md): `--force-log-recovery` acted twice in one boot
- [bug-force-flag-reuse-keeps-revision](bug-force-flag-reuse-keeps-revision.md): A second start with `--force-log-recovery` was not recorded in the cluster map
- [bug-force-flag-stays-armed](bug-force-flag-stays-armed.md): A forgotten flag forced a second recovery
- [bug-force-flag-stays-stale](bug-force-flag-stays-stale.md): A start without `--force-log-recovery` did not re-enable the flag
- [bug-force-flag-unrecorded-after-vote](bug-force-flag-unrecorded-after-vote.md): `--force-log-recovery` acted twice if its node stopped right after its vote
- [bug-force-overrides-live-majority](bug-force-overrides-live-majority.md): A forced recovery erased the writes of a running majority
- [bug-force-overwrites-last-checkpoint](bug-force-overwrites-last-checkpoint.md): A forced recovery overwrote the last checkpoint of the former history
- [bug-force-reuses-versions](bug-force-reuses-versions.md): One version named two graphs after a forced recovery
- [bug-foreign-delta-versions-not-lost](bug-foreign-delta-versions-not-lost.md): A recovery did not list the versions of a foreign delta as lost
- [bug-foreign-empty-checkpoint-downloaded](bug-foreign-empty-checkpoint-downloaded.md): An emptied replica downloads the empty checkpoint of another slot
- [bug-foreign-log-segment](bug-foreign-log-segment.md): The log accepted a segment of another member
- [bug-foreign-slot-checkpoint](bug-foreign-slot-checkpoint.md): The checkpoint of another slot made the committed tree wrong
- [bug-forest-in-the-largest-zone](bug-forest-in-the-largest-zone.md): A zone with three larger nodes got every forest replica
- [bug-forest-replica-never-returns](bug-forest-replica-never-returns.md): A returning node never got its forest replica back
- [bug-former-member-renames-current-logs](bug-former-member-renames-current-logs.md): A former or lagging member made the current members rename their logs
- [bug-former-replica-never-asked](bug-former-replica-never-asked.md): A slot stayed unavailable although a former replica had its checkpoint
- [bug-free-pages-block-repair](bug-free-pages-block-repair.md): Free pages blocked a repair
- [bug-frozen-connector-blocks-successor](bug-frozen-connector-blocks-successor.md): A frozen connector blocked its successor and other sources
- [bug-frozen-primary-hangs-connector](bug-frozen-primary-hangs-connector.md): A primary that had stopped responding blocked the connector
- [bug-full-cluster-cannot-split](bug-full-cluster-cannot-split.md): Added nodes may not end `memory_full` (open)
- [bug-full-disk-reply-queue-memory](bug-full-disk-reply-queue-memory.md): Name lookups exhausted the leader's memory while its disk was full
- [bug-full-log-blocks-truncation](bug-full-log-blocks-truncation.md): A full log prevented the checkpoints and replacements that would free it
- [bug-full-shard-refuses-batch](bug-full-shard-refuses-batch.md): A full shard node refused a default batch of deletes
- [bug-generated-column-of-child-table](bug-generated-column-of-child-table.md): A generated column of an inheritance child was not refused
- [bug-grouped-ids-get-wrong-remedy](bug-grouped-ids-get-wrong-remedy.md): The remedy for quoted, space-grouped ids stored them as names
- [bug-grouped-ids-taken-for-name-marker](bug-grouped-ids-taken-for-name-marker.md): Quoted ids with thousands commas were taken for an export's marker
- [bug-grown-copy-stops-original](bug-grown-copy-stops-original.md): A node that joins the copy of a local cluster stops the original
- [bug-half-transaction-visible](bug-half-transaction-visible.md): Half of a transaction that attached a partition was visible
- [bug-healthy-after-failure](bug-healthy-after-failure.md): `healthy` and `settled` were true with a dead replica
- [bug-healthy-after-report-timeout](bug-healthy-after-report-timeout.md): The status was healthy although it listed a replica as unreachable
- [bug-healthz-false-alarms](bug-healthz-false-alarms.md): `/healthz` failed at all nodes of a cluster that served
- [bug-host-lookup-ends-early](bug-host-lookup-ends-early.md): A node divided by zero while it resolved a peer's name
- [bug-host-name-reads-as-time](bug-host-name-reads-as-time.md): A backup to `nas01:30` wrote a local directory
- [bug-hub-peer-count](bug-hub-peer-count.md): The hubs of 1,000 nodes exceeded their peer limits
- [bug-hung-leader-stays-beside-hung-read](bug-hung-leader-stays-beside-hung-read.md): A leader whose write hung stayed if a read hung on a follower
- [bug-hung-name-lookup-blocks-command](bug-hung-name-lookup-blocks-command.md): A name server that did not answer blocked every command
- [bug-idle-cluster-refuses-puts-after-deletes](bug-idle-cluster-refuses-puts-after-deletes.md): A full cluster refused puts after 40% of its links were deleted (open)
- [bug-idle-node-is-no-relay](bug-idle-node-is-no-relay.md): A node that reached both sides of a partition was never tried as a relay
- [bug-idle-node-refuses-large-write](bug-idle-node-refuses-large-write.md): An idle node refused a write as large as its previous ones
- [bug-idle-session-outlives-timeout](bug-idle-session-outlives-timeout.md): An idle session outlived its timeout under leader changes
- [bug-ids-rounded-by-printf](bug-ids-rounded-by-printf.md): Ids that `%g` had rounded were merged
- [bug-import-calls-lost-rows-stored](bug-import-calls-lost-rows-stored.md): An import called rows stored that a forced recovery had lost
- [bug-import-exit-status](bug-import-exit-status.md): The exit status of an import invited a second application, or hid a signal
- [bug-import-session-expires](bug-import-session-expires.md): An import's session expired before its first write
- [bug-import-waits-for-unrequested-checkpoint](bug-import-waits-for-unrequested-checkpoint.md): An import waited for a checkpoint that nothing requested
- [bug-init-founds-second-cluster-at-member](bug-init-founds-second-cluster-at-member.md): `cluster init` founded a second cluster at an emptied member
- [bug-input-rules-overreach](bug-input-rules-overreach.md): New input rules misread or refused other files
- [bug-job-key-changed-by-grouped-ids](bug-job-key-changed-by-grouped-ids.md): A job of d7e3101 was not found if its ids had thousands separators
- [bug-key-lookups-exhaust-connections](bug-key-lookups-exhaust-connections.md): The connector's lookups in other databases used up the server's connections
- [bug-labelled-title-taken-for-row](bug-labelled-title-taken-for-row.md): A title line with labels was refused as a row
- [bug-lagging-log-discards-checkpoints](bug-lagging-log-discards-checkpoints.md): A recovery from a lagging log discarded later checkpoints
- [bug-lagging-shard](bug-lagging-shard.md): A shard that lagged never caught up, and was reported as serving
- [bug-large-cluster-partial-partition](bug-large-cluster-partial-partition.md): Above 64 nodes, a partition of the cells stopped all writes
- [bug-large-delta-election-livelock](bug-large-delta-election-livelock.md): One large request caused endless elections on slow links
- [bug-large-write-exceeds-memory](bug-large-write-exceeds-memory.md): One accepted write took every replica beyond its memory, again at each start
- [bug-larger-node-stops-forest-replicas](bug-larger-node-stops-forest-replicas.md): A forest node with more memory stopped the other replicas
- [bug-leader-changes-block-replacement](bug-leader-changes-block-replacement.md): Each new leader restarted the replacement timeout
- [bug-listable-directories-and-terminal-controls](bug-listable-directories-and-terminal-controls.md): Other users could list data directories, and site names could control a terminal
- [bug-literal-quote-after-tab](bug-literal-quote-after-tab.md): Two valid files with a quote after a tab were refused
- [bug-logged-urls-not-replaced](bug-logged-urls-not-replaced.md): A second change of the base port listed the previous URLs
- [bug-lookups-block-member-change](bug-lookups-block-member-change.md): Frequent commands kept a dead log member from being replaced
- [bug-lost-response-leaves-snapshot](bug-lost-response-leaves-snapshot.md): A repeated creation left a second snapshot
- [bug-lost-transaction-links-return](bug-lost-transaction-links-return.md): Links of lost transactions survived a restore or a recovery of the cluster
- [bug-lost-transactions-keep-links](bug-lost-transactions-keep-links.md): A copy kept the links of transactions that the database had lost
- [bug-many-slots-stall-leader](bug-many-slots-stall-leader.md): With 4,096 slots an idle cluster held elections
- [bug-mapped-link-ids-collide](bug-mapped-link-ids-collide.md): Links of two sources got one id
- [bug-mapping-limit](bug-mapping-limit.md): A node with 128 GiB of arrays ran out of mappings
- [bug-medium-paths-refused](bug-medium-paths-refused.md): Paths of 257 to 4,096 links got 429 under moderate load
- [bug-memory-alert-follows-refusal](bug-memory-alert-follows-refusal.md): Puts could be refused without the memory alert firing
- [bug-memory-full-lapses-at-election](bug-memory-full-lapses-at-election.md): Each new leader accepted puts while a node was full
- [bug-merge-waits-for-absent-member](bug-merge-waits-for-absent-member.md): A merge among slots waited for a member that never started it
- [bug-misread-rows](bug-misread-rows.md): Rows were misread, dropped or invented with exit status 0
- [bug-mistyped-site-titles-of-edges](bug-mistyped-site-titles-of-edges.md): Python stored the nodes of edges whose site titles were mistyped
- [bug-mixed-log-survives-upgrade](bug-mixed-log-survives-upgrade.md): A log with discarded entries was trusted once d7e3101 had appended to it
- [bug-mixed-units-under-unit-name](bug-mixed-units-under-unit-name.md): Costs in mixed units were stored if the column's title was `unit_name`
- [bug-move-gives-memory-full](bug-move-gives-memory-full.md): An import that outgrew a small forest node exceeded its limit and got `memory_full`
- [bug-name-lookup-ends-watch-or-delays-reply](bug-name-lookup-ends-watch-or-delays-reply.md): A name lookup ended a watch early, or delayed a reply beyond 6 s
- [bug-name-readers-depose-leader](bug-name-readers-depose-leader.md): Readers of all site names slowed writes and deposed the leader
- [bug-named-job-skips-next-file](bug-named-job-skips-next-file.md): A job skipped rows that it had not stored
- [bug-names-accepted-during-restore](bug-names-accepted-during-restore.md): Name requests bypassed the refusal during a restore
- [bug-names-reveal-write-before-epoch](bug-names-reveal-write-before-epoch.md): Site names and refusals revealed writes before their epoch
- [bug-names-stored-without-updates](bug-names-stored-without-updates.md): An interrupted write stored its names without its updates
- [bug-no-ops-refused-after-restart](bug-no-ops-refused-after-restart.md): `/v1/no-ops` refused retained versions after a restart
- [bug-node-above-limit-proves-capacity](bug-node-above-limit-proves-capacity.md): A node above its memory limit counted as proven capacity
- [bug-node-list-ignores-stalled-shard](bug-node-list-ignores-stalled-shard.md): The node list shows a node with a stalled shard service as healthy
- [bug-offset-precedes-pending-write](bug-offset-precedes-pending-write.md): A source's offset was returned before two kinds of write were visible
- [bug-old-backup-command-skips-gap](bug-old-backup-command-skips-gap.md): The `backup` of d7e3101 lost updates after a version gap
- [bug-old-copy-starts-second-history](bug-old-copy-starts-second-history.md): A copy from before the growth started a second history
- [bug-old-disk-during-member-change](bug-old-disk-during-member-change.md): One old disk during a member change lost a write
- [bug-overload-times-out-writes](bug-overload-times-out-writes.md): Accepted writes got 504 in an overload
- [bug-finalization-precedes-epoch](bug-finalization-precedes-epoch.md): The protocol version rose before the epoch of a new leader's inherited writes
- [bug-open-seeds](bug-open-seeds.md): Simulator seeds in which the cluster did not recover from a second forced recovery
- [bug-open-source-hangs-at-exit](bug-open-source-hangs-at-exit.md): A Python program with an open source never exited
- [bug-ordinary-files-refused](bug-ordinary-files-refused.md): Comments and the name `Nan` were refused, and two errors named the wrong option
- [bug-ordinary-rows-refused](bug-ordinary-rows-refused.md): Two kinds of ordinary rows were refused
- [bug-other-delimiter-in-name](bug-other-delimiter-in-name.md): Trailing semicolons became part of a name
- [bug-package-example-collides](bug-package-example-collides.md): The test of the package example failed by chance
- [bug-padded-header-hides-row-names](bug-padded-header-hides-row-names.md): A header with trailing spaces disabled the check for row names
- [bug-padding-taken-for-empty-field](bug-padding-taken-for-empty-field.md): The padding of a text table was taken for an empty field
- [bug-partial-snapshot-discarded](bug-partial-snapshot-discarded.md): A large log snapshot never installed over a lossy link
- [bug-paused-hub-repeats-drain](bug-paused-hub-repeats-drain.md): A delayed drain undid its cancellation
- [bug-paused-node-loses-forest](bug-paused-node-loses-forest.md): A paused node of a full cluster did not get its forest replica back
- [bug-paused-node-supersedes-recovery](bug-paused-node-supersedes-recovery.md): A paused node stopped the cluster after a forced recovery
- [bug-peak-memory-of-parent](bug-peak-memory-of-parent.md): The peak memory in the status was that of the parent process
- [bug-pending-detach-adds-links](bug-pending-detach-adds-links.md): Rows of a partly detached partition became links
- [bug-pipelined-closed-write](bug-pipelined-closed-write.md): An abandoned write applied late if it was pipelined behind a large request
- [bug-pipes-and-atomic-reruns](bug-pipes-and-atomic-reruns.md): Three inputs of `import` took the wrong path
- [bug-plan-hides-loss-in-member-change](bug-plan-hides-loss-in-member-change.md): A recovery plan showed no loss after a member change
- [bug-plan-ignores-earlier-recovery](bug-plan-ignores-earlier-recovery.md): The plan showed no loss for a log that an earlier recovery had discarded
- [bug-plan-refuses-log-without-delta](bug-plan-refuses-log-without-delta.md): A recovery refused a log that had every write, but not the last delta
- [bug-planned-cluster-refuses-burst](bug-planned-cluster-refuses-burst.md): A cluster of the planned size refused the planned burst
- [bug-planned-transfer-unknown-outcome](bug-planned-transfer-unknown-outcome.md): A transfer of the leadership gave writes an unknown outcome
- [bug-previous-release-finishes-recovery](bug-previous-release-finishes-recovery.md): Release 0.2.0 finished an interrupted recovery that it could not apply
- [bug-promises-contradict](bug-promises-contradict.md): Twelve statements of the documents contradicted others
- [bug-proxy-json-error-not-retried](bug-proxy-json-error-not-retried.md): The commands took a proxy's JSON error for a node's
- [bug-put-links-skips-lost-rows](bug-put-links-skips-lost-rows.md): `put_links` succeeded although a forced recovery had lost some of its rows
- [bug-puts-outrun-memory](bug-puts-outrun-memory.md): Stored puts outran the memory, and ended a node at every start
- [bug-python-callback-hang](bug-python-callback-hang.md): A callback could stop a batch writer for good
- [bug-python-checks-too-narrow](bug-python-checks-too-narrow.md): Python stored a delete, mixed units and widened floats
- [bug-python-converted-values](bug-python-converted-values.md): Edge keys were stored as costs, and float32 costs with more digits
- [bug-python-error-repeats-token-file](bug-python-error-repeats-token-file.md): Python's error for a missing token file repeated its value
- [bug-python-guesses-table-texts](bug-python-guesses-table-texts.md): Python stored ambiguous texts of a table
- [bug-python-ignored-fields](bug-python-ignored-fields.md): The Python client ignored a field, or took another in its place
- [bug-python-ignores-row-damage](bug-python-ignores-row-damage.md): Python stored rows that the CSV reader refuses
- [bug-python-leaked-locks](bug-python-leaked-locks.md): Ctrl-C deadlocked a batch writer on Python 3.14
- [bug-python-leaks-sessions](bug-python-leaks-sessions.md): Python leaked a session for each write that could not close an abandoned one
- [bug-python-mapping-disables-checks](bug-python-mapping-disables-checks.md): Python stored mixed currencies if the cost was mapped
- [bug-python-names-need-majority](bug-python-names-need-majority.md): A large local read with names needed the log's majority
- [bug-python-node-selection](bug-python-node-selection.md): The Python client failed although one of its endpoints could answer
- [bug-python-order-waits-for-callbacks](bug-python-order-waits-for-callbacks.md): The Python client's write order depended on callbacks
- [bug-python-read-after-forced-recovery](bug-python-read-after-forced-recovery.md): The default Python client did not notice that a forced recovery lost its write
- [bug-python-read-after-restore](bug-python-read-after-restore.md): The default Python client did not notice that a restore lost its write
- [bug-python-refuses-ordinary-rows](bug-python-refuses-ordinary-rows.md): Python refused ordinary rows
- [bug-python-refuses-typed-values](bug-python-refuses-typed-values.md): Python applied the rules of tables to a program's own values
- [bug-python-refuses-unambiguous-inputs](bug-python-refuses-unambiguous-inputs.md): Python refused three inputs that d7e3101 stored
- [bug-python-rules-depend-on-container](bug-python-rules-depend-on-container.md): Python's input rules depended on the container of the rows
- [bug-python-split-costs-and-short-rows](bug-python-split-costs-and-short-rows.md): Python stored split costs and short rows that `import` refuses
- [bug-python-symbol-title](bug-python-symbol-title.md): Python stored the column `cost %` instead of `weight`
- [bug-python-write-errors](bug-python-write-errors.md): Errors of Python writes misstated what was stored
- [bug-python-write-order](bug-python-write-order.md): An earlier write of the Python client overwrote a later one
- [bug-queued-write-ignores-close-notify](bug-queued-write-ignores-close-notify.md): A queued write applied although its client had sent `close_notify` during a pause
- [bug-quoted-cost-splits-site](bug-quoted-cost-splits-site.md): `--literal-names` with quoted costs stored a name in NFD as a second site
- [bug-read-gets-410-after-forced-recovery](bug-read-gets-410-after-forced-recovery.md): A read without `min_version` got `410` after a forced recovery during a bulk run
- [bug-read-token-stops-connector](bug-read-token-stops-connector.md): A connector with the read token stopped the running one
- [bug-readers-with-own-rules](bug-readers-with-own-rules.md): `diff` and Python misread input that `import` reads or refuses
- [bug-reads-exceed-memory-of-full-node](bug-reads-exceed-memory-of-full-node.md): Reads beside an overload took a nearly full node beyond its memory
- [bug-reads-wait-before-finalization](bug-reads-wait-before-finalization.md): Before the finalization, a leader change makes reads wait for the backlog (open)
- [bug-rebuild-after-growth-loses-slots](bug-rebuild-after-growth-loses-slots.md): A rebuild after a growth lost slots
- [bug-rebuild-waits-for-dead-source](bug-rebuild-waits-for-dead-source.md): A recomputation of the forest waited for a dead node once per slot
- [bug-recomputed-forest-holds-log](bug-recomputed-forest-holds-log.md): The log was never truncated after the forest was recomputed in an idle cluster
- [bug-recopy-never-ends](bug-recopy-never-ends.md): A long --recopy was repeated for ever
- [bug-recovery-blocks-previous-release](bug-recovery-blocks-previous-release.md): Release 0.2.0 does not serve after a recovery that recomputes the tree
- [bug-recovery-cannot-load-checkpoint](bug-recovery-cannot-load-checkpoint.md): A recovered cluster could not load the checkpoint that its plan relied on
- [bug-recovery-discards-checkpoints](bug-recovery-discards-checkpoints.md): A recovery from a damaged log discarded intact checkpoints
- [bug-recovery-keeps-uncommitted-offset](bug-recovery-keeps-uncommitted-offset.md): A recovery from checkpoints kept the offset of an uncommitted write
- [bug-recovery-leaves-endless-drain](bug-recovery-leaves-endless-drain.md): A drain never ended after a recovery
- [bug-recovery-overloads-survivor](bug-recovery-overloads-survivor.md): A recovery gave the forest to a survivor that could not hold it
- [bug-recovery-prefers-uncommitted-log](bug-recovery-prefers-uncommitted-log.md): A recovery preferred a deposed leader's uncommitted entries to later checkpoints
- [bug-recovery-reuses-future-versions](bug-recovery-reuses-future-versions.md): Two recoveries reused versions that were ahead of the clock
- [bug-recreated-slot-skips-changes](bug-recreated-slot-skips-changes.md): A slot that was created after a failover made the connector skip changes
- [bug-refused-request-applied](bug-refused-request-applied.md): A request got 503 and took effect
- [bug-refused-snapshot-change-applied](bug-refused-snapshot-change-applied.md): A renewal or release of a snapshot got 503 and took effect
- [bug-refused-votes-block-election](bug-refused-votes-block-election.md): With many sessions, a short loss of the majority left the log without a leader
- [bug-release-ends-other-snapshot](bug-release-ends-other-snapshot.md): A release without an id ended another client's snapshot
- [bug-remount-after-failed-sync](bug-remount-after-failed-sync.md): The remedy for a failed sync omitted the remount
- [bug-removal-beside-dead-node](bug-removal-beside-dead-node.md): A removal left two running nodes
- [bug-removal-confirmations-lost](bug-removal-confirmations-lost.md): An election after a removal discarded its confirmations
- [bug-removal-wait-loses-endpoint](bug-removal-wait-loses-endpoint.md): `nodes remove --wait` failed after it had removed its endpoint
- [bug-removal-waits-for-full-substitute](bug-removal-waits-for-full-substitute.md): The removal of a dead node never ended if its substitute was nearly full
- [bug-removed-disk-counts-as-image](bug-removed-disk-counts-as-image.md): A removed node's disk and one disk image can lose a write
- [bug-removed-node-starts-again](bug-removed-node-starts-again.md): A removed node could start again
- [bug-renamed-checkpoints-of-continuing-history](bug-renamed-checkpoints-of-continuing-history.md): The continuing history lost all replicas of its slots
- [bug-renamed-partition-loses-links](bug-renamed-partition-loses-links.md): A partition that was renamed during a copy lost its links
- [bug-repeated-plan-chooses-old-log](bug-repeated-plan-chooses-old-log.md): A repeated recovery plan found no checkpoint of a slot
- [bug-repeated-remove-by-address-fails](bug-repeated-remove-by-address-fails.md): A repeated removal by address failed
- [bug-replaced-copy-keeps-sessions](bug-replaced-copy-keeps-sessions.md): A replaced connector kept the sessions of its copy
- [bug-replicas-in-one-zone](bug-replicas-in-one-zone.md): All replicas of a set could end up in one zone
- [bug-reply-reveals-write-before-epoch](bug-reply-reveals-write-before-epoch.md): Replies revealed writes before their epoch, or made all reads wait
- [bug-repriced-boundary-defeats-index](bug-repriced-boundary-defeats-index.md): One repricing of a boundary made every search there read all links
- [bug-reprices-delay-puts](bug-reprices-delay-puts.md): Deletes and reprices used up the limit on pending puts
- [bug-reprices-exceed-memory](bug-reprices-exceed-memory.md): Reprices took a full node beyond its memory limit, again at each start
- [bug-reprices-exceed-shard-memory](bug-reprices-exceed-shard-memory.md): Reprices took a full shard node beyond its memory limit
- [bug-request-bodies-exceed-memory](bug-request-bodies-exceed-memory.md): Many large requests at once took a node beyond its memory limit
- [bug-request-exceeds-memory](bug-request-exceeds-memory.md): One request took a small node beyond its memory limit
- [bug-request-parsing-exceeds-memory](bug-request-parsing-exceeds-memory.md): Parsing a request took a node beyond its memory limit
- [bug-requests-beside-stalled-roles](bug-requests-beside-stalled-roles.md): Writes and the status ignored two kinds of outage
- [bug-rerouted-trunks-defeat-index](bug-rerouted-trunks-defeat-index.md): Links between two intervals of one fragment defeated the index
- [bug-resize-cancelled-without-failure](bug-resize-cancelled-without-failure.md): A wait of 5 s cancelled a slot split, which started again at once
- [bug-resize-fills-log-disk](bug-resize-fills-log-disk.md): A slot split filled the log's disk
- [bug-restart-count-discards-log](bug-restart-count-discards-log.md): 256 restarts made every member discard its log
- [bug-restart-postpones-bulk-checkpoint](bug-restart-postpones-bulk-checkpoint.md): An import waited between two bulk runs for checkpoints that were no longer due
- [bug-restart-with-member-down](bug-restart-with-member-down.md): With one of three members down, the restart of a second stops writes
- [bug-restarted-cell-stalls-writes](bug-restarted-cell-stalls-writes.md): A coordinator that restarted beside a dead leader stalled large writes
- [bug-restore-after-force-refused](bug-restore-after-force-refused.md): A cluster without writes refuses a restore after a forced recovery
- [bug-restore-exceeds-small-memory-limit](bug-restore-exceeds-small-memory-limit.md): A restore took a very small node beyond its memory limit
- [bug-restore-holds-replaced-links](bug-restore-holds-replaced-links.md): A backup from after a reload did not fit into an equal cluster
- [bug-restore-names-no-memory-remedy](bug-restore-names-no-memory-remedy.md): A restore that ran out of memory named no remedy
- [bug-restore-needs-more-memory](bug-restore-needs-more-memory.md): The backup of a full cluster did not fit into an equal one
- [bug-restore-returns-early](bug-restore-returns-early.md): A restore ended before the cluster was available
- [bug-resumed-leader-supersedes-recovery](bug-resumed-leader-supersedes-recovery.md): A resumed leader supersedes a recovered cluster
- [bug-resumed-restore-hangs](bug-resumed-restore-hangs.md): A resumed restore took quadratic time
- [bug-resumed-restore-needs-more-memory](bug-resumed-restore-needs-more-memory.md): A resumed restore did not fit where an uninterrupted one did
- [bug-retained-log-stalls-import](bug-retained-log-stalls-import.md): The retained log stalled imports and grew in memory
- [bug-returned-node-keeps-discarded-links](bug-returned-node-keeps-discarded-links.md): A node that had returned under 0.1.0 kept the discarded links
- [bug-reused-sequence-drops-names](bug-reused-sequence-drops-names.md): A reused sequence got 200 without its site names being stored
- [bug-role-exchange-deadlock](bug-role-exchange-deadlock.md): Two nodes that exchanged roles waited for each other's memory
- [bug-role-exchange-leaves-two-replicas](bug-role-exchange-leaves-two-replicas.md): An exchange of roles could leave the forest with two replicas
- [bug-role-state-serving-without-replicas](bug-role-state-serving-without-replicas.md): Without a leader, `/metrics` called an unloaded shard role serving
- [bug-rollback-after-interrupted-copy](bug-rollback-after-interrupted-copy.md): Release 0.2.0 misread the remains of an interrupted copy
- [bug-row-names-and-trailing-delimiters](bug-row-names-and-trailing-delimiters.md): The check for row names missed pandas' tables, and refused clean files
- [bug-repairable-damage-forces-checkpoints](bug-repairable-damage-forces-checkpoints.md): A leader demanded all checkpoints for damage that its peers could repair
- [bug-row-names-with-gaps](bug-row-names-with-gaps.md): Tables with row names were stored shifted if they had a gap, or had lost their indent
- [bug-scrub-misses-last-marker](bug-scrub-misses-last-marker.md): The scrub missed the last sync marker of a closed segment
- [bug-second-substitute-delays-repair](bug-second-substitute-delays-repair.md): A substitute that had loaded waited for a second one
- [bug-second-word-fills-empty-cell](bug-second-word-fills-empty-cell.md): The second word of a name was taken for an empty cell
- [bug-seeds-of-two-clusters](bug-seeds-of-two-clusters.md): Seeds of two clusters misled a joining node
- [bug-self-loops-block-rebuild](bug-self-loops-block-rebuild.md): Self-loops kept a forest node from recomputing the tree
- [bug-separated-cells](bug-separated-cells.md): No epoch committed while the forest nodes could not reach each other
- [bug-sequential-hub-probes](bug-sequential-hub-probes.md): Requests failed for 25 s after most forest nodes of a large cluster had died
- [bug-sequential-writer-refused](bug-sequential-writer-refused.md): A client with one request at a time got 429
- [bug-serial-name-lookups](bug-serial-name-lookups.md): Commands sent one request per 150 site names
- [bug-session-renewal-stops-after-error](bug-session-renewal-stops-after-error.md): One error ended the renewal of a session
- [bug-session-retries-after-lost-requests](bug-session-retries-after-lost-requests.md): Clients retried until their timeout after a forced recovery had lost requests of their session
- [bug-shared-column-stops-copy](bug-shared-column-stops-copy.md): A column that supplied two fields stopped every copy
- [bug-shifted-row](bug-shifted-row.md): A row with one extra field was stored if its last field was empty
- [bug-shrinking-log-keeps-dead-member](bug-shrinking-log-keeps-dead-member.md): A shrinking log kept a dead member
- [bug-signal-hides-superseded-import](bug-signal-hides-superseded-import.md): A superseded import advised an unconditional rerun after a signal
- [bug-silent-removal-blocks-replacement](bug-silent-removal-blocks-replacement.md): The removal of a dead node blocked the replacement of a log member
- [bug-silent-replicas-abstain](bug-silent-replicas-abstain.md): Two correct replicas that were down lost to a wrong one
- [bug-simulator-misses-commits-of-returned-nodes](bug-simulator-misses-commits-of-returned-nodes.md): The simulator's model missed the commits that returned nodes delivered
- [bug-single-slot-write-exceeds-memory](bug-single-slot-write-exceeds-memory.md): One write to a single slot took its replicas beyond their memory
- [bug-site-names-and-ids](bug-site-names-and-ids.md): Each interface had its own rule for a site's name or id
- [bug-sixth-node-never-settles](bug-sixth-node-never-settles.md): A sixth node left the cluster unsettled for good
- [bug-size-flags-refuse-fractions](bug-size-flags-refuse-fractions.md): Size flags refused the sizes that `plan` prints
- [bug-size-refusals-end-import](bug-size-refusals-end-import.md): Clients gave up on refusals for memory that they could have passed
- [bug-skewed-puts-exceed-memory](bug-skewed-puts-exceed-memory.md): Puts of a few slots took those slots' nodes beyond their memory
- [bug-slot-behind-small-history](bug-slot-behind-small-history.md): A slot reloaded without end behind a small history
- [bug-slot-load-never-ends](bug-slot-load-never-ends.md): A slot's load never ended under steady writes
- [bug-slot-replay-exceeds-memory](bug-slot-replay-exceeds-memory.md): A slot split replayed the log without a memory bound
- [bug-slot-with-two-replicas](bug-slot-with-two-replicas.md): The log was truncated behind two copies of a slot
- [bug-slow-clock-hides-commit](bug-slow-clock-hides-commit.md): A clock that is behind hides a commit after a forced recovery
- [bug-slow-link-never-completes](bug-slow-link-never-completes.md): Over a slow link, a command failed at every attempt
- [bug-slow-link-timeouts](bug-slow-link-timeouts.md): A large message on a slow link was taken for a failed peer
- [bug-slow-node-blocks-status](bug-slow-node-blocks-status.md): One slow link made the status and the node list fail
- [bug-slots-return-to-stalled-node](bug-slots-return-to-stalled-node.md): Slots returned to a node that was still stalled
- [bug-slow-replica-holds-log](bug-slow-replica-holds-log.md): A slow replica held the log, and a slow link never finished a load
- [bug-slow-search-for-reachable-peer](bug-slow-search-for-reachable-peer.md): A partial partition of most forest nodes stopped requests for minutes
- [bug-slow-source-blocks-repair](bug-slow-source-blocks-repair.md): A download stayed with a slow source although a fast one had the file
- [bug-slow-vote-blocks-election](bug-slow-vote-blocks-election.md): No election completed if it needed a voter with a very slow disk
- [bug-small-nodes-and-default-requests](bug-small-nodes-and-default-requests.md): Five defects of nodes with too little memory
- [bug-small-survivor-keeps-forest-role](bug-small-survivor-keeps-forest-role.md): A small survivor could not give up the forest role of a recovery
- [bug-snapshot-export-needs-majority](bug-snapshot-export-needs-majority.md): Commands needed the majority to export a snapshot with site names
- [bug-snapshots-lost-in-node-replacement](bug-snapshots-lost-in-node-replacement.md): Replacing the forest nodes lost live snapshots
- [bug-source-skips-refused-records](bug-source-skips-refused-records.md): A source writer continued after a call that had raised
- [bug-source-write-overtakes-failed-write](bug-source-write-overtakes-failed-write.md): A failed write applied after the same client's later write to a source
- [bug-space-delimiter-shifts-columns](bug-space-delimiter-shifts-columns.md): The detected space delimiter shifted columns
- [bug-space-delimiter-splits-titles](bug-space-delimiter-splits-titles.md): Titles of two words truncated site names
- [bug-spare-cluster-hides-lost-links](bug-spare-cluster-hides-lost-links.md): A return from a spare cluster kept the links of lost transactions
- [bug-spreadsheet-labels-become-sites](bug-spreadsheet-labels-become-sites.md): A spreadsheet's labels were stored as sites
- [bug-stale-history-supersedes-real](bug-stale-history-supersedes-real.md): A stale history stopped the real one, or both stopped
- [bug-stale-read-on-slow-link](bug-stale-read-on-slow-link.md): A read behind a slow link was stale in a healthy cluster
- [bug-stalled-backup-overwrites-backup](bug-stalled-backup-overwrites-backup.md): A stalled backup overwrote a finished one
- [bug-stalled-leader-disk-blocks-writes](bug-stalled-leader-disk-blocks-writes.md): A leader whose disk hung stopped all writes
- [bug-stalled-log-reader](bug-stalled-log-reader.md): A stalled reader of standard error stopped the node
- [bug-stalled-majority-accepts-writes](bug-stalled-majority-accepts-writes.md): A log whose majority had hung disks still accepted writes
- [bug-stalled-member-counts](bug-stalled-member-counts.md): A member with a hung or full disk counted toward majorities that need a sync
- [bug-stalled-pipe-signal](bug-stalled-pipe-signal.md): An import ignored signals
- [bug-stalled-replica-not-replaced](bug-stalled-replica-not-replaced.md): A replica that answered but made no progress held the log for good
- [bug-stalled-small-node-blocks-puts](bug-stalled-small-node-blocks-puts.md): A small forest node that reported without progress blocked the puts
- [bug-stalled-source-blocks-download](bug-stalled-source-blocks-download.md): A download waited forever for a stalled disk
- [bug-stalled-watch-delays-exit](bug-stalled-watch-delays-exit.md): A watch whose client did not read delayed a planned exit
- [bug-standby-ends-connector](bug-standby-ends-connector.md): A switchover ended a connector with a tree table
- [bug-starved-node-keeps-jobs-until-finalization](bug-starved-node-keeps-jobs-until-finalization.md): A starved node kept its jobs until the upgrade was finalized
- [bug-status-omits-refusals](bug-status-omits-refusals.md): The status was healthy and listed no problem while requests were refused
- [bug-status-returns-lost-version](bug-status-returns-lost-version.md): `/healthz` and `/v1/status` returned a lost version
- [bug-status-version-decrease](bug-status-version-decrease.md): A replaced leader reported an older version
- [bug-stored-look-alike](bug-stored-look-alike.md): A plain spelling after a stored typographic variant became a second site
- [bug-stored-name-too-long-in-nfc](bug-stored-name-too-long-in-nfc.md): A stored name that exceeds 255 bytes in NFC was refused in writes
- [bug-stored-removal-never-confirmed](bug-stored-removal-never-confirmed.md): A node that had stored its removal could not confirm it later
- [bug-superseded-import-advises-rerun](bug-superseded-import-advises-rerun.md): A superseded import advised a rerun that applied all rows again
- [bug-swapped-table-loses-changes](bug-swapped-table-loses-changes.md): The connector dropped all changes of a table that was swapped back
- [bug-synchronous-failover-keeps-link](bug-synchronous-failover-keeps-link.md): The connector stored a transaction that the synchronous standby lacked
- [bug-tab-before-quote](bug-tab-before-quote.md): Quotes after a tab became part of a name
- [bug-test-ports-overlap](bug-test-ports-overlap.md): Two clusters of one test could get the same ports
- [bug-thousands-separator-misread](bug-thousands-separator-misread.md): `950` and `1.251` between commas were read as 950 and 1.251
- [bug-tls-burst-evicts-clients](bug-tls-burst-evicts-clients.md): A burst of clients with tokens was evicted
- [bug-tls-limit-delays-health-checks](bug-tls-limit-delays-health-checks.md): The limit of anonymous TLS connections delayed health checks, and took repeated bursts for a flood
- [bug-tls-limit-evicts-verified-clients](bug-tls-limit-evicts-verified-clients.md): Idle connections kept the Python client out of the nodes that it had discovered
- [bug-transfer-exit-before-redirects](bug-transfer-exit-before-redirects.md): A stopping leader exited before the last writes arrived
- [bug-transfer-on-slow-disks](bug-transfer-on-slow-disks.md): A leadership transfer never completed under load on slow disks
- [bug-transfer-to-stopping-node](bug-transfer-to-stopping-node.md): The leadership went to a node that was about to exit
- [bug-tree-table-checked-late](bug-tree-table-checked-late.md): A refused connector stopped the working one
- [bug-tree-table-empty-after-type-change](bug-tree-table-empty-after-type-change.md): The tree table was empty after a key changed its type
- [bug-tree-table-null-keys](bug-tree-table-null-keys.md): The tree table kept NULL keys
- [bug-truncated-pipe](bug-truncated-pipe.md): A pipe that ended inside its last cost stored the first digits
- [bug-truncation-exhausts-descriptors](bug-truncation-exhausts-descriptors.md): A large truncation ended the node at the descriptor limit
- [bug-two-generations-acknowledge-writes](bug-two-generations-acknowledge-writes.md): A recovery during a partition left two clusters that acknowledged writes
- [bug-unbounded-parser-work](bug-unbounded-parser-work.md): Small requests took minutes or gigabytes to parse
- [bug-unclear-errors-at-older-nodes](bug-unclear-errors-at-older-nodes.md): The clients did not say that a node was older than they are
- [bug-unconvertible-byte-stops-connector](bug-unconvertible-byte-stops-connector.md): A byte in an unused column stopped the connector
- [bug-unfinished-restore-is-served](bug-unfinished-restore-is-served.md): A recovery served an unfinished restore
- [bug-unreadable-file-at-start](bug-unreadable-file-at-start.md): One unreadable file ended a node at every start
- [bug-unusable-resume-token](bug-unusable-resume-token.md): A resume token was stranded, void or never deposited
- [bug-unused-flag-column-refused](bug-unused-flag-column-refused.md): An unused `active` column from R or SQL was refused
- [bug-upgrade-revives-discarded-history](bug-upgrade-revives-discarded-history.md): An upgrade revived checkpoints that a forced recovery had discarded
- [bug-upgrade-revives-discarded-log](bug-upgrade-revives-discarded-log.md): After an upgrade, a log that a forced recovery had discarded replaced the real one
- [bug-upgrade-soon-after-force](bug-upgrade-soon-after-force.md): An upgrade directly after a forced recovery left no usable checkpoint
- [bug-url-becomes-local-directory](bug-url-becomes-local-directory.md): A backup to a URL wrote a local directory
- [bug-url-replacement-outlives-node](bug-url-replacement-outlives-node.md): A URL replacement applied to another node after a drain
- [bug-valid-renumbering-refused](bug-valid-renumbering-refused.md): Valid transactions stopped the connector
- [bug-version-decrease-without-floor](bug-version-decrease-without-floor.md): A client that passed a low `min_version` saw an older version
- [bug-version-gap-covers-applied-writes](bug-version-gap-covers-applied-writes.md): The version gap of a forced recovery is mistaken for writes
- [bug-version-of-another-cluster](bug-version-of-another-cluster.md): Clients took a version of another cluster or generation for their own
- [bug-watch-joins-two-clusters](bug-watch-joins-two-clusters.md): A watch continued in another cluster at the same address
- [bug-watch-truncated-in-partition](bug-watch-truncated-in-partition.md): A partitioned node told a watch that retained changes were gone
- [bug-weight-beside-cost-with-currency](bug-weight-beside-cost-with-currency.md): `Weight` was stored instead of `Cost (EUR)`
- [bug-what-if-blocks-itself](bug-what-if-blocks-itself.md): A what-if on a full node always got 429
- [bug-withdrawn-offers-defeat-index](bug-withdrawn-offers-defeat-index.md): Deleting the lightest spare links defeated the index
- [bug-write-queue-false-memory-full](bug-write-queue-false-memory-full.md): A queued write got `memory_full` on a half-empty cluster
- [bug-write-queue-separates-refusals](bug-write-queue-separates-refusals.md): A sequence gap got 504 without a fault
- [bug-write-queue-stalls-for-silent-replica](bug-write-queue-stalls-for-silent-replica.md): Writes stalled repeatedly after a small forest follower died
- [bug-write-without-majority-applied](bug-write-without-majority-applied.md): A write just after the loss of the majority was not refused
- [bug-wrong-cluster-accepted](bug-wrong-cluster-accepted.md): Wrong endpoints overwrote another cluster's links
- [bug-zero-broadcast-saving](bug-zero-broadcast-saving.md): `--min-broadcast-saving 0` ended the coordinator at the first write

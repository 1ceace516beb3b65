# Journal

One entry per design decision: the problem, the options with their measurements, and what failed. An entry
describes the code of its time; [docs/](../docs) describes the current product.

## Algorithm and epochs

- [algorithm-choice](algorithm-choice.md): Why epochs, certificates and a replicated forest
- [epoch-protocol](epoch-protocol.md): The messages between coordinator, cells and shards
- [epoch-pipeline](epoch-pipeline.md): Overlapping and shortening the stages
- [epoch-bytes](epoch-bytes.md): Fewer bytes per tree change
- [large-epochs](large-epochs.md): The rate at which a backlog drains
- [shard-exchange](shard-exchange.md): Broadcasts and Borůvka steps among the shards
- [bursts](bursts.md): Classification, the order of a shard's work, and the epoch limit
- [hedged-searches](hedged-searches.md): One search per slot, and few cells
- [cell-choice](cell-choice.md): Which replicas lead cells and coordinate
- [takeover](takeover.md): Detecting a dead coordinator
- [write-failover](write-failover.md): The lag after a node's silent death
- [idle-latency](idle-latency.md): One update in an idle cluster
- [read-leases](read-leases.md): How a replica that is behind stops answering
- [slot-queries](slot-queries.md): Link details, tolerances and no-ops at one version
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

## Shards

- [shard-search](shard-search.md): The link store and its cut search
- [shard-large-epochs](shard-large-epochs.md): The link store under many splices
- [shard-full-scan](shard-full-scan.md): One parallel pass in key order, and its price for small epochs
- [shard-memory](shard-memory.md): Peak bytes per link

## Log

- [own-raft](own-raft.md): Why Raft is written here
- [release-comparison](release-comparison.md): Two regressions against 0.1.0, and their causes
- [acknowledgement-rule](acknowledgement-rule.md): Whether a write waits for its epoch
- [backlog-limit](backlog-limit.md): How many updates may await their epoch
- [slot-loads](slot-loads.md): Slot loads that restarted forever
- [rejoining](rejoining.md): Members that return with an old or empty disk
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
- [recovery-and-placement](recovery-and-placement.md): Recovery, truncation and replacement of replicas
- [checkpoint-transfer](checkpoint-transfer.md): Checkpoint files and their transfer
- [backup](backup.md): Backup and restore without reusing a version
- [lost-versions](lost-versions.md): Refusing a `min_version` that a restore has lost
- [explicit-founding](explicit-founding.md): Why only `cluster init` founds a cluster
- [leader-connectivity](leader-connectivity.md): A log leader that reaches only the voters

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
- [misread-inputs](misread-inputs.md): Suspect names, separators, extra columns and gzip members
- [site-names](site-names.md): Names as hashed ids
- [resuming-imports](resuming-imports.md): Resuming without applying a row twice
- [bulk-import](bulk-import.md): A large import in one epoch
- [import-phases](import-phases.md): The time of a bulk import before and after it stores rows
- [full-size-import](full-size-import.md): Importing and verifying 400M links

## Operation

- [credential-reload](credential-reload.md): Reloading on SIGHUP, and intermediate CAs
- [tls](tls.md): TLS, certificates and tokens, and their cost
- [limits-and-fuzzing](limits-and-fuzzing.md): What one client could exhaust; fuzzing
- [bounded-tables](bounded-tables.md): Sessions, jobs and site names that clients used up
- [readers-and-writers](readers-and-writers.md): Slow readers, and proxies
- [memory-full](memory-full.md): What counts as used memory
- [operator-tools](operator-tools.md): Metrics, configuration and packaging
- [web-console](web-console.md): The console at high rates and with many nodes

## Testing and measurement

- [simulator](simulator.md): The whole-cluster simulator and the bugs that it found
- [old-disk-simulation](old-disk-simulation.md): Why the simulator missed the second history
- [history-checker](history-checker.md): Checking real processes against the promises
- [fault-runs](fault-runs.md): Faults on separate machines
- [resize-faults](resize-faults.md): Faults during resizing
- [scale-runs](scale-runs.md): The full-size, 8 to 64 node, resize and 1,000-node runs
- [workloads](workloads.md): Updates that keep hitting the tree
- [load-generator](load-generator.md): Measuring lag and verifying a run
- [own-gains](own-gains.md): The gain of each optimization by itself
- [ci-time](ci-time.md): The duration of the builds, tests and linters

## Reviews

- [review-findings](review-findings.md): What the simulator cannot detect
- [final-review-epochs](final-review-epochs.md): The path of an update and of a query
- [review-of-speed-work](review-of-speed-work.md): The correctness of the optimizations
- [review-of-membership](review-of-membership.md): The correctness of joining and resizing
- [library-assumptions-storage](library-assumptions-storage.md): System calls, protobuf and the stored formats
- [test-changes](test-changes.md): Whether each changed fault test is as strict
- [checking-member-changes](checking-member-changes.md): The history checker across member changes and old disks
- [library-assumptions-network](library-assumptions-network.md): Asio, Beast and OpenSSL against their sources, and ThreadSanitizer

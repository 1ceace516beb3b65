# Puts could be refused without the memory alert firing

**Found by** a comparison of the documents (a model). It was not reproduced on a cluster.

**Cause.** `SpantreeMemoryHigh` fired at 80% of resident memory. A node refuses puts at 90% of resident and [reserved](../docs/limits.md#memory) memory, and the reserve of
a forest replica is a third of what it uses.

**Fix.** The services export the margin by which they decide, as `forest_free_memory_bytes` and `shard_free_memory_bytes`. The alert also fires once that is
below 10% of the limit.

**Tests.** `test_monitoring.py`: the alert fires for either metric alone, and a node exports every metric that an alert uses.

**Cost.** One more metric in each report.

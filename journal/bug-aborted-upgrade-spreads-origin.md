# After an aborted upgrade, the next one rejected every checkpoint

**Found by** an independent tester of the operator's tools (a model), on real processes. The origin in checkpoint files introduced it; no release has it.

**Symptom.** A node runs the new program for a moment without a leader, and returns to d7e3101, which is healthy. Its backups and, after the
real upgrade, its checkpoints are refused: "it was written as membership". With all three nodes the cluster stays unavailable.

**Cause.** The origin follows the history in a file's first block. d7e3101 keeps it as unknown fields of its witness, and writes it into every
file. Only the log's format refused a downgrade, and the log changes with the first election.

**Fix.** The data directory has format 2. A node raises it in `identity` before it changes another file, and both releases refuse that.
A new version of the checkpoint file was rejected, because the `backup` of d7e3101 could then read no slot of an upgraded cluster.

**Test.** `DataDirectoryTest.UpgradeRaisesTheFormatVersionUnlessItIsRefused`. In the tester's script, d7e3101 now exits with "has format version 2".

**Cost.** An upgrade cannot be reverted once a node has started, where that was possible until its first election. Files that were spoilt in this way
are not repaired: they cannot be told from misplaced ones, and only a development build followed by a downgrade wrote them.

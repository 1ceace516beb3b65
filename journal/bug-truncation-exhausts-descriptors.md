# A large truncation ended the node at the descriptor limit

**Found by** an independent tester of storage and resource limits (a model).

**Symptom.** With 1,024 descriptors and 1,200 segments, the first truncation ended the node with "Too many open files".

**Cause.** Each removed segment stayed open, so that another lane frees its blocks and appends do not wait for that.

**Fix.** At most 32 stay open. Removing the files by name on the other lane was rejected: segment numbers start again when a
diverged log is renamed, so a late removal could delete a new segment.

**Test.** `SegmentStoreTest.RemovalOfManySegmentsKeepsFewFilesOpen`.

**Cost.** Appends wait while the blocks of the further segments are freed, beyond 2 GiB per truncation by default. That was 0.2 s per GB, and [has been removed](commit-path.md#freeing-disk-blocks).

# Concurrent large writes got 503 without a fault

**Found by** an independent tester (a model). Eight writers of default batches at a follower with 600 MiB got "a payload from node N was lost in transit" for up to 18 of 46 writes.

**Cause.** The sender's chunk cache has the only copy of a streamed payload. Each payload was compared with the cache's size, but not their sum, so later streams evicted earlier ones.

**Fix.** A client streams only while all its open streams fit. Any further payload travels inside its proposal.

**Cost.** The leader sends those payloads to the followers itself. It was not timed.

**Test.** `StreamedWriteTest.ConcurrentWritesDoNotEvictEachOthersChunks`.

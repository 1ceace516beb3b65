# Name lookups exhausted the leader's memory while its disk was full

**Found by** an independent tester of storage and resource limits (a model).

**Symptom.** With 250,000 names and a full log disk, each `GET /v1/sites` got 503 and left 115 MiB on the leader: 14 requests
gave 1,647 MiB under `--memory-limit 1GiB`.

**Cause.** A lookup appended an entry, and its complete 8 MB reply waited for that entry's commit. The queue was limited only by
count, nothing in it expired, and the gateway sent 15 copies of each request.

**Fix.** A lookup is a read: it waits for a confirmation round, as the bounds do, and its reply is built from the committed state
when it is sent. Waiting reads expire with their callers and hold at most 64 MiB of ids. The replies that still wait for a commit
are small. A byte limit on the whole queue was rejected, because a full queue also refuses the deltas that lead to a truncation.

**Test.** `CatalogTest.LookupsAreAnsweredOnFullDisksAndAppendNoEntry`.

**Cost.** A lookup of names that all exist now takes one round trip between the log members. The leader indexes the names twice,
for the committed state and for the end of the log. Not measured.

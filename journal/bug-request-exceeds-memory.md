# One request took a small node beyond its memory limit

**Found by** a developer (a model), as the remainder of [puts that outran the memory](bug-puts-outrun-memory.md).

**Symptom.** An import with `--no-bulk` took a node with `--memory-limit 150MiB` to 199 MiB.

**Cause.** The limit on pending puts was compared with the log's end before the request, so one request was always admitted. The epoch of
100,000 puts takes about 100 MB, and a tenth of a node under 1 GiB is less.

**Fix.** A request must fit together with the pending puts (`PutAdmission`). One that cannot fit even alone gets `memory_full` with the number
of puts that do. A node releases its free pages 110 MB earlier, since the refusal must not rest on them.

| One node, limit in MiB | 130 | 150 | 200 | 256 | 400 | 600 | 1,024 |
|---|---|---|---|---|---|---|---|
| Highest peak in MiB, of several imports until the refusal | 128 | 147 | 181 | 242 | 348 | 538 | 867 |

| Considered | Why not |
|---|---|
| A fixed reserve of 110 MB | A small node would also refuse single puts for which it has the memory. |
| Several epochs for one request | A read would see a part of a request. |

**Tests.** `test_ordinary_import_stays_within_a_small_memory_limit`, `PutAdmissionTest`. Two `PutLimitTest`s now expect one request less.

**Cost.** With requests of 100,000 puts a small node refuses earlier: at 150 MiB after 100,000 links instead of 400,000. Smaller requests continue.

The buffers of clients did not shrink with the limit, until [memory-account](memory-account.md).

# A plain spelling after a stored typographic variant became a second site

**Found by** reasoning; the journal had it as a known misreading.

**Symptom.** One file stored `St John’s`. A later file with `St John's` imported with exit status 0, as another site.

**Cause.** Names are looked up by hash. A variant's plain spelling can be computed, but not a plain spelling's variants.

**Fix.** A new name is compared with a `LookAlikeIndex` of all stored names. `import` and `apply` build it from one fetch of the name table.
An HTTP server keeps one, which also serves Python. A request with a new name extends it by the pages that the list has gained, through the
gateway's cache and on a bulk thread, so a node folds each name once. A request whose names the gateway has cached calls nothing.

| Rejected | Why |
|---|---|
| The whole table for each request with a new name | Quadratic for a program that adds sites one by one |
| A lookup of the likely variants | It misses the others |
| An index in the log's state | That state would depend on the version of Unicode |
| An index at the leader alone | A new leader would fold the table on the log's thread, for longer than an election timeout |

A name is compared with those that were stored when its request arrived, so two concurrent requests could still introduce both spellings. That has [its own entry](bug-concurrent-look-alikes.md).

**Tests.** `test_import_refuses_the_plain_spelling_of_a_stored_variant`, `test_every_interface_refuses_the_plain_spelling_of_a_stored_variant`, `LookAlikeCacheTest`.

**Cost.** One fetch of the table in each import with names. A node that receives a new name keeps another copy of the list, and such a request makes
two more calls to the leader. With 240,000 Cyrillic names on three nodes of one loaded machine, in three alternating runs:

| Write from Python | Before | After |
|---|---|---|
| The first new name at a node | 8 to 10 ms | 0.7 to 0.9 s |
| One new name, median | 5 to 6 ms | 10 to 11 ms |
| Stored names, median | 6 to 8 ms | 7 to 8 ms |
| 300,000 links that introduce all names (two runs) | 8.8 and 9.5 s | 9.0 and 12.1 s |
| 1,000,000 such links (one run) | 25.9 s | 23.4 s |
